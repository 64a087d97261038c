#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace evac {

/// Returns the device node of the whole disk that holds `path`, following partitions, dm-multipath,
/// and device-mapper or MD layers with one member. A character device is returned unchanged. Fails
/// if there is no such disk, as on tmpfs, or more than one.
Result<std::string> find_backing_device(const std::filesystem::path& path,
                                        const std::filesystem::path& sysfs_root = "/sys");

}  // namespace evac
