#pragma once

#include "controller/map_cache.h"

namespace evac {

/// Commits changes of extent entries in batches, each change as a compare-and-swap on its epoch.
class EntryCommitter {
 public:
  struct Change {
    ExtentId extent;
    /// Replaces the entry whose epoch is one lower.
    ExtentEntry entry;
    /// For a cutover, the blocks that its transition copied.
    uint64_t copied_block_count = 0;
  };

  explicit EntryCommitter(MapCache& cache);

  /// Succeeds once the cache shows `change.entry`; ErrorCode::conflict if the entry has changed
  /// otherwise. An urgent change does not queue behind others. A cancelled one may still commit.
  Task<Result<void>> commit(Change change, bool is_urgent = false);

 private:
  struct Request {
    Change change;
    std::optional<Result<void>> result;
    Signal completed;
  };
  using RequestQueue = std::deque<std::shared_ptr<Request>>;

  /// Each lane has one transaction in progress. A page belongs to one lane, so that only urgent
  /// changes and other controllers can cause conflicts.
  struct Lane {
    RequestQueue queue;
    Signal filled;
  };

  Task<void> run_lane(size_t lane_index);
  /// Moves requests from the lane to `batch`, and completes those that are outdated.
  Transaction build_transaction(size_t lane_index, RequestQueue& batch);

  MapCache& cache_;
  /// The last lane takes the urgent changes.
  std::array<Lane, 5> lanes_;
  TaskScope tasks_;
};

}  // namespace evac
