#include "disk/device/io_ring.h"

#include <sys/uio.h>

#include <atomic>
#include <thread>

#include "base/log.h"
#include "base/signal_blocker.h"

namespace evac {
namespace {

constexpr unsigned kRingEntries = 512;
constexpr Duration kSubmitRetryInterval = 1ms;

/// Orders the accesses to a closed ring before those to the next ring at the same addresses, which
/// can belong to another thread. The kernel does so too, but liburing maps and unmaps with raw
/// system calls, which TSan does not see.
void order_ring_mappings() {
  static std::atomic<uint64_t> change_count;
  change_count.fetch_add(1, std::memory_order_acq_rel);
}

void prepare_entry(io_uring_sqe* entry, const FileTransfer& transfer) {
  const int descriptor = transfer.file->get();
  const iovec* const vectors = transfer.vectors.data();
  const auto count = static_cast<unsigned>(transfer.vectors.size());
  switch (transfer.operation) {
    case FileOperation::read:
      return io_uring_prep_readv(entry, descriptor, vectors, count, transfer.offset);
    case FileOperation::durable_write:
      return io_uring_prep_writev2(entry, descriptor, vectors, count, transfer.offset, RWF_DSYNC);
    case FileOperation::cached_write:
      return io_uring_prep_writev(entry, descriptor, vectors, count, transfer.offset);
    case FileOperation::flush:
      return io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  }
}

ssize_t execute_system_call(const FileTransfer& transfer) {
  const int descriptor = transfer.file->get();
  const iovec* const vectors = transfer.vectors.data();
  const auto count = static_cast<int>(transfer.vectors.size());
  const auto offset = static_cast<off_t>(transfer.offset);
  switch (transfer.operation) {
    case FileOperation::read:
      return ::preadv(descriptor, vectors, count, offset);
    case FileOperation::durable_write:
      return ::pwritev2(descriptor, vectors, count, offset, RWF_DSYNC);
    case FileOperation::cached_write:
      return ::pwritev2(descriptor, vectors, count, offset, 0);
    case FileOperation::flush:
      return ::fdatasync(descriptor);
  }
  std::unreachable();
}

/// Returns the number of transfers that it has given their result.
size_t complete_transfers(io_uring& ring) {
  size_t transfer_count = 0;
  for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring, &completion) == 0;
       ++transfer_count) {
    const std::shared_ptr<FileTransfer> transfer =
        std::move(static_cast<FileTransfer*>(io_uring_cqe_get_data(completion))->self);
    transfer->result = completion->res;
    transfer->completed.notify_all();
    io_uring_cqe_seen(&ring, completion);
  }
  return transfer_count;
}

void close_ring(io_uring ring, size_t transfer_count) {
  while (transfer_count > 0) {
    io_uring_submit_and_wait(&ring, 1);
    transfer_count -= complete_transfers(ring);
  }
  order_ring_mappings();
  io_uring_queue_exit(&ring);
}

}  // namespace

FileTransfer::FileTransfer(std::shared_ptr<FileDescriptor> file, FileOperation operation,
                           uint64_t offset, std::vector<Buffer> buffers)
    : file(std::move(file)), operation(operation), offset(offset), buffers(std::move(buffers)) {
  vectors.reserve(this->buffers.size());
  for (const Buffer& buffer : this->buffers) vectors.push_back({buffer.data(), buffer.size()});
}

void FileTransfer::execute_synchronously() {
  const ssize_t size = execute_system_call(*this);
  result = size < 0 ? -errno : size;
}

std::shared_ptr<IoRing> IoRing::open_for_thread() {
  thread_local std::weak_ptr<IoRing> current;
  if (std::shared_ptr<IoRing> existing = current.lock()) return existing;
  io_uring ring{};
  // Spares a running thread an interrupt for each completion. Needs Linux 5.19.
  int status = io_uring_queue_init(kRingEntries, &ring, IORING_SETUP_COOP_TASKRUN);
  if (status == -EINVAL) status = io_uring_queue_init(kRingEntries, &ring, 0);
  if (status < 0) {
    log_message(LogLevel::warning, "io_uring is unavailable, so disk I/O uses threads: errno={}",
                -status);
    return nullptr;
  }
  auto created = std::make_shared<IoRing>(ring);
  current = created;
  return created;
}

IoRing::IoRing(const io_uring& ring) : ring_(ring) {
  order_ring_mappings();
  tasks_.spawn(run_submissions());
  tasks_.spawn(run_completions());
}

IoRing::~IoRing() {
  tasks_.cancel_all();
  if (transfer_count_ == 0) {
    close_ring(ring_, 0);
    return;
  }
  const SignalBlocker blocker;
  std::thread(close_ring, ring_, transfer_count_).detach();
}

Task<void> IoRing::execute(std::shared_ptr<FileTransfer> transfer) {
  while (true) {
    while (io_uring_sq_space_left(&ring_) == 0) co_await submitted_.wait();
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    prepare_entry(entry, *transfer);
    io_uring_sqe_set_data(entry, transfer.get());
    transfer->self = transfer;
    ++transfer_count_;
    queued_.notify_all();
    while (!transfer->result) co_await transfer->completed.wait();
    // These report a full kernel queue or an interrupted worker, and nothing about the device.
    if (transfer->result != -EAGAIN && transfer->result != -EINTR) co_return;
    transfer->result.reset();
    co_await sleep_for(kSubmitRetryInterval);
  }
}

Task<void> IoRing::run_submissions() {
  for (;;) {
    while (io_uring_sq_ready(&ring_) == 0) co_await queued_.wait();
    co_await yield_round();
    // EAGAIN and EBUSY end when the kernel has memory again or completions have been reaped.
    if (io_uring_submit(&ring_) < 0) co_await sleep_for(kSubmitRetryInterval);
    reap_completions();
    submitted_.notify_all();
  }
}

Task<void> IoRing::run_completions() {
  EventLoop::Watch watch(ring_.ring_fd);
  for (;;) {
    reap_completions();
    co_await watch.readable.wait();
  }
}

void IoRing::reap_completions() { transfer_count_ -= complete_transfers(ring_); }

}  // namespace evac
