#include "disk/health/drive_label.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "config/text_file.h"
#include "disk/health/backing_device.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaximumAttributeSize = 4096;
constexpr size_t kMaximumLabelLength = 128;
/// Precedes the serial number in the SCSI page of vital product data 0x80.
constexpr size_t kPageHeaderSize = 4;
constexpr std::string_view kEnclosureLinkPrefix = "enclosure_device:";

/// A drive's firmware chooses these bytes.
std::string sanitize_label(std::string text) {
  std::erase_if(text, [](char letter) { return letter < ' ' || letter > '~'; });
  return boost::trim_copy(text).substr(0, kMaximumLabelLength);
}

std::string read_label_attribute(const fs::path& path, size_t offset = 0) {
  return sanitize_label(read_text_file(path, kMaximumAttributeSize).value_or("").erase(0, offset));
}

std::vector<fs::path> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

std::string find_slot(const fs::path& device_directory, const fs::path& sysfs_root) {
  for (const fs::path& link : list_directory(device_directory)) {
    const std::string name = link.filename();
    if (!name.starts_with(kEnclosureLinkPrefix)) continue;
    const std::string enclosure = read_label_attribute(link / "../id");
    return sanitize_label(enclosure + (enclosure.empty() ? "" : "/") +
                          name.substr(kEnclosureLinkPrefix.size()));
  }
  // The address of a slot lacks the function number of the NVMe controller's address.
  const std::string address = read_label_attribute(device_directory / "address");
  if (address.empty()) return "";
  for (const fs::path& slot : list_directory(sysfs_root / "bus/pci/slots")) {
    if (address.starts_with(read_label_attribute(slot / "address") + ".")) {
      return sanitize_label("pci/" + slot.filename().string());
    }
  }
  return "";
}

}  // namespace

DriveLabel read_drive_label(const std::string& device_name, const fs::path& sysfs_root) {
  const fs::path directory = sysfs_root / "block" / device_name;
  // SCSI and SATA, NVMe, and virtio.
  std::string serial = read_label_attribute(directory / "device/vpd_pg80", kPageHeaderSize);
  if (serial.empty()) serial = read_label_attribute(directory / "device/serial");
  if (serial.empty()) serial = read_label_attribute(directory / "serial");
  return {serial, find_slot(directory / "device", sysfs_root)};
}

std::optional<std::string> find_drive_part(const std::string& device_name,
                                           const fs::path& sysfs_root) {
  const fs::path directory = sysfs_root / "class/block" / device_name;
  if (!list_directory(directory / "slaves").empty()) return std::nullopt;
  const std::string partition = read_label_attribute(directory / "partition");
  const fs::path drive = partition.empty() ? directory : directory / "..";
  // NVMe namespaces, and the logical units of a SCSI array, can share a serial number.
  return read_label_attribute(drive / "nsid") + read_label_attribute(drive / "device/wwid") + "/" +
         partition;
}

DriveLabel find_drive_label(const fs::path& path) {
  std::error_code ignored_error;
  if (!fs::is_block_file(path, ignored_error)) return {};
  const Result<std::string> drive = find_backing_device(path);
  return drive ? read_drive_label(fs::path(*drive).filename()) : DriveLabel();
}

}  // namespace evac
