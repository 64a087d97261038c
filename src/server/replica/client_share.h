#pragma once

#include "runtime/semaphore.h"
#include "server/replica/disk_monitor.h"

namespace evac {

/// The request slots of one disk that the certificates of one client or reader name may hold.
/// Further requests wait in order, without a slot, until the name has as many as the disk's limit.
class ClientShare {
 public:
  /// Fails with ErrorCode::overloaded if the queue is full, and with ErrorCode::timeout if the
  /// request would wait for a stalled disk.
  Task<Result<Semaphore::Permit>> acquire_slots(DiskMonitor& monitor, size_t block_count);

 private:
  static constexpr size_t kSlotCount = DiskMonitor::kMaximumRequests / 2;

  Semaphore slots_{kSlotCount};
  size_t queued_block_count_ = 0;
};

}  // namespace evac
