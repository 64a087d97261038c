#include "controller/map/audit_log.h"

#include "base/log.h"

namespace evac {
namespace {

constexpr Duration kRetryDelay = 1s;
/// Bounds the load that clients can put on etcd through the log.
constexpr Duration kAccessCommitInterval = 100ms;
/// The attempts of one request, at all controllers, are at most this far apart.
constexpr Duration kRetryWindow = 10s;
constexpr size_t kMaximumNameSize = 256;
constexpr size_t kMaximumTextSize = 1024;
/// Each record can displace an old one.
constexpr size_t kRecordsPerTransaction = Transaction::kMaximumSize / 2;
constexpr std::array kClasses = {AuditClass::command, AuditClass::access};

std::string make_key_prefix(AuditClass audit_class) {
  return fmt::format("{}audit/{}/", kMonitoringPrefix, std::to_underlying(audit_class));
}

void truncate_text(std::string& text, size_t maximum_size) {
  if (text.size() > maximum_size) text.replace(maximum_size, std::string::npos, "...");
}

}  // namespace

AuditLog::AuditLog(MapCache& cache, size_t maximum_record_count)
    : cache_(cache), maximum_record_count_(maximum_record_count) {
  committer_.spawn(commit_records());
}

void AuditLog::append_record(AuditClass audit_class, AuditRecord record) {
  for (std::string* name : {&record.client, &record.via, &record.volume}) {
    truncate_text(*name, kMaximumNameSize);
  }
  for (std::string* text : {&record.details, &record.error}) truncate_text(*text, kMaximumTextSize);
  // The repetitions that are dropped have equal keys, on all controllers.
  const bool is_unique = audit_class == AuditClass::command && record.error.empty();
  const WallTime key_time =
      is_unique ? record.time : std::chrono::floor<std::chrono::minutes>(record.time);
  const std::string key = fmt::format(
      "{}{:016x}{:016x}{:d}", make_key_prefix(audit_class), key_time.time_since_epoch().count(),
      record.request_hash ^ std::hash<std::string>()(record.client), record.error.empty());
  auto& queue = queues_[std::to_underlying(audit_class)];
  if (queue.contains(key) || cache_.get_state().find_stored_value(key) != nullptr) return;
  log_message(LogLevel::info, "audit: client={} via={} action={} volume={} details={} error={}",
              record.client, record.via, record.action, record.volume, record.details,
              record.error);
  if (queue.size() >= maximum_record_count_) return;
  queue[key] = *encode_record(key, record).value;
  appended_.notify_all();
}

Task<void> AuditLog::wait_for_commands() {
  const auto& queue = queues_[std::to_underlying(AuditClass::command)];
  if (queue.empty()) co_return;
  const std::string last_key = queue.rbegin()->first;
  while (!is_failing_ && queue.contains(last_key)) co_await commit_ended_.wait();
}

Task<void> AuditLog::commit_records() {
  while (true) {
    const auto audit_class = std::ranges::find_if(
        kClasses, [&](AuditClass value) { return !queues_[std::to_underlying(value)].empty(); });
    if (audit_class == kClasses.end()) {
      co_await appended_.wait();
      continue;
    }
    std::vector<KeyValue> changes;
    is_failing_ = !cache_.get_state().is_upgraded() ||
                  !co_await cache_.update([&](const MapState& state, Transaction& transaction) {
                    changes = transaction.changes = list_changes(*audit_class, state);
                    return Result<void>();
                  });
    commit_ended_.notify_all();
    if (is_failing_) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    for (const KeyValue& change : changes) {
      queues_[std::to_underlying(*audit_class)].erase(change.key);
    }
    co_await appended_.wait_until(get_now() + kAccessCommitInterval, [&] {
      return !queues_[std::to_underlying(AuditClass::command)].empty();
    });
  }
}

std::vector<KeyValue> AuditLog::list_changes(AuditClass audit_class, const MapState& state) const {
  std::vector<KeyValue> changes;
  const auto& queue = queues_[std::to_underlying(audit_class)];
  for (const auto& [key, value] : queue) {
    if (changes.size() == kRecordsPerTransaction) break;
    changes.push_back({key, value});
  }
  const auto stored = state.list_stored_values(make_key_prefix(audit_class));
  size_t record_count = std::ranges::distance(stored) + changes.size();
  for (const auto& [key, value] : stored) {
    if (record_count-- <= maximum_record_count_) break;
    if (changes.size() == Transaction::kMaximumSize) break;
    if (!queue.contains(key)) changes.push_back({key});
  }
  return changes;
}

std::vector<AuditRecord> AuditLog::list_records() const {
  std::vector<AuditRecord> attempts;
  const auto add_attempts = [&](const auto& values) {
    for (const auto& [key, value] : values) {
      Result<AuditRecord> record = decode_record<AuditRecord>(value);
      if (record) attempts.push_back(*std::move(record));
    }
  };
  for (const AuditClass audit_class : kClasses) {
    add_attempts(cache_.get_state().list_stored_values(make_key_prefix(audit_class)));
    add_attempts(queues_[std::to_underlying(audit_class)]);
  }
  std::ranges::sort(attempts, {}, &AuditRecord::time);

  std::vector<AuditRecord> records;
  std::map<std::string, size_t> latest_indices;
  for (AuditRecord& attempt : attempts) {
    const auto [latest, is_first] = latest_indices.try_emplace(attempt.client);
    if (!is_first) {
      AuditRecord& previous = records[latest->second];
      if (previous.request_hash == attempt.request_hash &&
          attempt.time < previous.time + kRetryWindow) {
        if (!previous.error.empty()) previous.error = std::move(attempt.error);
        continue;
      }
    }
    latest->second = records.size();
    records.push_back(std::move(attempt));
  }
  return records;
}

}  // namespace evac
