#pragma once

#include <filesystem>
#include <optional>

#include "protocol/discovery_messages.h"

namespace evac {

/// Reads the label of the drive whose block device is `device_name`, such as "sda", from sysfs. The
/// slot is "ENCLOSURE_ID/SLOT" in a SCSI enclosure, and "pci/SLOT" for NVMe.
DriveLabel read_drive_label(const std::string& device_name,
                            const std::filesystem::path& sysfs_root = "/sys");

/// The label of the drive that holds the block device at `path`; empty for a file.
DriveLabel find_drive_label(const std::filesystem::path& path);

/// Returns a text that distinguishes the partitions and logical units behind one serial number, and
/// is equal on all their paths. Returns nothing for a mapped device, such as a logical volume.
std::optional<std::string> find_drive_part(const std::string& device_name,
                                           const std::filesystem::path& sysfs_root = "/sys");

}  // namespace evac
