#include "disk/device/disk_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <climits>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/ids.h"
#include "base/memory_pool.h"
#include "config/text_file.h"
#include "disk/device/compact_device.h"
#include "disk/device/flush_thread.h"
#include "runtime/signal.h"

namespace evac {
namespace {

constexpr uint32_t kSolidStateQueueDepth = 64;
/// A request that is queued in the drive can no longer be cancelled or overtaken.
constexpr uint32_t kRotationalQueueDepth = 1;
/// The kernel releases the lock of a killed process only after its last request has completed.
constexpr Duration kLockTimeout = 3s;
constexpr Duration kLockRetryInterval = 10ms;

std::unexpected<Error> make_file_error(std::string_view operation, const std::string& path) {
  const int number = errno;
  ErrorCode code = ErrorCode::io_error;
  if (number == ENOENT) code = ErrorCode::not_found;
  if (number == ENOSPC || number == EDQUOT || number == EFBIG) code = ErrorCode::no_space;
  if (number == EACCES || number == EPERM) code = ErrorCode::permission_denied;
  if (number == EMFILE || number == ENFILE || number == ENOMEM || number == ENOLCK ||
      number == ETIMEDOUT) {
    code = ErrorCode::unavailable;
  }
  return make_system_error(code, fmt::format("cannot {} the disk path={}", operation, path),
                           number);
}

Result<void> lock_file(int descriptor, const std::string& path) {
  for (Duration waited{}; ::flock(descriptor, LOCK_EX | LOCK_NB) != 0;
       waited += kLockRetryInterval) {
    if (errno != EWOULDBLOCK) return make_file_error("lock", path);
    if (waited >= kLockTimeout) {
      return make_error(ErrorCode::conflict, "the disk path={} is already in use", path);
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return {};
}

/// Without O_CREAT, O_EXCL refuses a block device that is mounted, and has no effect on a file.
/// A killed process keeps its claim on the device for as long as its lock.
Result<FileDescriptor> open_exclusively(const std::string& path) {
  for (Duration waited{};; waited += kLockRetryInterval) {
    FileDescriptor file(::open(path.c_str(), O_RDWR | O_EXCL | O_CLOEXEC));
    if (file.is_valid()) return file;
    if (errno != EBUSY) return make_file_error("open", path);
    if (waited >= kLockTimeout) {
      return make_error(ErrorCode::conflict, "the disk path={} is mounted or already in use", path);
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

/// Returns false on a file system without direct I/O. Writes are still durable there, because each
/// one carries RWF_DSYNC or waits for fdatasync.
bool enable_direct_io(int descriptor) {
  // ext4 with data=journal accepts O_DIRECT, and uses the page cache anyway.
  struct statx status{};
  const bool is_ignored = ::statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
                          (status.stx_mask & STATX_DIOALIGN) != 0 &&
                          status.stx_dio_offset_align == 0;
  return !is_ignored && ::fcntl(descriptor, F_SETFL, O_DIRECT) == 0;
}

Result<void> write_zeros(int descriptor, uint64_t size, const std::string& path) {
  const Buffer zeros = Buffer::allocate_zeroed(4 * kMiB);
  for (uint64_t offset = 0; offset < size;) {
    const ssize_t written_size =
        ::pwrite(descriptor, zeros.data(), std::min(zeros.size(), size - offset),
                 static_cast<off_t>(offset));
    if (written_size <= 0) return make_file_error("prewrite", path);
    offset += written_size;
  }
  return {};
}

Result<void> create_file(const DeviceOptions& options) {
  const std::string& path = options.path;
  const std::string temporary_path = make_temporary_path(path);
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_file_error("create", path);
  EVAC_TRY(lock_file(file.get(), path));
  const ScopeExit remove_temporary([&] { ::unlink(temporary_path.c_str()); });
  // Another process can have completed the same file while this one waited for the lock.
  if (::access(path.c_str(), F_OK) == 0) return {};
  const uint64_t size = options.size_bytes / kPageSize * kPageSize;
  if (::ftruncate(file.get(), 0) != 0) return make_file_error("create", path);
  const std::string operation = fmt::format("allocate size_bytes={} for", size);
  if (options.is_compact) {
    EVAC_TRY(format_compact_file(file.get(), size));
  } else if (errno = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size)); errno != 0) {
    return make_file_error(operation, path);
  } else if (options.prewrite) {
    enable_direct_io(file.get());
    EVAC_TRY(write_zeros(file.get(), size, path));
  }
  if (::fsync(file.get()) != 0 || ::renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD,
                                              path.c_str(), RENAME_NOREPLACE) != 0) {
    return make_file_error("create", path);
  }
  const std::filesystem::path directory_path = std::filesystem::path(path).parent_path() / ".";
  const FileDescriptor directory(::open(directory_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (::fsync(directory.get()) != 0) return make_file_error("flush the directory of", path);
  return {};
}

/// Returns an empty string if `device` is no block device.
std::string read_queue_attribute(dev_t device, std::string_view name) {
  // A partition has no queue directory of its own.
  for (const std::string_view queue : {"queue", "../queue"}) {
    std::ifstream file(
        fmt::format("/sys/dev/block/{}:{}/{}/{}", major(device), minor(device), queue, name));
    if (std::string value; std::getline(file, value)) return value;
  }
  return {};
}

bool needs_cache_flushes(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return false;
  const dev_t device = S_ISBLK(status.st_mode) ? status.st_rdev : status.st_dev;
  return read_queue_attribute(device, "write_cache") == "write back" &&
         read_queue_attribute(device, "fua") == "0";
}

Result<DeviceProperties> read_properties(int descriptor, const DeviceOptions& options) {
  const std::string& path = options.path;
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_file_error("inspect", path);
  DeviceProperties properties{.size_bytes = static_cast<uint64_t>(status.st_size)};
  if (S_ISBLK(status.st_mode)) {
    if (::ioctl(descriptor, BLKGETSIZE64, &properties.size_bytes) != 0) {
      return make_file_error("read the size of", path);
    }
    properties.is_host_managed = read_queue_attribute(status.st_rdev, "zoned") == "host-managed";
  } else if (!S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk path={} is neither a regular file nor a block device", path);
  }
  if (options.overrides.kind) {
    properties.is_rotational = options.overrides.kind == DiskKind::hdd;
  } else if (S_ISBLK(status.st_mode)) {
    properties.is_rotational = read_queue_attribute(status.st_rdev, "rotational") == "1";
  }
  properties.queue_depth = options.overrides.queue_depth.value_or(
      properties.is_rotational ? kRotationalQueueDepth : kSolidStateQueueDepth);
  return properties;
}

bool is_on_tmpfs(int descriptor) {
  struct stat status{};
  struct statfs file_system{};
  // The nodes of block devices are on tmpfs too.
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) &&
         ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

/// A transfer then looks up one page of the file instead of 17. Without kernel support or free huge
/// pages, the file stays as it is.
void collapse_into_huge_pages(int descriptor, uint64_t size) {
  constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE, which glibc 2.36 does not define.
  size_t reserved_size = size + kHugePageSize;
  void* const reserved =
      ::mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reserved == MAP_FAILED) return;
  void* aligned = reserved;
  std::align(kHugePageSize, size, aligned, reserved_size);
  if (::mmap(aligned, size, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, 0) != MAP_FAILED) {
    ::madvise(aligned, size, kCollapseAdvice);
  }
  ::munmap(reserved, size + kHugePageSize);
}

Result<void> flush_in_isolation(int descriptor, const std::string& path) {
  Result<void> result;
  std::thread([&] {
    isolate_descriptors(descriptor, descriptor);
    if (::fdatasync(descriptor) != 0) result = make_file_error("flush", path);
  }).join();
  return result;
}

}  // namespace

Result<DiskFile> open_disk_file(const DeviceOptions& options) {
  const std::string& path = options.path;
  DiskFile file;
  file.is_new = options.size_bytes > 0 && ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
  if (file.is_new) EVAC_TRY(create_file(options));
  file.descriptor = std::make_shared<FileDescriptor>(EVAC_TRY(open_exclusively(path)));
  const int descriptor = file.descriptor->get();
  file.properties = EVAC_TRY(read_properties(descriptor, options));
  EVAC_TRY(lock_file(descriptor, path));
  struct stat status{};
  file.is_block_device = ::fstat(descriptor, &status) == 0 && S_ISBLK(status.st_mode);
  if (const auto size = options.simulation_model ? read_compact_size(descriptor) : std::nullopt) {
    file.properties.size_bytes = *size;
    file.properties.is_compact = true;
    return file;
  }
  file.is_in_memory = is_on_tmpfs(descriptor);
  if (file.is_in_memory) {
    collapse_into_huge_pages(descriptor, file.properties.size_bytes);
  } else {
    file.is_buffered = !enable_direct_io(descriptor);
    if (file.is_buffered) ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    file.needs_flushes = needs_cache_flushes(descriptor);
  }
  // A killed process can have left a write in the drive's cache, which recovery must not report as
  // durable before it is.
  EVAC_TRY(flush_in_isolation(descriptor, path));
  if (!file.is_in_memory) evict_cached_pages(descriptor, 0, file.properties.size_bytes);
  return file;
}

bool is_device_removed(const DiskFile& file) {
  uint64_t size_bytes = 0;
  if (!file.is_block_device || ::ioctl(file.descriptor->get(), BLKGETSIZE64, &size_bytes) != 0) {
    return false;
  }
  return size_bytes == 0;
}

void evict_cached_pages(int descriptor, uint64_t offset, uint64_t size) {
  // The kernel keeps a large folio that the range covers only in part.
  const uint64_t start = offset / kHugePageSize * kHugePageSize;
  const uint64_t end = divide_rounding_up(offset + size, kHugePageSize) * kHugePageSize;
  ::posix_fadvise(descriptor, static_cast<off_t>(start), static_cast<off_t>(end - start),
                  POSIX_FADV_DONTNEED);
}

}  // namespace evac
