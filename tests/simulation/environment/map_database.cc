#include "simulation/environment/map_database.h"

#include "map/map_keys.h"

namespace evac::simulation {
namespace {

constexpr Duration kMinimumTimeout = 100ms;
constexpr Duration kMaximumTimeout = 2s;
constexpr Duration kMaximumCommitDelay = 5s;

void remove_later_entry_fields(KeyValue& change, uint8_t format_version) {
  if (format_version >= 3 || !change.value || !parse_page_key(change.key)) return;
  ExtentPage page = decode_record<ExtentPage>(*change.value).value();
  for (ExtentEntry& entry : page) {
    entry.member_changes.clear();
    for (MemberJoin& join : entry.joins) join.revision = Revision::none;
    if (format_version == 1) entry.joins.clear();
  }
  change = encode_record(change.key, page);
}
constexpr Duration kReconnectInterval = 100ms;

Revision increment_revision(Revision revision) {
  return Revision{std::to_underlying(revision) + 1};
}

void check_transaction_limits(const Transaction& transaction) {
  EVAC_CHECK(transaction.conditions.size() <= Transaction::kMaximumSize);
  EVAC_CHECK(!transaction.changes.empty());
  EVAC_CHECK(transaction.changes.size() <= Transaction::kMaximumSize);
  for (size_t index = 0; index < transaction.independent_count; ++index) {
    EVAC_CHECK(transaction.conditions.at(index).key == transaction.changes.at(index).key);
  }
  EVAC_CHECK(transaction.count_bytes() <= Transaction::kMaximumBytes);
  std::set<std::string_view> keys;
  for (const KeyValue& change : transaction.changes) EVAC_CHECK(keys.insert(change.key).second);
}

}  // namespace

class MapDatabase::Client : public MapStore, public ListHook {
 public:
  Client(MapDatabase& database, std::string host)
      : database_(database), simulator_(database.simulator_), host_(std::move(host)) {
    database.clients_.push_back(*this);
  }

  void notify_watches() { committed_.notify_all(); }

  Task<Result<Revision>> commit(Transaction transaction) override {
    check_transaction_limits(transaction);
    if (!can_send()) co_return co_await wait_for_timeout();
    if (draw_fault()) send_transaction(transaction, draw_commit_delay());
    if (draw_fault()) {
      send_transaction(std::move(transaction), draw_commit_delay());
      co_return co_await wait_for_timeout();
    }
    if (draw_fault()) send_transaction(transaction, database_.fabric_.draw_latency());
    const Duration latency = database_.fabric_.draw_latency() + database_.conditions_.commit_delay;
    const auto result = send_transaction(std::move(transaction), latency);
    co_await sleep_for(latency + database_.fabric_.draw_latency());
    if (!can_receive()) co_return co_await wait_for_timeout();
    co_return *result;
  }

  Task<Result<Revision>> get_revision() override {
    const Revision revision = EVAC_CO_TRY(co_await execute_read([] {}));
    co_return database_.conditions_.stale_revision.value_or(revision);
  }

  Task<Result<Revision>> load_snapshot(KeyVisitor visitor) override {
    std::map<std::string, StoredValue> snapshot;
    const Revision revision =
        EVAC_CO_TRY(co_await execute_read([&] { snapshot = database_.values_; }));
    for (const auto& [key, stored] : snapshot) visitor({key, stored.value}, stored.revision);
    co_return revision;
  }

  Task<Error> watch_changes(Revision revision, ChangeVisitor visitor) override {
    while (true) {
      while (revision >= database_.revision_) co_await committed_.wait();
      const Revision last_revision = database_.revision_;
      co_await sleep_for(draw_watch_delay());
      while (!is_connected()) co_await sleep_for(kReconnectInterval);
      while (revision < last_revision) {
        revision = increment_revision(revision);
        const auto changes = database_.history_.find(revision);
        if (changes == database_.history_.end()) {
          co_return Error{ErrorCode::not_found, fmt::format("revision={} is compacted", revision)};
        }
        visitor(changes->second, revision);
      }
    }
  }

 private:
  bool draw_fault() {
    return simulator_.get_random().draw_bool(database_.conditions_.fault_probability);
  }
  bool can_send() { return database_.fabric_.is_reachable(host_, kHost) && !draw_fault(); }
  bool can_receive() { return database_.fabric_.is_reachable(kHost, host_) && !draw_fault(); }
  bool is_connected() const {
    return database_.fabric_.is_reachable(host_, kHost) &&
           database_.fabric_.is_reachable(kHost, host_);
  }

  Duration draw_commit_delay() { return simulator_.draw_duration(1ms, kMaximumCommitDelay); }

  Duration draw_watch_delay() {
    const MapConditions& conditions = database_.conditions_;
    return simulator_.get_random().draw_bool(conditions.watch_lag_probability)
               ? simulator_.draw_duration(10ms, conditions.maximum_watch_lag)
               : database_.fabric_.draw_latency();
  }

  /// The transaction is applied after `delay`, even if this process has ended by then.
  std::shared_ptr<Result<Revision>> send_transaction(Transaction transaction, Duration delay) {
    auto result = std::make_shared<Result<Revision>>();
    simulator_.schedule_event(
        delay, [&database = database_, result, transaction = std::move(transaction)] {
          *result = database.apply_transaction(transaction);
        });
    return result;
  }

  Task<Result<Revision>> execute_read(std::function<void()> read_state) {
    co_await sleep_for(database_.fabric_.draw_latency());
    if (!can_send()) co_return co_await wait_for_timeout();
    read_state();
    const Revision revision = database_.revision_;
    co_await sleep_for(database_.fabric_.draw_latency());
    if (!can_receive()) co_return co_await wait_for_timeout();
    co_return revision;
  }

  Task<Result<Revision>> wait_for_timeout() {
    co_await sleep_for(simulator_.draw_duration(kMinimumTimeout, kMaximumTimeout));
    co_return make_error(ErrorCode::unavailable, "the map store did not answer");
  }

  MapDatabase& database_;
  Simulator& simulator_;
  std::string host_;
  ProcessSignal committed_;
};

std::unique_ptr<MapStore> MapDatabase::create_store(std::string host) {
  return std::make_unique<Client>(*this, std::move(host));
}

void MapDatabase::restore_image(Image image) {
  revision_ = image.revision;
  values_ = std::move(image.values);
  compact_history();
  for (ListHook& client : clients_) static_cast<Client&>(client).notify_watches();
}

Result<Revision> MapDatabase::apply_transaction(const Transaction& transaction) {
  for (const KeyValue& change : transaction.changes) {
    if (change.key == conditions_.read_only_key)
      return make_error(ErrorCode::unavailable, "key={} is read-only", change.key);
  }
  std::set<size_t> omitted_indices;
  for (size_t index = 0; index < transaction.conditions.size(); ++index) {
    const Transaction::Condition& condition = transaction.conditions[index];
    const auto found = values_.find(condition.key);
    const Revision revision = found == values_.end() ? Revision::none : found->second.revision;
    if (revision == condition.revision) continue;
    if (index >= transaction.independent_count) {
      return make_error(ErrorCode::conflict, "key has revision={}, expected={}", revision,
                        condition.revision);
    }
    omitted_indices.insert(index);
  }
  std::vector<KeyValue> changes;
  for (size_t index = 0; index < transaction.changes.size(); ++index) {
    if (omitted_indices.contains(index)) continue;
    KeyValue change = transaction.changes[index];
    remove_later_entry_fields(change, entry_format_version_);
    if (change.value) values_[change.key] = {*change.value, increment_revision(revision_)};
    if (change.value || values_.erase(change.key) != 0) changes.push_back(change);
  }
  // As in etcd, where each commit also stores its id, omitted changes still take a revision.
  if (changes.empty() && omitted_indices.empty()) return revision_;
  revision_ = increment_revision(revision_);
  simulator_.label_log(kHost);
  for (const MapStore::ChangeVisitor& observer : observers_) {
    if (!changes.empty()) observer(changes, revision_);
  }
  history_[revision_] = std::move(changes);
  for (ListHook& client : clients_) static_cast<Client&>(client).notify_watches();
  return revision_;
}

}  // namespace evac::simulation
