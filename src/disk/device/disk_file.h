#pragma once

#include "base/file_descriptor.h"
#include "disk/device/open_device.h"

namespace evac {

/// An open, exclusively locked regular file or block device.
struct DiskFile {
  std::shared_ptr<FileDescriptor> descriptor;
  DeviceProperties properties;
  /// The file is on tmpfs, where I/O is a memory copy.
  bool is_in_memory = false;
  /// The drive has a volatile cache and no forced unit access, so RWF_DSYNC flushes it each time.
  bool needs_flushes = false;
  /// The file system has no direct I/O, so writes pass through the page cache.
  bool is_buffered = false;
  bool is_new = false;
  bool is_block_device = false;
};

/// Opens `options.path` for direct I/O, and creates it first if it is missing. A new file appears
/// atomically and durably, at its full size. Everything that a previous process wrote is durable
/// on return. Blocks the calling thread.
Result<DiskFile> open_disk_file(const DeviceOptions& options);

/// True if the kernel has removed the block device of `file`. Requests to it then end like those
/// beyond the end of a file, or with EIO, so their results do not tell.
bool is_device_removed(const DiskFile& file);

/// Evicts a range of a file from the page cache, so that the next read comes from the drive. Pages
/// whose writeback has failed stay in that cache as if they were stored. Blocks the calling thread.
void evict_cached_pages(int descriptor, uint64_t offset, uint64_t size);

}  // namespace evac
