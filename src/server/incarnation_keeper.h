#pragma once

#include <optional>
#include <vector>

#include "disk/engine/block_store.h"
#include "protocol/controller_client.h"
#include "protocol/incarnation_messages.h"
#include "runtime/signal.h"

namespace evac {

/// Keeps one disk's incarnation, with which the disk detects that it is an earlier image; see
/// "Incarnations" in docs/design/synchronization.md.
class IncarnationKeeper {
 public:
  /// A disk that has changed renews its incarnation this often.
  static constexpr Duration kRenewalPeriod = 10s;

  IncarnationKeeper(DiskId id, BlockStore& store);

  /// Marks the disk as outdated if it does not know `recorded`, and then returns true. Call it with
  /// the result of the registration, before the disk has replicas.
  bool compare_incarnation(Incarnation recorded);
  /// Renews the incarnation at once, then on request, and periodically after a change. Ends if the
  /// disk fails or needs a reopening.
  Task<void> run_renewals(ControllerClient& controllers, Uuid shard_instance);

  /// Call it after the disk has stored a version.
  void record_change() { has_changed_ = true; }
  /// Returns true once every image from before the call is detectable.
  Task<bool> renew_incarnation(Duration timeout);
  /// False while an image from before the disk's opening can be undetectable.
  bool has_renewed_since_opening() const { return completed_request_count_ > 0; }
  /// The disk was found outdated while it had replicas, which can be verified.
  bool needs_reopening() const { return needs_reopening_; }

 private:
  struct StoredIncarnations {
    /// The highest number that the disk has seen in the map.
    uint64_t recorded_number = 0;
    /// Those above `recorded_number`, in ascending order. A delayed request can commit any of them.
    std::vector<Incarnation> proposals;
  };

  /// The latest proposal of this process, until the map is known to have it.
  struct Proposal {
    Incarnation incarnation;
    /// The value of `request_count_` before it was stored.
    uint64_t request_count = 0;
  };

  bool is_urgent() const { return completed_request_count_ < request_count_; }
  TimePoint get_next_period_start() const;
  Task<Result<void>> store_proposal();
  /// Precondition: `proposal_` is set. Resets it if the map has it.
  Task<Result<void>> send_proposal(ControllerClient& controllers, Uuid shard_instance);
  Task<Result<void>> advance_renewal(ControllerClient& controllers, Uuid shard_instance);
  void complete_requests(uint64_t request_count);

  DiskId id_;
  BlockStore& store_;
  StoredIncarnations stored_;
  /// The latest incarnation that a controller has reported.
  Incarnation recorded_;
  std::optional<Proposal> proposal_;
  /// The opening is the first request.
  uint64_t request_count_ = 1;
  uint64_t completed_request_count_ = 0;
  /// All disks send to one controller, so that their renewals share commits.
  uint64_t controller_affinity_ = 0;
  bool has_changed_ = false;
  bool needs_reopening_ = false;
  Signal requested_;
  Signal renewed_;
};

}  // namespace evac
