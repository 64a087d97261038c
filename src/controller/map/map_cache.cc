#include "controller/map/map_cache.h"

#include "base/log.h"

namespace evac {
namespace {

constexpr Duration kReloadDelay = 100ms;
constexpr Duration kConflictDeliveryTimeout = 20ms;
constexpr size_t kMaximumConflicts = 32;

bool is_upgrade(const KeyValue& change) {
  if (change.key != kClusterKey) return false;
  const Result<ClusterRecord> cluster = decode_record<ClusterRecord>(*change.value);
  return cluster && cluster->is_upgraded();
}

}  // namespace

void add_guarded_change(Transaction& transaction, const MapState& state, KeyValue change) {
  transaction.conditions.push_back(state.make_condition(change.key));
  transaction.changes.push_back(std::move(change));
}

Task<Result<Revision>> MapCache::run() {
  TaskScope follower;
  follower.spawn(follow_store());
  while (!outcome_) co_await ended_.wait();
  co_return *outcome_;
}

Task<void> MapCache::follow_store() {
  for (std::string last_message;; co_await sleep_for(kReloadDelay)) {
    MapState loaded;
    const Result<Revision> revision = co_await store_.load_snapshot(
        [&](const KeyValue& key, Revision modified) { apply_change(loaded, key, modified); });
    if (!revision) {
      if (std::exchange(last_message, revision.error().message) != revision.error().message) {
        log_message(LogLevel::warning, "cannot load the map: cause={}", last_message);
      }
      continue;
    }
    if (*revision < state_.get_revision()) {
      std::ignore = co_await verify_no_rollback(state_.get_revision(), "this controller");
      continue;
    }
    if (outcome_) co_return;
    state_ = std::move(loaded);
    load_time_ = get_now();
    // An empty store may be at revision 0, which stands for a state that is not loaded.
    publish_revision(std::max(*revision, Revision{1}));
    const Error error = co_await store_.watch_changes(
        *revision, [&](const std::vector<KeyValue>& changes, Revision committed) {
          for (const KeyValue& change : changes) apply_change(state_, change, committed);
          if (!outcome_) publish_revision(committed);
        });
    log_message(LogLevel::info, "reloading the map: cause={}", error.message);
  }
}

void MapCache::apply_change(MapState& state, const KeyValue& change, Revision revision) {
  const Result<void> result = state.apply(change, revision);
  if (outcome_) return;
  if (!result) {
    outcome_ =
        make_error(result.error().code, "map key '{}': {}", change.key, result.error().message);
  } else if (state.get_cluster() && state.get_cluster()->revision_base != revision_base_) {
    outcome_ = state.get_cluster()->revision_base;
  }
  if (outcome_) ended_.notify_all();
}

void MapCache::publish_revision(Revision revision) {
  state_.advance_revision(revision);
  const MapState::Changes changes = state_.take_changes();
  for (const Listener& listener : listeners_) listener(changes);
  const auto update = std::make_shared<const MapViewUpdate>(state_, changes);
  if (view_listener_) view_listener_(update);
  view_.apply_update(*update);
}

Task<Result<void>> MapCache::catch_up() {
  co_return co_await wait_for_revision(EVAC_CO_TRY(co_await store_.get_revision()));
}

Task<Result<void>> MapCache::verify_no_rollback(Revision seen_revision, std::string witness) {
  const Revision revision = EVAC_CO_TRY(co_await store_.get_revision());
  if (revision >= seen_revision) co_return {};
  outcome_ = make_error(ErrorCode::corrupt,
                        "the map was rolled back: etcd is at revision={} but {} has seen "
                        "revision={}; refusing to serve it",
                        revision, witness, seen_revision);
  ended_.notify_all();
  co_return make_error(ErrorCode::unavailable, "{}", outcome_->error().message);
}

Task<Result<Revision>> MapCache::commit(Transaction transaction) {
  if (state_.get_cluster() && !state_.is_upgraded()) {
    for (KeyValue& change : transaction.changes) {
      if (change.value && !is_upgrade(change)) remove_tagged_fields(*change.value);
    }
  }
  const std::vector<Transaction::Condition> conditions = transaction.conditions;
  const auto is_conflict_visible = [&] {
    return std::ranges::any_of(conditions, [&](const Transaction::Condition& condition) {
      return state_.make_condition(condition.key).revision != condition.revision;
    });
  };
  Result<Revision> revision = co_await store_.commit(std::move(transaction));
  if (revision) {
    EVAC_CO_TRY(co_await wait_for_revision(*revision));
  } else if (revision.error().code == ErrorCode::conflict) {
    // A linearizable read would give the winner's next transaction a head start.
    if (!co_await get_change_signal().wait_until(get_now() + kConflictDeliveryTimeout,
                                                 is_conflict_visible)) {
      EVAC_CO_TRY(co_await catch_up());
    }
  }
  co_return revision;
}

Task<Result<Revision>> MapCache::update(Builder builder) {
  EVAC_CO_TRY(co_await catch_up());
  for (size_t conflict_count = 0; conflict_count < kMaximumConflicts; ++conflict_count) {
    Transaction transaction;
    EVAC_CO_TRY(builder(state_, transaction));
    if (transaction.changes.empty()) co_return state_.get_revision();
    Result<Revision> revision = co_await commit(std::move(transaction));
    if (revision || revision.error().code != ErrorCode::conflict) co_return revision;
  }
  co_return make_error(ErrorCode::retry, "the map update conflicted {} times", kMaximumConflicts);
}

}  // namespace evac
