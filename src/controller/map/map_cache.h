#pragma once

#include <functional>

#include "controller/map/map_view.h"
#include "controller/map/rebased_map_store.h"
#include "runtime/task_scope.h"

namespace evac {

/// A controller's copy of the map, kept current by a watch, and the way to change the map.
class MapCache {
 public:
  using Listener = std::function<void(const MapState::Changes&)>;
  using ViewListener = std::function<void(const std::shared_ptr<const MapViewUpdate>&)>;
  /// Adds the changes that the given state calls for, if any, to a transaction.
  using Builder = std::function<Result<void>(const MapState&, Transaction&)>;

  /// An update fails with `make_contention_error` after this many conflicts.
  static constexpr size_t kMaximumConflicts = 32;
  static Error make_contention_error();

  MapCache(MapStore& store, Revision revision_base)
      : store_(store, revision_base), revision_base_(revision_base) {}

  /// Loads and follows the map. Fails if the map is unreadable. After a rollback or a
  /// reconciliation, returns the revision base with which the controller has to start again.
  Task<Result<Revision>> run();
  /// True if `run` has ended because its watch delivered the last commit of a rebuild.
  bool has_observed_rebuild() const { return has_observed_rebuild_; }
  /// `listener` is called after each change of the state.
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }
  /// `listener` receives every update of `get_view()`, for the views of other threads.
  void set_view_listener(ViewListener listener) { view_listener_ = std::move(listener); }

  /// Valid until the caller suspends.
  const MapState& get_state() const { return state_; }
  bool is_loaded() const { return state_.get_revision() != Revision::none; }
  /// Why the latest attempt to load the map failed.
  const std::string& get_load_error() const { return load_error_; }
  MapView& get_view() { return view_; }
  bool is_fresh() const { return view_.is_fresh(); }
  TimePoint get_load_time() const { return load_time_; }
  Signal& get_change_signal() { return view_.get_change_signal(); }
  Task<std::vector<StoreMember>> probe_members(Duration timeout = 2s) {
    return store_.probe_members(timeout);
  }

  /// Waits briefly until the state has reached `revision`; otherwise ErrorCode::retry.
  Task<Result<void>> wait_for_revision(Revision revision) {
    return view_.wait_for_revision(revision);
  }
  /// Waits until the state includes every commit completed before the call.
  Task<Result<void>> catch_up();
  /// Like `catch_up`, for the evidence of a rollback. A deposed etcd leader can answer a
  /// linearizable read with an old revision, but cannot commit. The commit includes
  /// `transaction` and starts a timeline, so it is safe in a lost or rolled-back map.
  Task<Result<void>> catch_up_by_commit(Transaction transaction = {});
  /// Refuses all further commits, records the rollback in the map, and ends `run`. Returns a retry
  /// hint for the request that brought `evidence`.
  Error report_rollback(std::string_view evidence);
  bool is_rolled_back() const { return !rollback_cause_.empty(); }
  /// While the storage servers have not confirmed the map's history, no volume record can change.
  void set_confirmed(bool is_confirmed) { is_confirmed_ = is_confirmed; }
  bool is_confirmed() const { return is_confirmed_; }
  /// Returns a retry hint while the map is unconfirmed or rolled back.
  Result<void> check_confirmed() const;
  /// Makes a new timeline precede the next commit, as one does after every load.
  void start_timeline() { timeline_ = get_random().draw_uuid(); }
  /// The timeline that the next commit starts, unless an earlier commit of this cache has.
  Uuid get_timeline() const { return timeline_; }

  /// Commits, and waits until the state shows the result, whether a success or a conflict.
  /// While the map is recovering, only the leader record can change.
  Task<Result<Revision>> commit(Transaction transaction);
  /// Like `commit`, for the transactions of a recovery.
  Task<Result<Revision>> commit_unchecked(Transaction transaction);
  /// Commits what `builder` builds, again after each conflict. The builder is also called again
  /// after its own transaction if the store misreports that as a conflict. An error or an empty
  /// transaction is returned only if it stems from a state that is current.
  Task<Result<Revision>> update(Builder builder);

  /// Returns a retry hint while the map has an earlier format. Every commit then fails with it.
  Result<void> check_upgraded() const;
  /// Raises such a map to kMapFormatVersion in one transaction.
  Task<Result<void>> commit_upgrade();

 private:
  Task<void> follow_store();
  /// Starts a timeline in `probe`, and returns its revision. Reports a rollback unless that is new.
  Task<Result<Revision>> commit_probe(Transaction probe = {});
  Task<Result<void>> record_rollback();
  void publish_revision(Revision revision);
  void apply_change(MapState& state, const KeyValue& change, Revision revision);

  RebasedMapStore store_;
  Revision revision_base_;
  MapState state_;
  MapView view_;
  TimePoint load_time_;
  std::string load_error_;
  std::vector<Listener> listeners_;
  ViewListener view_listener_;
  Uuid timeline_;
  std::string rollback_cause_;
  bool is_confirmed_ = true;
  bool has_observed_rebuild_ = false;
  /// The result of `run`. The state is not published once it is set.
  std::optional<Result<Revision>> outcome_;
  Signal ended_;
};

/// Adds a change of `key` to `transaction`, on the condition that it is still as in `state`.
void add_guarded_change(Transaction& transaction, const MapState& state, KeyValue change);

}  // namespace evac
