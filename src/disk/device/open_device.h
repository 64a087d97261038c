#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/disk_kind.h"
#include "disk/device/device.h"

namespace evac {

/// The service time that a simulated disk adds to the real I/O.
enum class DiskModel : uint8_t { none, ssd, hdd, nearline };

/// Replaces what the kernel reports about a disk, which is often wrong for RAID and virtual
/// devices.
struct DiskOverrides {
  std::optional<DiskKind> kind;
  std::optional<uint32_t> queue_depth;
};

struct DeviceOptions {
  /// A regular file or a block device.
  std::string path;
  /// Size of the file to create if `path` is missing; 0 if it must exist. An existing file keeps
  /// its size.
  uint64_t size_bytes = 0;
  /// Absent for a real disk, which refuses fault injection. The faults of a simulated disk are kept
  /// in the file `path` + ".faults". A block device is always a real disk.
  std::optional<DiskModel> simulation_model;
  /// Write every page of a new file, so that later writes change no file system metadata.
  bool prewrite = false;
  /// Create the file of a simulated disk as a CompactDevice. An existing file keeps its format.
  bool is_compact = false;
  DiskOverrides overrides;
};

/// Opens and exclusively locks the disk. The device belongs to the calling thread's EventLoop.
/// A simulated disk that has died opens as a dead device.
Task<Result<std::unique_ptr<Device>>> open_device(DeviceOptions options);

/// Returns the simulated disk that this thread has open at `path`, or null. It reaches a disk that
/// hangs while its store is being opened.
Device* find_simulated_device(const std::string& path);

}  // namespace evac
