#include "server/replica/client_share.h"

#include "runtime/task_scope.h"

namespace evac {

Task<Result<Semaphore::Permit>> ClientShare::acquire_slots(DiskMonitor& monitor,
                                                           size_t block_count) {
  const size_t request_count = slots_.get_used_count() + queued_block_count_ + block_count;
  if (queued_block_count_ == 0 && request_count <= kSlotCount) {
    co_return co_await slots_.acquire(block_count);
  }
  if (monitor.is_stalled()) co_return std::unexpected(DiskMonitor::make_stall_error());
  if (request_count > DiskMonitor::kMaximumRequests) {
    co_return make_error(ErrorCode::overloaded,
                         "the client has request_count={} on the disk, above the limit of {}",
                         request_count, DiskMonitor::kMaximumRequests);
  }
  DiskMonitor::Request request(monitor, 0);
  Semaphore::Permit permit;
  queued_block_count_ += block_count;
  const ScopeExit dequeue_on_failure([&] { queued_block_count_ -= block_count; });
  const auto acquire_permit = [&]() -> Task<void> {
    permit = co_await slots_.acquire(block_count);
    queued_block_count_ -= std::exchange(block_count, 0);
    request.changed.notify_all();
  };
  TaskScope acquisition;
  acquisition.spawn(acquire_permit());
  co_await request.changed.wait();
  if (!permit) co_return std::unexpected(DiskMonitor::make_stall_error());
  co_return std::move(permit);
}

}  // namespace evac
