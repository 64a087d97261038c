#pragma once

#include "map/quorum.h"
#include "protocol/disk_directory.h"

namespace evac {

ReplicaResponse make_answer(DiskId disk, const ReplicaStatus& status, Version version = {},
                            BallotState ballot_state = BallotState::unstable);

/// Concurrent requests to the replicas of one extent at one epoch. Destruction abandons the
/// requests that are still pending.
class ReplicaRound {
 public:
  struct Failure {
    DiskId disk = DiskId::none;
    Error error;
  };

  /// `observed` must outlive the round.
  ReplicaRound(DiskDirectory& directory, ExtentId extent, const ObservedEntry& observed,
               Generation generation = Generation::none,
               const std::optional<ObservedName>& volume_name = {}, Layer limit = kHeadLimit)
      : directory_(directory),
        entry_(observed.entry),
        header_{DiskId::none, extent, observed.entry.epoch, observed.revision, generation,
                volume_name,  limit} {}

  /// Fills in the header of `request` and sends it. `on_response(Response&)` is called unless the
  /// request fails, is refused as stale, or has a limit that the replica does not know. See
  /// RpcClient::call for `destination`.
  template <typename Request, typename Callback>
  void send(DiskId disk, Request request, Callback on_response,
            std::span<std::byte> destination = {}) {
    request.header = header_;
    request.header.disk = disk;
    pending_.push_back(disk);
    requests_.spawn(await_response(std::move(request), std::move(on_response), destination));
  }

  /// Waits until a request ends. Evaluates to false if `deadline` passed first.
  WaitAwaiter wait_for_progress(TimePoint deadline = TimePoint::max()) {
    return progress_.wait_until(deadline);
  }
  void record_failure(DiskId disk, Error error);
  /// The replica can have reclaimed versions that the snapshot reads.
  void record_missing_boundary(DiskId disk) {
    record_failure(disk, {ErrorCode::unavailable, "its view of the map lacks the snapshot"});
  }
  /// Abandons the pending requests and forgets the failures, so that another phase can start.
  void abandon_requests();
  void notify_progress() { progress_.notify_all(); }
  /// Waits until no request is pending or one was refused as stale.
  Task<void> wait_for_responses();

  DiskDirectory& get_directory() const { return directory_; }
  ExtentId get_extent() const { return header_.extent; }
  const ExtentEntry& get_entry() const { return entry_; }
  /// One element for each pending request.
  const DiskList& get_pending_disks() const { return pending_; }
  /// The refusal of a replica that knows a newer entry.
  const std::optional<ReplicaStatus>& get_redirect() const { return redirect_; }
  const std::vector<Failure>& get_failures() const { return failures_; }
  const Failure* find_failure(DiskId disk) const;
  /// Describes why the round could not complete.
  Error describe_failure() const;

 private:
  template <typename Request, typename Callback>
  Task<void> await_response(Request request, Callback on_response,
                            std::span<std::byte> destination) {
    const DiskId disk = request.header.disk;
    auto response = co_await directory_.call(std::move(request), destination);
    pending_.erase(std::ranges::find(pending_, disk));
    progress_.notify_all();
    if (!response) {
      record_failure(disk, std::move(response).error());
    } else if (!response->status.is_stale && header_.limit != kHeadLimit &&
               !response->status.has_boundary) {
      record_missing_boundary(disk);
    } else if (!response->status.is_stale) {
      on_response(*response);
    } else if (!redirect_ || response->status.newer_entry) {
      redirect_ = std::move(response->status);
    }
  }

  DiskDirectory& directory_;
  const ExtentEntry& entry_;
  ReplicaHeader header_;
  DiskList pending_;
  std::optional<ReplicaStatus> redirect_;
  std::vector<Failure> failures_;
  Signal progress_;
  TaskScope requests_;
};

/// Returns true if one of `disks`, which lag behind `observed`, has accepted it. `generation` is at
/// least the volume's at the revision of `observed`.
Task<bool> offer_entry(DiskDirectory& directory, ExtentId extent, const ObservedEntry& observed,
                       Generation generation, DiskList disks);

}  // namespace evac
