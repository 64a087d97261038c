#pragma once

#include <functional>

#include "base/result.h"
#include "runtime/signal.h"

namespace evac::nbd {

/// Orders the writes and trims of a kernel device. The host of an NVMe target repeats a write that
/// has timed out, so the device can have two copies of it. Neither may take effect after a write
/// that the host sends once the second is acknowledged.
class DeviceWriteOrder {
 public:
  /// After a reconnection, no write is answered until `wait_for_resent_writes` has completed.
  explicit DeviceWriteOrder(bool is_reconnection) : is_awaiting_resends_(is_reconnection) {}

  /// Runs `write` after the overlapping writes that have arrived earlier, and returns its result
  /// once it may be answered.
  Task<Result<void>> run_write(uint64_t offset, uint64_t length, Task<Result<void>> write);

  /// Completes once the kernel's writes in flight have all been here for `quiet_time`. That must
  /// exceed the time for which `count_kernel_writes` can omit one.
  Task<void> wait_for_resent_writes(std::function<size_t()> count_kernel_writes,
                                    Duration quiet_time);

 private:
  struct Write : ListHook {
    uint64_t offset = 0;
    uint64_t end = 0;
    /// It can have been resent, so its arrival says nothing about its age.
    bool is_unordered = false;
    bool is_complete = false;
    Signal completed;
  };

  /// Both return an incomplete write that overlaps `write`, or null. The first returns the latest
  /// one that has arrived before it.
  Write* find_predecessor(const Write& write);
  Write* find_unordered_overlap(const Write& write);

  /// The unanswered writes, in the order of their arrival.
  IntrusiveList<Write> writes_;
  size_t unordered_count_ = 0;
  bool is_awaiting_resends_;
  Signal resends_arrived_;
};

}  // namespace evac::nbd
