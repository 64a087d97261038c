#pragma once

#include "controller/admission.h"
#include "controller/fleet/fleet.h"
#include "controller/fleet/shard_caller.h"
#include "protocol/storage_messages.h"

namespace evac {

/// Sends a controller's requests and map changes to shards, and paces both while many moves run.
class ReplicaCaller {
 public:
  /// Counts one move of the leader for as long as it exists.
  class RunningMove {
   public:
    explicit RunningMove(ReplicaCaller& caller) : count_(caller.running_move_count_) { ++count_; }
    RunningMove(const RunningMove&) = delete;
    ~RunningMove() { --count_; }

   private:
    size_t& count_;
  };

  ReplicaCaller(const MapCache& cache, const Fleet& fleet, std::unique_ptr<ShardCaller> shards)
      : cache_(cache), fleet_(fleet), shards_(std::move(shards)) {}

  /// For requests that concern no single replica.
  ShardCaller& get_shard_caller() const { return *shards_; }
  bool is_busy_with_moves() const { return running_move_count_ >= 2048; }

  /// Sends a request to one replica of `observed`. A refusal as stale is ErrorCode::conflict.
  template <typename Request>
  Task<Result<typename Request::Response>> call_replica(DiskId disk, ExtentId extent,
                                                        const ObservedEntry& observed,
                                                        Request request) {
    request.header = {disk, extent, observed.entry.epoch, observed.revision,
                      request.header.generation};
    Frame frame = EVAC_CO_TRY(co_await shards_->exchange_frames(
        fleet_.get_disk(disk).record.address, std::to_underlying(Request::kMethod),
        encode_message(request), is_busy_with_moves() ? get_batch_time(disk) : TimePoint::min()));
    auto response =
        EVAC_CO_TRY(decode_value<typename Request::Response>(frame.body, std::move(frame.payload)));
    if (!response.status.is_stale) co_return response;
    co_return make_error(ErrorCode::conflict, "extent={} has changed", extent);
  }

  /// Returns the space that a new member needs: the heads of a member of `current` or the extent's
  /// reservation, whichever is more, and the versions that snapshots retain.
  Task<Result<uint64_t>> query_extent_size(ExtentId extent, const ObservedEntry& observed);
  /// Asks a member of `current` how much data the extent holds. An estimate omits the writes in
  /// progress, which can take a slow disk many seconds.
  Task<Result<uint64_t>> query_stored_size(ExtentId extent, const ObservedEntry& observed,
                                           bool is_estimate = false);

  /// Returns when a heartbeat may be answered because the map changed, at the latest at `deadline`.
  /// Under a stream of commits, each answer then carries the changes of many.
  TimePoint reserve_map_push(TimePoint deadline) { return map_pushes_.reserve_event(deadline); }
  Duration get_map_push_backlog() const { return map_pushes_.get_backlog(); }
  /// While pushes of the map are backlogged, waits briefly until the shard of `disk` has reached
  /// `revision`. A request that came earlier would make it poll all controllers at once.
  Task<void> wait_for_map_push(DiskId disk, Revision revision) const;

 private:
  Task<Result<ExtentSummary>> query_summary(ExtentId extent, const ObservedEntry& observed,
                                            bool is_estimate);
  /// Returns the next time at which a busy leader sends to the server of `disk`. The requests that
  /// wait for it share one system call, and so do most of their answers.
  TimePoint get_batch_time(DiskId disk) const;

  const MapCache& cache_;
  const Fleet& fleet_;
  std::unique_ptr<ShardCaller> shards_;
  RateLimiter map_pushes_{500us, 256};
  size_t running_move_count_ = 0;
};

}  // namespace evac
