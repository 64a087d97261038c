#include "controller/map/audit_log.h"

#include <deque>
#include <ranges>

#include "base/checksum.h"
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
constexpr char kTenantMarker = '@';
constexpr std::array kClasses = {AuditClass::command, AuditClass::access};

std::string make_key_prefix(AuditClass audit_class) {
  return fmt::format("{}audit/{}/", kMonitoringPrefix, std::to_underlying(audit_class));
}

void truncate_text(std::string& text, size_t maximum_size) {
  if (text.size() > maximum_size) text.replace(maximum_size, std::string::npos, "...");
}

void truncate_record(AuditRecord& record) {
  for (std::string* name : {&record.client, &record.via, &record.volume}) {
    truncate_text(*name, kMaximumNameSize);
  }
  for (std::string* text : {&record.details, &record.error}) truncate_text(*text, kMaximumTextSize);
}

/// Unless `is_unique`, the repetitions within a minute have equal keys, on all controllers.
std::string make_key(AuditClass audit_class, const AuditRecord& record, bool is_unique,
                     std::string_view tenant) {
  const WallTime key_time =
      is_unique ? record.time : std::chrono::floor<std::chrono::minutes>(record.time);
  return fmt::format(
      "{}{:016x}{:016x}{:d}{}", make_key_prefix(audit_class), key_time.time_since_epoch().count(),
      record.request_hash ^ std::hash<std::string>()(record.client),
      is_unique || record.error.empty(),
      tenant.empty() ? ""
                     : fmt::format("{}{:08x}", kTenantMarker,
                                   compute_crc32c(std::as_bytes(std::span(tenant)))));
}

/// Returns the hash of the tenant's name, or the empty string.
std::string_view get_tenant_suffix(std::string_view key) {
  return key.substr(std::min(key.rfind(kTenantMarker), key.size()));
}

/// Returns the `count` of the sorted `keys` that new records displace.
std::vector<std::string_view> select_displaced_keys(const std::vector<std::string_view>& keys,
                                                    size_t count, size_t maximum_tenant_count) {
  std::map<std::string_view, std::deque<std::string_view>> keys_by_tenant;
  for (const std::string_view key : keys) keys_by_tenant[get_tenant_suffix(key)].push_back(key);
  std::deque<std::string_view> other_keys = std::move(keys_by_tenant[""]);
  keys_by_tenant.erase("");
  size_t tenant_count = keys.size() - other_keys.size();
  std::vector<std::string_view> displaced;
  while (displaced.size() < std::min(count, keys.size())) {
    auto tenants = std::views::values(keys_by_tenant);
    std::deque<std::string_view>* source = &other_keys;
    if (tenant_count > maximum_tenant_count || other_keys.empty()) {
      source = &*std::ranges::max_element(tenants, {}, std::ranges::size);
      --tenant_count;
    }
    displaced.push_back(source->front());
    source->pop_front();
  }
  return displaced;
}

std::string format_request(const AuditRecord& record) {
  return fmt::format("client={} via={} action={} volume={} details={}", record.client, record.via,
                     record.action, record.volume, record.details);
}

}  // namespace

AuditLog::AuditLog(MapCache& cache, size_t maximum_record_count,
                   std::shared_ptr<AuditQueues> queues)
    : cache_(cache), maximum_record_count_(maximum_record_count), queues_(std::move(queues)) {
  committer_.spawn(commit_records());
}

/// Once a queue is half full, each tenant can add a hundredth of it, and all of them a quarter.
bool AuditLog::admit_record(AuditClass audit_class, const std::string& key) {
  const size_t queued_count = get_queue(audit_class).size();
  auto& late_counts = late_record_counts_.at(std::to_underlying(audit_class));
  if (queued_count < maximum_record_count_ / 2) {
    late_counts.clear();
    return true;
  }
  const std::string_view tenant = get_tenant_suffix(key);
  if (tenant.empty()) return queued_count < maximum_record_count_;
  return queued_count < maximum_record_count_ / 4 * 3 &&
         ++late_counts[std::string(tenant)] <= maximum_record_count_ / 100;
}

void AuditLog::enqueue_record(AuditClass audit_class, const std::string& key,
                              const AuditRecord& record) {
  auto& queue = get_queue(audit_class);
  if (!queue.contains(key) && !admit_record(audit_class, key)) return;
  queue[key] = encode_record(key, record).value;
  appended_.notify_all();
}

void AuditLog::begin_command(AuditRecord record, std::string_view tenant) {
  truncate_record(record);
  log_message(LogLevel::info, "command started: {}", format_request(record));
  record.error = AuditRecord::kUnknownOutcome;
  enqueue_record(AuditClass::command, make_key(AuditClass::command, record, true, tenant), record);
}

void AuditLog::end_command(AuditClass audit_class, AuditRecord record, std::string_view tenant) {
  truncate_record(record);
  if (!record.error.empty()) {
    // A failure has another key. The retries during an outage of the map must not fill the queue.
    auto& queue = get_queue(AuditClass::command);
    const std::string key = make_key(AuditClass::command, record, true, tenant);
    queue[key].reset();
    if (is_failing_ && cache_.get_state().find_stored_value(key) == nullptr) queue.erase(key);
    appended_.notify_all();
  }
  append_record(audit_class, std::move(record), tenant);
}

void AuditLog::append_record(AuditClass audit_class, AuditRecord record, std::string_view tenant) {
  truncate_record(record);
  const bool is_unique = audit_class == AuditClass::command && record.error.empty();
  const std::string key = make_key(audit_class, record, is_unique, tenant);
  if (!is_unique && (get_queue(audit_class).contains(key) ||
                     cache_.get_state().find_stored_value(key) != nullptr)) {
    return;
  }
  log_message(LogLevel::info, "audit: {} error={}", format_request(record), record.error);
  enqueue_record(audit_class, key, record);
}

Task<void> AuditLog::wait_for_commands() {
  if (is_failing_) co_return;
  const auto& queue = get_queue(AuditClass::command);
  const auto changes = queue;
  const auto is_pending = [&](const auto& change) {
    const auto queued = queue.find(change.first);
    return queued != queue.end() && *queued == change;
  };
  while (!is_failing_ && std::ranges::any_of(changes, is_pending)) co_await commit_ended_.wait();
}

Task<void> AuditLog::commit_records() {
  while (true) {
    const auto audit_class =
        std::ranges::find_if(kClasses, [&](AuditClass value) { return !get_queue(value).empty(); });
    if (audit_class == kClasses.end()) {
      co_await appended_.wait();
      continue;
    }
    std::vector<KeyValue> changes;
    is_failing_ = !co_await cache_.update([&](const MapState& state, Transaction& transaction) {
      changes = transaction.changes = list_changes(*audit_class, state);
      return Result<void>();
    });
    commit_ended_.notify_all();
    if (is_failing_) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    auto& queue = get_queue(*audit_class);
    for (const KeyValue& change : changes) {
      const auto queued = queue.find(change.key);
      if (queued != queue.end() && queued->second == change.value) queue.erase(queued);
    }
    co_await appended_.wait_until(get_now() + kAccessCommitInterval,
                                  [&] { return !get_queue(AuditClass::command).empty(); });
  }
}

std::vector<KeyValue> AuditLog::list_changes(AuditClass audit_class, const MapState& state) const {
  std::vector<KeyValue> changes;
  const auto& queue = get_queue(audit_class);
  for (const auto& [key, value] : queue) {
    if (changes.size() == kRecordsPerTransaction) break;
    changes.push_back({key, value});
  }
  const auto stored = state.list_stored_values(make_key_prefix(audit_class));
  size_t record_count = std::ranges::distance(stored);
  for (const KeyValue& change : changes) {
    if (change.value) ++record_count;
    if (state.find_stored_value(change.key) != nullptr) --record_count;
  }
  if (record_count <= maximum_record_count_) return changes;
  std::vector<std::string_view> keys;
  for (const auto& [key, value] : stored) {
    if (!queue.contains(key)) keys.push_back(key);
  }
  const size_t count =
      std::min(record_count - maximum_record_count_, Transaction::kMaximumSize - changes.size());
  for (const std::string_view key : select_displaced_keys(keys, count, maximum_record_count_ / 2)) {
    changes.push_back({std::string(key)});
  }
  return changes;
}

std::vector<AuditRecord> AuditLog::list_records() const {
  std::vector<std::pair<AuditRecord, AuditClass>> attempts;
  for (const AuditClass audit_class : kClasses) {
    const auto add_attempt = [&](const std::string& value) {
      Result<AuditRecord> record = decode_record<AuditRecord>(value);
      if (record) attempts.emplace_back(*std::move(record), audit_class);
    };
    const auto& queue = get_queue(audit_class);
    const auto stored = cache_.get_state().list_stored_values(make_key_prefix(audit_class));
    for (const auto& [key, value] : stored) {
      if (!queue.contains(key)) add_attempt(value);
    }
    for (const auto& [key, value] : queue) {
      if (value) add_attempt(*value);
    }
  }
  std::ranges::sort(attempts, {}, [](const auto& attempt) { return attempt.first.time; });

  std::vector<AuditRecord> records;
  std::map<std::pair<std::string, uint64_t>, size_t> latest_indices;
  size_t latest_command_index = 0;
  for (auto& [attempt, audit_class] : attempts) {
    const bool is_successful_command = audit_class == AuditClass::command && attempt.error.empty();
    const uint64_t invocation_id = audit_class == AuditClass::command ? attempt.invocation_id : 0;
    const auto [latest, is_first] = latest_indices.try_emplace({attempt.client, invocation_id});
    AuditRecord* previous = is_first ? nullptr : &records[latest->second];
    // The command between them can have undone the first one.
    const bool is_repeated = invocation_id == 0 && previous != nullptr && previous->error.empty() &&
                             is_successful_command && latest_command_index > latest->second;
    if (previous == nullptr || is_repeated || previous->request_hash != attempt.request_hash ||
        attempt.time >= previous->time + kRetryWindow) {
      latest->second = records.size();
      records.push_back(std::move(attempt));
    } else if (attempt.error.empty() ||
               (!previous->error.empty() && previous->error != AuditRecord::kUnknownOutcome)) {
      previous->error = std::move(attempt.error);
    }
    if (is_successful_command)
      latest_command_index = std::max(latest_command_index, latest->second);
  }
  return records;
}

}  // namespace evac
