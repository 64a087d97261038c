#pragma once

#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace evac {

/// Pauses during which no I/O completes. The first one starts with the injection.
struct Hang {
  /// 0 for a pause that lasts until the disk is healed.
  Duration duration{};
  /// The time from the start of one pause to the start of the next; 0 for a single pause.
  Duration period{};
};

inline Result<void> validate_hang(const Hang& hang) {
  constexpr Duration kMaximumDuration = 24h;
  if (hang.duration < 0s || hang.duration > kMaximumDuration) {
    return make_error(ErrorCode::invalid_argument, "hang duration={}s is not between 0s and {}s",
                      to_seconds(hang.duration), to_seconds(kMaximumDuration));
  }
  if (hang.period != 0s && (hang.duration == 0s || hang.period <= hang.duration)) {
    return make_error(ErrorCode::invalid_argument,
                      "hang duration={}s must be above 0s and below period={}s",
                      to_seconds(hang.duration), to_seconds(hang.period));
  }
  return {};
}

/// Pages of 4 KiB that fail every read until they are written.
struct BadSectors {
  static constexpr uint32_t kMaximumCount = 10000;

  uint32_t count = 1;
  /// The start of consecutive sectors. Without it, each is at a random position.
  std::optional<uint64_t> offset;
  /// The time for which a read occupies the disk before it fails.
  Duration delay = 7s;
};

/// A change to the faults of a simulated disk. Absent fields keep their value.
struct FaultInjection {
  static constexpr size_t kPositionalFieldCount = 7;

  bool degrade = false;
  bool fail = false;
  bool heal = false;
  std::optional<double> read_error_rate;
  std::optional<double> write_error_rate;
  std::optional<double> corruption_rate;
  std::optional<Duration> latency;
  std::optional<Hang> hang;
  /// Suspends the service time of the disk model. Healing does not change it.
  std::optional<bool> is_timing_suspended;
  /// Adds to the disk's bad sectors, and sets the delay of all.
  std::optional<BadSectors> bad_sectors;
};

}  // namespace evac
