// Replaces pwritev2 and fdatasync in this test program, to inject writeback errors as Linux reports
// them: to only one flush of a file description.

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <latch>

#include "disk/device/file_device.h"
#include "support/temporary_directory.h"

namespace evac::writeback_error_test {
namespace {

constexpr size_t kWriteCount = 2;

/// Loses kWriteCount writes to `descriptor` once all of them are in the page cache.
struct WritebackFault {
  int descriptor = -1;
  std::latch cached_writes{kWriteCount};
  std::atomic<bool> is_reported = false;
};

std::atomic<WritebackFault*>& get_active_fault() {
  static std::atomic<WritebackFault*> fault;
  return fault;
}

WritebackFault* find_fault(int descriptor) {
  WritebackFault* const fault = get_active_fault();
  return fault != nullptr && fault->descriptor == descriptor ? fault : nullptr;
}

/// Returns true and sets errno for the first flush of a descriptor with a fault.
bool consume_error(int descriptor) {
  WritebackFault* const fault = find_fault(descriptor);
  if (fault == nullptr || fault->is_reported.exchange(true)) return false;
  errno = EIO;
  return true;
}

using WritebackErrorTest = TemporaryDirectoryTest;

TEST_F(WritebackErrorTest, FailsAllConcurrentBufferedWritesWithoutIoRing) {
  EventLoop loop;
  DiskFile file = open_disk_file({directory / "disk", kMiB}).value();
  file.is_in_memory = false;
  file.is_buffered = true;
  WritebackFault fault{file.descriptor->get()};
  FileDevice device(std::move(file), nullptr, [] { return std::shared_ptr<IoRing>(); });
  const Buffer page = Buffer::allocate_zeroed(kPageSize);

  std::vector<Task<Result<void>>> writes;
  writes.push_back(device.write(0, {page}));
  writes.push_back(device.write(kPageSize, {page}));
  get_active_fault() = &fault;
  for (const Result<void>& result : loop.run(wait_for_all(std::move(writes)))) EXPECT_FALSE(result);
  get_active_fault() = nullptr;
  EXPECT_TRUE(loop.run(device.write(0, {page})));
}

/// Called on the thread of each fdatasync.
std::function<void()> flush_observer;

TEST(OpeningFlushTest, HoldsNoOtherDescriptorOfTheProcess) {
  const TemporaryDirectory directory;
  const FileDescriptor lower(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor higher(::fcntl(lower.get(), F_DUPFD_CLOEXEC, 500));
  std::optional<bool> holds_descriptor;
  flush_observer = [&] {
    holds_descriptor = ::fcntl(lower.get(), F_GETFD) >= 0 || ::fcntl(higher.get(), F_GETFD) >= 0;
  };
  EXPECT_TRUE(open_disk_file({directory.get_path() / "disk", kMiB}));
  EXPECT_EQ(holds_descriptor, false);
  std::exchange(flush_observer, {})();
  EXPECT_EQ(holds_descriptor, true);
}

TEST(DeviceFlushTest, HoldsNoOtherDescriptorOfTheProcessAndReleasesTheDisk) {
  EventLoop loop;
  const TemporaryDirectory directory;
  const FileDescriptor lower(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor higher(::fcntl(lower.get(), F_DUPFD_CLOEXEC, 500));
  {
    DiskFile file = open_disk_file({directory.get_path() / "disk", kMiB}).value();
    file.is_in_memory = false;
    FileDevice device(std::move(file), nullptr);
    size_t isolated_flush_count = 0;
    flush_observer = [&] {
      if (::fcntl(lower.get(), F_GETFD) < 0 && ::fcntl(higher.get(), F_GETFD) < 0)
        ++isolated_flush_count;
    };
    for (int index = 0; index < 3; ++index) EXPECT_TRUE(loop.run(device.flush()));
    flush_observer = {};
    EXPECT_EQ(isolated_flush_count, 3);
  }
  EXPECT_TRUE(open_disk_file({directory.get_path() / "disk", kMiB}));
}

}  // namespace
}  // namespace evac::writeback_error_test

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" ssize_t pwritev2(int descriptor, const iovec* vectors, int count, off_t offset,
                            int flags) {
  const ssize_t size = ::syscall(SYS_pwritev2, descriptor, vectors, count, offset, 0, flags);
  if (auto* const fault = evac::writeback_error_test::find_fault(descriptor))
    fault->cached_writes.arrive_and_wait();
  return (flags & RWF_DSYNC) != 0 && evac::writeback_error_test::consume_error(descriptor) ? -1
                                                                                           : size;
}

extern "C" int fdatasync(int descriptor) {
  if (evac::writeback_error_test::flush_observer) evac::writeback_error_test::flush_observer();
  if (evac::writeback_error_test::consume_error(descriptor)) return -1;
  return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
