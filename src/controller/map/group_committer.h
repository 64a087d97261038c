#pragma once

#include "controller/map/map_cache.h"

namespace evac {

/// Executes concurrent map updates with one read of etcd, and merges their transactions.
///
/// No update of a group depends on a key that an earlier one changes, so the group has the effect
/// of committing them in turn. They share one revision.
class GroupCommitter {
 public:
  /// The updates of one group may all change `counter_key`; see `find_pending_counter`.
  explicit GroupCommitter(MapCache& cache, std::string_view counter_key = {});

  /// Like MapCache::update. Updates with an equal, non-empty `exclusion_key` never share a group.
  Task<Result<Revision>> update(MapCache::Builder builder, std::string exclusion_key = {});
  /// Like MapCache::catch_up.
  Task<Result<void>> catch_up();
  /// For a builder: the value that the earlier updates of its group give `counter_key`, or null.
  const std::string* find_pending_counter() const;

 private:
  struct Request {
    MapCache::Builder builder;
    std::string exclusion_key;
    size_t conflict_count = 0;
    std::optional<Result<Revision>> result;
    Signal completed;

    void complete(Result<Revision> outcome);
  };
  using RequestQueue = std::deque<std::shared_ptr<Request>>;
  class Group;

  Task<void> start_rounds();
  /// Completes `requests`, all of which were made before the call.
  Task<void> run_round(RequestQueue requests);
  /// Moves requests into `group`, and completes those that need no commit.
  RequestQueue fill_group(Group& group, RequestQueue& requests);

  MapCache& cache_;
  std::string_view counter_key_;
  /// Set while builders run.
  const Group* open_group_ = nullptr;
  RequestQueue queue_;
  Signal filled_;
  Signal round_ended_;
  TaskScope tasks_;
};

}  // namespace evac
