#include "disk/health/backing_device.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <vector>

namespace evac {
namespace {

namespace fs = std::filesystem;

std::string read_attribute(const fs::path& path) {
  std::string value;
  std::ifstream(path) >> value;
  return value;
}

/// The members of a dm-multipath device are paths to one drive.
bool is_multipath(const fs::path& directory) {
  return read_attribute(directory / "dm/uuid").starts_with("mpath-");
}

fs::path choose_path(const std::vector<fs::path>& members) {
  return std::ranges::max(members, {}, [](const fs::path& member) {
    return read_attribute(member / "device/state") == "running";
  });
}

/// `link` points to the sysfs directory of a block device. Throws fs::filesystem_error.
Result<std::string> find_whole_disk(const fs::path& link) {
  fs::path directory = fs::canonical(link);
  if (fs::exists(directory / "partition")) directory = directory.parent_path();
  std::vector<fs::path> members;
  if (fs::exists(directory / "slaves")) {
    members.assign(fs::directory_iterator(directory / "slaves"), {});
  }
  if (members.empty()) return (fs::path("/dev") / directory.filename()).string();
  if (members.size() == 1 || is_multipath(directory)) return find_whole_disk(choose_path(members));
  return make_error(ErrorCode::not_found, "device={} spans member_count={} devices",
                    directory.filename().string(), members.size());
}

}  // namespace

Result<std::string> find_backing_device(const fs::path& path, const fs::path& sysfs_root) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    return make_system_error(ErrorCode::not_found, "stat " + path.string(), errno);
  }
  const dev_t device = S_ISBLK(status.st_mode) ? status.st_rdev : status.st_dev;
  try {
    if (S_ISCHR(status.st_mode)) return fs::absolute(path).string();
    return find_whole_disk(sysfs_root /
                           fmt::format("dev/block/{}:{}", major(device), minor(device)));
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::not_found, "path={} has no backing block device: {}",
                      path.string(), error.what());
  }
}

}  // namespace evac
