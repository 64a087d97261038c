#include "disk/device/file_device.h"

namespace evac {
namespace {

/// A larger copy to or from tmpfs first lets the other coroutines run.
constexpr uint64_t kMaximumUnyieldedSize = 2 * kBlockSize;
/// A shared flush costs a write one more thread hand-off, which pays from this many writes on.
constexpr size_t kMinimumGroupedWriteCount = 4;

std::string_view get_operation_name(FileOperation operation) {
  if (operation == FileOperation::flush) return "flush";
  return operation == FileOperation::read ? "read" : "write";
}

bool is_device_gone(int error_number) {
  return error_number == ENODEV || error_number == ENXIO || error_number == ENOMEDIUM ||
         error_number == ESHUTDOWN;
}

}  // namespace

FileDevice::FileDevice(DiskFile file, std::unique_ptr<SmartMonitor> smart_monitor,
                       RingFactory open_ring)
    : file_(std::move(file)),
      smart_monitor_(std::move(smart_monitor)),
      ring_(file_.is_in_memory ? nullptr : open_ring()),
      flush_group_([this] { return execute_transfer(FileOperation::flush, 0, {}); }) {}

Task<Result<void>> FileDevice::read(uint64_t offset, Buffer destination) {
  if (file_.is_buffered) return evict_and_read(offset, std::move(destination));
  return execute_transfer(FileOperation::read, offset, {std::move(destination)});
}

Task<Result<void>> FileDevice::evict_and_read(uint64_t offset, Buffer destination) {
  co_await EventLoop::get_current().run_blocking(
      [descriptor = file_.descriptor, offset, size = destination.size()] {
        evict_cached_pages(descriptor->get(), offset, size);
      });
  co_return co_await execute_transfer(FileOperation::read, offset, {std::move(destination)});
}

Task<Result<void>> FileDevice::write(uint64_t offset, std::vector<Buffer> buffers) {
  if (!file_.is_buffered && !(ring_ && file_.needs_flushes)) {
    const Result<void> result =
        co_await execute_transfer(FileOperation::durable_write, offset, std::move(buffers));
    flush_group_.record_result(result);
    co_return result;
  }
  ++write_count_;
  const ScopeExit complete([&] { --write_count_; });
  // In the page cache, one RWF_DSYNC write can also consume the error of another.
  if (file_.is_buffered || write_count_ >= kMinimumGroupedWriteCount) {
    co_return co_await flush_group_.write_durably(
        execute_transfer(FileOperation::cached_write, offset, std::move(buffers)));
  }
  co_return co_await flush_group_.run_durable_write(
      execute_transfer(FileOperation::durable_write, offset, std::move(buffers)));
}

Task<Result<void>> FileDevice::write_volatile(uint64_t offset, std::vector<Buffer> buffers) {
  return execute_transfer(FileOperation::cached_write, offset, std::move(buffers));
}

Task<Result<void>> FileDevice::flush() { return flush_group_.flush_volatile_writes(); }

HealthSample FileDevice::get_health_sample() {
  // An idle disk has no request that could fail.
  is_dead_ |= is_device_removed(file_);
  return smart_monitor_ ? smart_monitor_->get_latest_sample()
                        : HealthSample{.time = get_wall_time()};
}

Result<void> FileDevice::inject_faults(const FaultInjection& /*faults*/) {
  return make_error(ErrorCode::permission_denied, "faults cannot be injected into a real disk");
}

Task<Result<void>> FileDevice::execute_transfer(FileOperation operation, uint64_t offset,
                                                std::vector<Buffer> buffers) {
  const uint64_t size = get_total_size(buffers);
  const auto transfer =
      std::make_shared<FileTransfer>(file_.descriptor, operation, offset, std::move(buffers));
  const bool is_isolated = operation == FileOperation::flush && !file_.is_in_memory;
  if (is_isolated && !flush_thread_) flush_thread_ = FlushThread::start(file_.descriptor->get());
  if (is_isolated && flush_thread_) {
    transfer->result = co_await flush_thread_->flush();
  } else if (ring_) {
    co_await ring_->execute(transfer);
  } else if (file_.is_in_memory) {
    // io_uring would hand this copy to a worker thread, which costs more than the copy.
    if (size > kMaximumUnyieldedSize) co_await yield_round();
    transfer->execute_synchronously();
  } else {
    co_await EventLoop::get_current().run_blocking(
        [transfer] { transfer->execute_synchronously(); });
  }
  if (std::cmp_equal(*transfer->result, size)) co_return {};
  // A short transfer means that the file has been truncated or its file system is full.
  const int error_number = *transfer->result < 0 ? static_cast<int>(-*transfer->result) : EIO;
  is_dead_ |= is_device_gone(error_number) || is_device_removed(file_);
  co_return make_system_error(
      ErrorCode::io_error,
      fmt::format("{} failed: offset={} size={}", get_operation_name(operation), offset, size),
      error_number);
}

}  // namespace evac
