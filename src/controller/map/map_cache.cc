#include "controller/map/map_cache.h"

#include "base/log.h"
#include "map/record_copies.h"

namespace evac {
namespace {

constexpr Duration kReloadDelay = 100ms;
constexpr Duration kConflictDeliveryTimeout = 20ms;
/// Accompanies each leader record, and holds a LeaderPosition.
constexpr std::string_view kLeaderPositionKey = "leader_position";

struct LeaderPosition {
  static constexpr size_t kPositionalFieldCount = 2;

  HistoryPosition position;
  /// Of the cluster record, which says whether the map was rolled back.
  Revision cluster_revision = Revision::none;
};

bool is_volume_change(const KeyValue& change) { return change.key.starts_with(kVolumePrefix); }

/// True if the watch has continued across a rollback, at a revision of another history.
bool shows_divergence(const MapState& state, const KeyValue& change) {
  if (change.key != kLeaderPositionKey || !change.value || state.get_revision() == Revision::none) {
    return false;
  }
  const Result<LeaderPosition> leader = decode_record<LeaderPosition>(*change.value);
  return leader && state.get_cluster() &&
         leader->position.revision >= state.get_cluster()->revision_base &&
         (state.find_timeline(leader->position.revision) != leader->position.timeline ||
          state.make_condition(kClusterKey).revision != leader->cluster_revision);
}

}  // namespace

void add_guarded_change(Transaction& transaction, const MapState& state, KeyValue change) {
  transaction.conditions.push_back(state.make_condition(change.key));
  transaction.changes.push_back(std::move(change));
}

Task<Result<Revision>> MapCache::run() {
  TaskScope follower;
  follower.spawn(follow_store(), TaskPriority::high);
  while (!outcome_ && !is_rolled_back()) co_await ended_.wait();
  if (outcome_) co_return *outcome_;
  follower.cancel_all();
  while (!co_await record_rollback()) co_await sleep_for(kReloadDelay);
  co_return revision_base_;
}

Error MapCache::report_rollback(std::string_view evidence) {
  if (!is_rolled_back()) {
    rollback_cause_ = fmt::format("the map was rolled back: {}", evidence);
    log_message(LogLevel::error,
                "{}. Nothing is served or freed; start every storage server and run `evac map "
                "reconcile`",
                rollback_cause_);
    ended_.notify_all();
  }
  return {ErrorCode::retry, rollback_cause_};
}

Result<void> MapCache::check_confirmed() const {
  if (is_confirmed_ && !is_rolled_back()) return {};
  return make_error(ErrorCode::retry,
                    "the storage servers have not confirmed the map yet; start those that `evac "
                    "status` names");
}

Result<void> MapCache::check_upgraded() const {
  if (!state_.is_upgrade_pending()) return {};
  return make_error(ErrorCode::retry,
                    "the cluster has format {}, and serves nothing before `evac upgrade finish`",
                    state_.get_cluster()->format_version);
}

Task<Result<void>> MapCache::commit_upgrade() {
  EVAC_CHECK(state_.is_upgrade_pending());
  ClusterRecord cluster = *state_.get_cluster();
  const uint8_t former_version = std::exchange(cluster.format_version, kMapFormatVersion);
  cluster.required_features = kMapFeatures;
  Transaction transaction;
  add_guarded_change(transaction, state_, encode_record(kClusterKey, cluster));
  // The map can be a rolled-back one, whose timeline must not continue.
  add_guarded_change(transaction, state_, encode_timeline(get_random().draw_uuid()));
  transaction.changes.push_back(encode_event(
      "upgraded", DiskId::none,
      fmt::format("the cluster went from format {} to {}", former_version, kMapFormatVersion)));
  const Result<Revision> revision = co_await store_.commit(std::move(transaction));
  if (revision) co_return {};
  co_return make_error(
      revision.error().code == ErrorCode::conflict ? ErrorCode::retry : revision.error().code, "{}",
      revision.error().message);
}

Task<Result<void>> MapCache::record_rollback() {
  // After the upgrade, the disks reveal a rollback that has lost anything.
  if (!state_.get_cluster() || state_.is_upgrade_pending()) co_return {};
  ClusterRecord cluster = *state_.get_cluster();
  cluster.is_recovering = true;
  cluster.recovery_cause = rollback_cause_;
  Transaction transaction;
  add_guarded_change(transaction, state_, encode_record(kClusterKey, cluster));
  // Another map can have its cluster record at the same revision, but not the same timeline.
  if (const Uuid timeline = state_.find_timeline(state_.get_revision()); timeline != Uuid()) {
    Transaction guarded = transaction;
    guarded.conditions.push_back(state_.make_condition(encode_timeline(timeline).key));
    if (co_await store_.commit(std::move(guarded))) co_return {};
  }

  std::optional<std::string> stored_value;
  transaction.conditions[0].revision = Revision::none;
  EVAC_CO_TRY(co_await store_.load_snapshot([&](const KeyValue& key, Revision modified) {
    if (key.key != kClusterKey) return;
    stored_value = key.value;
    transaction.conditions[0].revision = key.value ? modified : Revision::none;
  }));
  if (stored_value) {
    const Result<ClusterRecord> stored = decode_record<ClusterRecord>(*stored_value);
    // The evidence says nothing about another cluster's map, or about one reconciled since.
    if (!stored || stored->is_recovering || stored->id != cluster.id ||
        stored->revision_base > revision_base_) {
      co_return {};
    }
  }
  EVAC_CO_TRY(co_await store_.commit(std::move(transaction)));
  co_return {};
}

Task<void> MapCache::follow_store() {
  for (;; co_await sleep_for(kReloadDelay)) {
    MapState loaded;
    loaded.defer_indexes();
    const Result<Revision> revision = co_await store_.load_snapshot(
        [&](const KeyValue& key, Revision modified) { apply_change(loaded, key, modified); });
    if (!revision) {
      if (std::exchange(load_error_, revision.error().message) != revision.error().message) {
        log_message(LogLevel::warning, "cannot load the map: cause={}", load_error_);
      }
      continue;
    }
    if (outcome_) co_return;
    const Revision known = state_.get_revision();
    if (state_.is_upgrade_pending() && *revision < known) {
      // No probe can be committed, and nothing depends on the former state.
      outcome_ = revision_base_;
      ended_.notify_all();
      co_return;
    }
    if (state_.get_cluster() && *revision < known) {
      std::ignore = co_await commit_probe();
      if (is_rolled_back()) co_return;
      continue;
    }
    if (state_.get_cluster() && loaded.find_timeline(known) != state_.find_timeline(known)) {
      report_rollback(fmt::format("etcd lacks revision={}, which a controller has seen", known));
      co_return;
    }
    start_timeline();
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
    // A snapshot is loaded into another MapState, and can be from a restored image of etcd.
    has_observed_rebuild_ = &state == &state_;
  } else if (shows_divergence(state, change)) {
    outcome_ = revision_base_;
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
  const Revision known = state_.get_cluster() ? state_.get_revision() : Revision::none;
  const Revision revision = EVAC_CO_TRY(co_await store_.get_revision());
  co_return co_await (revision >= known ? wait_for_revision(revision) : catch_up_by_commit());
}

Task<Result<void>> MapCache::catch_up_by_commit(Transaction transaction) {
  const Revision revision = EVAC_CO_TRY(co_await commit_probe(std::move(transaction)));
  co_return co_await wait_for_revision(revision);
}

Task<Result<Revision>> MapCache::commit_probe(Transaction probe) {
  EVAC_CO_TRY(check_upgraded());
  const Revision known = state_.get_revision();
  // In a rolled-back map, any other commit would continue the timeline that was cut off.
  add_guarded_change(probe, state_, encode_timeline(get_random().draw_uuid()));
  const Result<Revision> result = co_await store_.commit(std::move(probe));
  if (!result) co_return make_error(ErrorCode::retry, "{}", result.error().message);
  const Revision revision = *result;
  if (revision > known) co_return revision;
  co_return std::unexpected(report_rollback(fmt::format(
      "etcd is at revision={}, but a controller has seen revision={}", revision, known)));
}

Task<Result<Revision>> MapCache::commit(Transaction transaction) {
  const bool is_leader_record = transaction.changes.front().key == kLeaderKey;
  if (state_.get_cluster() && !is_leader_record) {
    EVAC_CO_TRY(check_reconciled(*state_.get_cluster()));
  }
  if (std::ranges::any_of(transaction.changes, is_volume_change)) EVAC_CO_TRY(check_confirmed());
  KeyValue timeline = encode_timeline(timeline_);
  if (state_.get_cluster() && state_.make_condition(timeline.key).revision == Revision::none) {
    Transaction start;
    add_guarded_change(start, state_, std::move(timeline));
    // A conflict means that a concurrent commit of this cache has started the timeline.
    const Result<Revision> revision = co_await commit_unchecked(std::move(start));
    if (!revision && revision.error().code != ErrorCode::conflict) co_return revision;
  }
  if (is_leader_record) {
    transaction.conditions.push_back(state_.make_condition(kClusterKey));
    const LeaderPosition position{
        {state_.find_timeline(state_.get_revision()), state_.get_revision()},
        transaction.conditions.back().revision};
    transaction.changes.push_back(encode_record(kLeaderPositionKey, position));
  }
  co_return co_await commit_unchecked(std::move(transaction));
}

Task<Result<Revision>> MapCache::commit_unchecked(Transaction transaction) {
  EVAC_CO_TRY(check_upgraded());
  if (is_rolled_back()) co_return make_error(ErrorCode::retry, "{}", rollback_cause_);
  if (transaction.count_bytes() > Transaction::kMaximumBytes) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the change of the map has size={}, above the limit of {} bytes; change "
                         "the volumes one at a time, or delete snapshots",
                         transaction.count_bytes(), Transaction::kMaximumBytes);
  }
  const std::vector<Transaction::Condition> conditions = transaction.conditions;
  const auto independent_conditions = std::span(conditions).first(transaction.independent_count);
  const auto has_key_changed = [&](const Transaction::Condition& condition) {
    return state_.make_condition(condition.key).revision != condition.revision;
  };
  const auto is_conflict_visible = [&] { return std::ranges::any_of(conditions, has_key_changed); };
  const auto discard_state = [&] {
    if (outcome_) return;
    outcome_ = revision_base_;
    ended_.notify_all();
  };
  Result<Revision> revision = co_await store_.commit(std::move(transaction));
  if (revision) {
    EVAC_CO_TRY(co_await wait_for_revision(*revision));
    // This commit or an earlier one has changed each of these keys, unless the state is of another
    // history than the store.
    if (!std::ranges::all_of(independent_conditions, has_key_changed)) {
      EVAC_CO_TRY(co_await catch_up());
      discard_state();
      co_return make_error(ErrorCode::retry,
                           "the controller's map is of another history than etcd");
    }
  } else if (revision.error().code == ErrorCode::conflict) {
    // A linearizable read would give the winner's next transaction a head start.
    if (!co_await get_change_signal().wait_until(get_now() + kConflictDeliveryTimeout,
                                                 is_conflict_visible)) {
      EVAC_CO_TRY(co_await catch_up());
      // Unless a key was created and deleted meanwhile, the state is of another history.
      if (!is_conflict_visible()) discard_state();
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
  co_return std::unexpected(make_contention_error());
}

Error MapCache::make_contention_error() {
  return {ErrorCode::retry, fmt::format("the map update conflicted {} times", kMaximumConflicts)};
}

}  // namespace evac
