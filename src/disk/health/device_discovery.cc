#include "disk/health/device_discovery.h"

#include <blkid/blkid.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/file_descriptor.h"
#include "base/ids.h"
#include "config/units.h"
#include "disk/health/command_runner.h"
#include "disk/health/drive_label.h"

namespace evac {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Devices = std::vector<DiscoveredDevice>;

constexpr Duration kListingTimeout = 30s;
constexpr size_t kMaximumListingSize = 16 * kMiB;
/// The engine formats a device only if this much is zero at both of its ends.
constexpr size_t kBlankSize = kMiB;

std::string get_text(const json& device, const char* field) {
  const json value = device.value(field, json());
  return value.is_string() ? boost::trim_copy(value.get<std::string>()) : "";
}

/// Before util-linux 2.33, lsblk printed every value as a string.
bool get_flag(const json& device, const char* field) {
  const json& value = device.at(field);
  return value == true || value == "1";
}

/// Such a device is probably in use elsewhere, or is an attached volume.
std::string find_exclusion(const json& device) {
  const std::string transport = get_text(device, "tran");
  if (get_flag(device, "rm") || transport == "usb") return "removable";
  if (transport == "iscsi" || transport == "fc" || transport == "fcoe") return "remote";
  const std::string subsystems = get_text(device, "subsystems");
  return subsystems == "block" || subsystems == "block:rbd" ? "virtual" : "";
}

std::string find_refusal(const json& device) {
  if (const std::string path = get_text(device, "mountpoint"); !path.empty()) {
    return "mounted at " + path;
  }
  if (device.contains("children")) {
    const json& child = device.at("children").at(0);
    return get_text(child, "type") == "part" ? "partitioned" : "held by " + get_text(child, "path");
  }
  for (const char* field : {"fstype", "pttype"}) {
    const std::string type = get_text(device, field);
    if (!type.empty()) return fmt::format("has a signature of type={}", type);
  }
  if (get_text(device, "zoned") == "host-managed") return "has host-managed zones";
  return get_flag(device, "ro") ? "read-only" : "";
}

DiscoveredDevice describe_device(const json& device) {
  const json& size = device.at("size");
  return {get_text(device, "path"),
          size.is_string() ? parse_size(size.get<std::string>()).value_or(0) : size.get<uint64_t>(),
          get_text(device, "model"),
          {get_text(device, "serial")},
          find_refusal(device)};
}

std::string find_signature(int descriptor) {
  const std::unique_ptr<blkid_struct_probe, void (*)(blkid_probe)> probe(blkid_new_probe(),
                                                                         blkid_free_probe);
  if (!probe || blkid_probe_set_device(probe.get(), descriptor, 0, 0) != 0) {
    return "cannot be probed for signatures";
  }
  blkid_probe_enable_partitions(probe.get(), 1);
  blkid_probe_set_superblocks_flags(probe.get(), BLKID_SUBLKS_TYPE | BLKID_SUBLKS_BADCSUM);
  // 1 means that nothing was found.
  if (blkid_do_fullprobe(probe.get()) == 1) return "";
  for (const char* name : {"TYPE", "PTTYPE"}) {
    if (const char* type = nullptr;
        blkid_probe_lookup_value(probe.get(), name, &type, nullptr) == 0) {
      return fmt::format("has a signature of type={}", type);
    }
  }
  return "cannot be probed for signatures";
}

/// Returns the refusal that follows from the device itself. lsblk knows only the mounts of this
/// namespace, and the signatures that udev has seen.
std::string probe_device(const DiscoveredDevice& device) {
  if (device.size_bytes < kMinimumDiskSize) return "smaller than " + format_size(kMinimumDiskSize);
  const FileDescriptor file(::open(device.path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (!file.is_valid() && errno != EBUSY) {
    return make_system_error(ErrorCode::io_error, "cannot be opened", errno).error().message;
  }
  if (!file.is_valid() || ::flock(file.get(), LOCK_SH | LOCK_NB) != 0) return "in use";
  // The page cache can be older than what a process has written with direct I/O.
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (std::string signature = find_signature(file.get()); !signature.empty()) return signature;
  std::string bytes(kBlankSize, '\0');
  for (const uint64_t offset : {uint64_t{0}, device.size_bytes - kBlankSize}) {
    if (::pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) !=
        std::ssize(bytes)) {
      return "unreadable";
    }
    if (bytes.find_first_not_of('\0') != std::string::npos)
      return "has data in its first or last MiB";
  }
  return "";
}

/// Maps each device node to a link that names its drive or, failing that, its port.
std::map<fs::path, fs::path> list_stable_paths() {
  std::map<fs::path, fs::path> stable_paths;
  for (const char* directory : {"/dev/disk/by-id", "/dev/disk/by-path"}) {
    std::error_code absence;
    const std::set<fs::path> links(fs::directory_iterator(directory, absence), {});
    for (const fs::path& link : links) stable_paths.emplace(fs::canonical(link, absence), link);
  }
  return stable_paths;
}

Result<Devices> list_block_devices(const std::vector<std::string>& paths) {
  std::vector<std::string> arguments = {
      "lsblk",
      "--json",
      "--bytes",
      "--output",
      "NAME,PATH,TYPE,SIZE,MODEL,SERIAL,RO,RM,TRAN,SUBSYSTEMS,MOUNTPOINT,FSTYPE,PTTYPE,ZONED",
      "--"};
  arguments.insert(arguments.end(), paths.begin(), paths.end());
  const std::string output =
      EVAC_TRY(CommandRunner().capture_output(arguments, kListingTimeout, kMaximumListingSize, {}));
  return parse_block_devices(output, !paths.empty());
}

Result<DiscoveredDevice> describe_path(const std::string& path) {
  std::error_code error;
  if (fs::is_regular_file(path, error)) return DiscoveredDevice{path, fs::file_size(path, error)};
  if (!fs::is_block_file(path, error)) {
    return make_error(ErrorCode::not_found, "path={} is neither a block device nor a file", path);
  }
  const Devices devices = EVAC_TRY(list_block_devices({path}));
  if (!devices.empty()) return devices.front();
  return make_error(ErrorCode::not_found, "lsblk does not list path={}", path);
}

/// The result is equal for two device nodes of the same sectors.
std::string make_medium_key(const DiscoveredDevice& device, const fs::path& node, bool is_named) {
  const std::optional<std::string> part = is_named ? find_drive_part(node.filename()) : "";
  if (device.label.serial.empty() || !part) return node;
  return fmt::format("{}/{}/{}", device.model, device.label.serial, *part);
}

}  // namespace

Result<Devices> parse_block_devices(std::string_view output, bool is_named) try {
  Devices devices;
  const json document = json::parse(output);
  for (const json& drive : document.at("blockdevices")) {
    if (!is_named && get_text(drive, "type") != "disk") continue;
    DiscoveredDevice device = describe_device(drive);
    const json child = drive.contains("children") ? drive.at("children").at(0) : json::object();
    if (!is_named && get_text(child, "type") == "mpath") {
      device.path = get_text(child, "path");
      device.refusal = find_refusal(child);
    }
    if (const std::string exclusion = is_named ? "" : find_exclusion(drive); !exclusion.empty()) {
      if (exclusion == "virtual") continue;
      if (device.is_blank()) device.refusal = exclusion + "; name it with --device to use it";
    }
    if (std::ranges::count(devices, device.path, &DiscoveredDevice::path) == 0) {
      devices.push_back(std::move(device));
    }
  }
  return devices;
} catch (const json::exception& error) {
  return make_error(ErrorCode::io_error, "unexpected output of lsblk: {:.300}", error.what());
}

Result<Devices> discover_devices(const std::vector<std::string>& paths) {
  Devices devices = paths.empty() ? EVAC_TRY(list_block_devices({})) : Devices();
  for (const std::string& path : paths) devices.push_back(EVAC_TRY(describe_path(path)));
  const std::map<fs::path, fs::path> stable_paths = list_stable_paths();
  // A drive with two ports has two device nodes, and a user can name one node twice.
  std::map<std::string, std::string> first_paths;
  for (DiscoveredDevice& device : devices) {
    const DriveLabel label = find_drive_label(device.path);
    device.label = {label.serial.empty() ? device.label.serial : label.serial, label.slot};
    std::error_code ignored_error;
    const fs::path node = fs::canonical(device.path, ignored_error);
    if (stable_paths.contains(node)) device.path = stable_paths.at(node);
    const auto [first, is_first] =
        first_paths.emplace(make_medium_key(device, node, !paths.empty()), device.path);
    if (device.is_blank() && !is_first) device.refusal = "the same drive as " + first->second;
    if (device.is_blank()) device.refusal = probe_device(device);
  }
  return devices;
}

}  // namespace evac
