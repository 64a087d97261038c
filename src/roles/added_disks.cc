#include "roles/added_disks.h"

#include <algorithm>
#include <climits>
#include <map>

#include "config/atomic_directory.h"
#include "config/text_file.h"

namespace evac {
namespace {

/// Holds one file for each disk, which contains its path.
constexpr std::string_view kDirectoryName = "added-disks";
/// Starts the name of a flash device's file.
constexpr std::string_view kFlashPrefix = "flash-";

std::string make_disk_file_name(std::string_view name, bool is_log_device) {
  return fmt::format("{}{}", is_log_device ? kFlashPrefix : "", name);
}

/// Returns, by path, whether the disk is a flash device.
Result<std::map<std::string, bool>> read_added_disks(const std::filesystem::path& data_directory) {
  std::map<std::string, bool> disks;
  std::error_code absence;
  for (const auto& file :
       std::filesystem::directory_iterator(data_directory / kDirectoryName, absence)) {
    disks[EVAC_TRY(read_text_file(file.path(), PATH_MAX))] |=
        file.path().filename().string().starts_with(kFlashPrefix);
  }
  return disks;
}

}  // namespace

bool contains_disk_path(const std::vector<DiskSpecification>& disks, const std::string& path) {
  return std::ranges::find(disks, path, &DiskSpecification::path) != disks.end();
}

Result<void> record_added_disk(const std::filesystem::path& data_directory, Uuid disk,
                               const std::string& path, bool is_log_device) {
  const std::filesystem::path file =
      data_directory / kDirectoryName / make_disk_file_name(fmt::format("{}", disk), is_log_device);
  if (read_text_file(file, path.size()) == path) return {};
  Result<void> result = create_private_directory(file.parent_path());
  if (result) result = write_text_file(file, path);
  // A fault of the data directory is none of the drive, so the opening is repeated.
  if (!result) result.error().code = ErrorCode::unavailable;
  return result;
}

Result<void> record_first_disks(const std::filesystem::path& data_directory,
                                const std::vector<DiskSpecification>& disks) {
  EVAC_TRY(create_private_directory(data_directory));
  return create_directory_atomically(
      data_directory / kDirectoryName, [&](const std::filesystem::path& output) -> Result<void> {
        for (size_t index = 0; index < disks.size(); ++index) {
          const std::string name =
              make_disk_file_name(fmt::format("first-{}", index), disks[index].is_log_device);
          EVAC_TRY(write_text_file(output / name, disks[index].path));
        }
        return {};
      });
}

Result<std::set<std::string>> list_added_disks(const std::filesystem::path& data_directory) {
  std::set<std::string> paths;
  for (const auto& [path, is_log_device] : EVAC_TRY(read_added_disks(data_directory)))
    paths.insert(path);
  return paths;
}

Result<void> append_added_disks(const std::filesystem::path& data_directory,
                                std::vector<DiskSpecification>& disks) {
  std::error_code absence;
  for (const auto& [path, is_log_device] : EVAC_TRY(read_added_disks(data_directory))) {
    if (!contains_disk_path(disks, path) && std::filesystem::exists(path, absence)) {
      disks.push_back({.path = path, .is_log_device = is_log_device});
    }
  }
  return {};
}

}  // namespace evac
