#include "nbd/device_write_order.h"

namespace evac::nbd {
namespace {

constexpr Duration kResendPollInterval = 20ms;

bool has_pending_overlap(const auto& write, const auto& other) {
  return !other.is_complete && other.offset < write.end && write.offset < other.end;
}

}  // namespace

Task<Result<void>> DeviceWriteOrder::run_write(uint64_t offset, uint64_t length,
                                               Task<Result<void>> write) {
  Write entry;
  entry.offset = offset;
  entry.end = offset + length;
  entry.is_unordered = is_awaiting_resends_;
  if (entry.is_unordered) ++unordered_count_;
  writes_.push_back(entry);
  while (Write* predecessor = find_predecessor(entry)) co_await predecessor->completed.wait();
  const Result<void> result = co_await write;
  entry.is_complete = true;
  entry.completed.notify_all();
  if (!entry.is_unordered) co_return result;
  while (is_awaiting_resends_) co_await resends_arrived_.wait();
  // After another restart, the kernel could resend the other copy behind the host's next write.
  while (Write* other = find_unordered_overlap(entry)) co_await other->completed.wait();
  co_return result;
}

Task<void> DeviceWriteOrder::wait_for_resent_writes(std::function<size_t()> count_kernel_writes,
                                                    Duration quiet_time) {
  // Counting the polls keeps a pause of this process from passing for quiet time.
  for (Duration elapsed{}; is_awaiting_resends_; co_await sleep_for(kResendPollInterval)) {
    elapsed = count_kernel_writes() > unordered_count_ ? 0s : elapsed + kResendPollInterval;
    if (elapsed <= quiet_time) continue;
    is_awaiting_resends_ = false;
    resends_arrived_.notify_all();
  }
}

DeviceWriteOrder::Write* DeviceWriteOrder::find_predecessor(const Write& write) {
  Write* predecessor = nullptr;
  for (Write& other : writes_) {
    if (&other == &write) break;
    if (has_pending_overlap(write, other)) predecessor = &other;
  }
  return predecessor;
}

DeviceWriteOrder::Write* DeviceWriteOrder::find_unordered_overlap(const Write& write) {
  for (Write& other : writes_) {
    if (other.is_unordered && has_pending_overlap(write, other)) return &other;
  }
  return nullptr;
}

}  // namespace evac::nbd
