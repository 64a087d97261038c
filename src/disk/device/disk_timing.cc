#include "disk/device/disk_timing.h"

#include <cmath>

#include "runtime/runtime.h"

namespace evac {
namespace {

constexpr Duration kSsdLatency = 100us;
constexpr double kSsdBytesPerSecond = 500e6;
constexpr uint32_t kSsdQueueDepth = 32;
constexpr double kRotationalBytesPerSecond = 150e6;
constexpr Duration kHddSeekTime = 8ms;
constexpr Duration kSettleTime = 800us;
constexpr Duration kFullStrokeTime = 13500us;
constexpr Duration kRevolutionTime = 8330us;

}  // namespace

DiskTiming::DiskTiming(DiskModel model) : model_(model) {
  const uint32_t queue_depth = is_rotational() ? 1 : kSsdQueueDepth;
  for (uint32_t index = 0; index < queue_depth; ++index) idle_times_.emplace();
}

TimePoint DiskTiming::schedule_request(DiskOperation operation, uint64_t offset, uint64_t size,
                                       Duration added_time) {
  const TimePoint start_time = std::max(get_now(), idle_times_.top());
  if (operation == DiskOperation::flush) offset = head_offset_;
  Duration delay = kSsdLatency;
  if (model_ == DiskModel::hdd) {
    delay = offset == head_offset_ ? 0s : kHddSeekTime;
  } else if (model_ == DiskModel::nearline) {
    delay = draw_nearline_delay(operation, offset, start_time - idle_times_.top());
  }
  head_offset_ = offset + size;
  const double bytes_per_second = is_rotational() ? kRotationalBytesPerSecond : kSsdBytesPerSecond;
  const TimePoint end_time =
      start_time + delay + added_time + from_seconds(static_cast<double>(size) / bytes_per_second);
  idle_times_.pop();
  idle_times_.push(end_time);
  return end_time;
}

Duration DiskTiming::draw_nearline_delay(DiskOperation operation, uint64_t offset,
                                         Duration idle_time) {
  if (operation == DiskOperation::flush) {
    return std::exchange(has_volatile_writes_, false) ? kRevolutionTime : 0s;
  }
  has_volatile_writes_ |= operation == DiskOperation::volatile_write;
  if (offset == head_offset_) {
    if (operation != DiskOperation::durable_write) return 0s;
    return kRevolutionTime - idle_time % kRevolutionTime;
  }
  Random& random = get_random();
  const double start_position = random.draw_fraction();
  const double distance = std::abs(start_position - random.draw_fraction());
  return kSettleTime + from_seconds(to_seconds(kFullStrokeTime) * std::sqrt(distance) +
                                    to_seconds(kRevolutionTime) * random.draw_fraction());
}

}  // namespace evac
