#pragma once

#include <queue>

#include "disk/device/open_device.h"

namespace evac {

enum class DiskOperation : uint8_t { read, durable_write, volatile_write, flush };

/// The service times of a DiskModel other than `none`; see docs/reference/cli.md.
class DiskTiming {
 public:
  explicit DiskTiming(DiskModel model);

  bool is_rotational() const { return model_ != DiskModel::ssd; }
  uint32_t get_queue_depth() const { return static_cast<uint32_t>(idle_times_.size()); }
  /// Queues a request and returns the time at which it completes.
  TimePoint schedule_request(DiskOperation operation, uint64_t offset, uint64_t size,
                             Duration added_time = 0s);

 private:
  Duration draw_nearline_delay(DiskOperation operation, uint64_t offset, Duration idle_time);

  DiskModel model_;
  /// The time at which each of the model's parallel servers becomes idle, earliest on top.
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> idle_times_;
  uint64_t head_offset_ = 0;
  bool has_volatile_writes_ = false;
};

}  // namespace evac
