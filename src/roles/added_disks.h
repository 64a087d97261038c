#pragma once

#include <filesystem>
#include <set>

#include "server/storage_shard.h"

/// A server's own list of the disks that `evac setup` and `evac disk add` gave it. The map records
/// them too, but a map restored from an older backup does not.
namespace evac {

/// Thread-safe for distinct disks.
Result<void> record_added_disk(const std::filesystem::path& data_directory, Uuid disk,
                               const std::string& path, bool is_log_device = false);

/// Records `disks` for a server without any, which formats them when it starts.
Result<void> record_first_disks(const std::filesystem::path& data_directory,
                                const std::vector<DiskSpecification>& disks);

Result<std::set<std::string>> list_added_disks(const std::filesystem::path& data_directory);

/// Appends the recorded disks that still exist and that `disks` does not name.
Result<void> append_added_disks(const std::filesystem::path& data_directory,
                                std::vector<DiskSpecification>& disks);

bool contains_disk_path(const std::vector<DiskSpecification>& disks, const std::string& path);

}  // namespace evac
