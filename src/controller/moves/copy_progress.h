#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "controller/fleet/fleet.h"
#include "runtime/runtime.h"

namespace evac {

/// A smaller copy mostly waits for seeks and round trips, so its rate says nothing about a server.
inline constexpr uint64_t kMinimumMeasuredCopySize = 32 * kMiB;
/// A server with this slowdown contributes little to a drain, and prolongs the risk of its extents.
inline constexpr double kSevereSlowdown = 4;

/// Follows the polls of one copy. It passes them to CopyRates, and estimates whether another target
/// would end sooner, although that starts over.
class CopyProgress {
 public:
  /// If `is_resumed`, the first poll can report the blocks of an earlier move.
  CopyProgress(Fleet& fleet, DiskId target, bool is_resumed) : fleet_(fleet), target_(target) {
    if (!is_resumed) start_measurement({get_now(), 0});
  }

  /// `copied_bytes` is the total that the target reports.
  void record_poll(DiskId source, uint64_t copied_bytes);
  /// Call it after the last poll.
  void record_completion();
  /// True if `new_target` would copy `size_bytes` clearly sooner than the present target copies
  /// `remaining_bytes`. DiskId::none stands for a target that is not slow.
  bool is_restart_faster(DiskId source, DiskId new_target, uint64_t remaining_bytes,
                         uint64_t size_bytes) const;
  /// For a member that fetches the writes which it has missed, and has `copied_bytes` so far. True
  /// if that has been so slow for so long that a copy of `size_bytes` is likely to end sooner.
  bool is_catch_up_slow(uint64_t copied_bytes, uint64_t size_bytes) const;
  Duration get_age() const { return get_now() - creation_time_; }

 private:
  struct Checkpoint {
    TimePoint time;
    uint64_t copied_bytes = 0;
  };

  void start_measurement(Checkpoint checkpoint);
  /// Returns the bytes a second of a new copy, which can be higher once most others have ended.
  double get_restart_rate(DiskId source, DiskId target) const;
  /// Returns the bytes a second that CopyRates predicts, or 0. `target` is as in is_restart_faster.
  double get_expected_rate(DiskId source, DiskId target) const;

  Fleet& fleet_;
  DiskId target_;
  TimePoint creation_time_ = get_now();
  uint64_t copied_bytes_ = 0;
  std::optional<Checkpoint> start_;
  /// The recent rate is that since the first, which the second replaces periodically.
  std::array<Checkpoint, 2> recent_starts_;
  /// The end of the last sample for CopyRates.
  Checkpoint sample_;
  /// Since then, the copy has had less than a third of the expected rate.
  Checkpoint lag_start_;
};

}  // namespace evac
