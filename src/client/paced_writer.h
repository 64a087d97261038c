#pragma once

#include "client/volume.h"
#include "runtime/semaphore.h"

namespace evac {

/// Writes the data of a transfer, and keeps so few bytes in progress that the disks' queues stay
/// short for their other clients. The limit follows the latency of the writes, as TCP's window
/// does.
class PacedWriter {
 public:
  static constexpr Duration kTargetLatency = 80ms;
  static constexpr size_t kMinimumWindow = kMiB;
  static constexpr size_t kMaximumWindow = 64 * kMiB;

  explicit PacedWriter(Volume& volume) : volume_(volume) {}

  Task<Result<void>> write(uint64_t offset, Buffer data);

 private:
  void record_write(size_t size, TimePoint start_time);

  Volume& volume_;
  size_t window_bytes_ = 2 * kMinimumWindow;
  /// Absent until the first write has been late. Until then, the window doubles in each round trip.
  std::optional<TimePoint> decrease_time_;
  Semaphore permits_{window_bytes_};
};

}  // namespace evac
