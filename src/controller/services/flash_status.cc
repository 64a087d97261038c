#include "controller/services/flash_status.h"

#include <set>

#include "controller/name_list.h"

namespace evac {
namespace {

constexpr uint64_t kWornEndurancePercent = 90;

}  // namespace

FlashCondition get_flash_condition(const Fleet& fleet, const FleetDisk& device) {
  if (device.record.is_lost()) return FlashCondition::failed;
  if (!fleet.is_available(device)) return FlashCondition::offline;
  if (fleet.is_stalled(device)) return FlashCondition::stalled;
  if (device.record.is_flagged()) return FlashCondition::flagged;
  if (device.record.is_slow) return FlashCondition::stalled;
  if (device.report.log.is_ring_active) return FlashCondition::active;
  // Until the first report of a registration, the ring has no size.
  const bool is_starting = device.report.log.is_ring_starting || device.report.log.ring_bytes == 0;
  return is_starting ? FlashCondition::starting : FlashCondition::stalled;
}

Result<void> check_flash_removal(const Fleet& fleet, const FleetDisk& device) {
  if (device.record.is_lost() || device.report.has_failed ||
      (fleet.is_available(device) && device.report.log.is_ring_released)) {
    return {};
  }
  return make_error(
      ErrorCode::conflict,
      "cannot remove {0}: it is a flash device, and can hold writes that the disks of "
      "server={1} have not stored; use `evac flash remove {0}`",
      device.record.id, device.record.server);
}

void check_flash_devices(const Fleet& fleet, std::vector<HealthCheck>& checks) {
  std::vector<const FleetDisk*> devices;
  std::set<uint32_t> running_servers;
  std::set<uint32_t> encrypted_servers;
  std::set<uint32_t> data_servers;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (disk.record.presence == DiskPresence::removed) continue;
    if (disk.record.is_log_device) {
      devices.push_back(&disk);
    } else {
      data_servers.insert(disk.server_number);
    }
  }
  if (devices.empty()) return;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!disk.record.has_capacity() || !fleet.is_available(disk)) continue;
    running_servers.insert(disk.server_number);
    if (disk.record.is_encrypted()) encrypted_servers.insert(disk.server_number);
  }
  const auto add_check = [&](const char* code, std::string_view description, const char* action,
                             auto predicate) {
    std::vector<std::string> names;
    for (const FleetDisk* device : devices) {
      if (!predicate(*device, get_flash_condition(fleet, *device))) continue;
      names.push_back(fmt::format("{} on {}", device->record.id, device->record.server));
    }
    if (names.empty()) return;
    checks.push_back(
        {code, CheckSeverity::info,
         fmt::format("{} flash devices {}: {}", names.size(), description, summarize_names(names)),
         action});
  };
  constexpr const char* kReplacement =
      "Run `evac flash add` for a new device, and `evac flash remove ID` for this one.";
  add_check("flash_failed", "have failed or are missing, so writes are slower",
            "Return a missing device to its server, because after a crash it holds acknowledged "
            "writes. If it is destroyed, run `evac flash add` for a new device, and `evac flash "
            "remove ID` for this one.",
            [](const FleetDisk&, auto condition) { return condition == FlashCondition::failed; });
  add_check("flash_stalled", "are slow or do not answer, so writes are slower",
            "If that persists, run `evac flash remove ID`, and add a new device.",
            [&](const FleetDisk& device, auto condition) {
              return condition == FlashCondition::stalled ||
                     (condition == FlashCondition::offline && !device.record.is_online() &&
                      running_servers.contains(device.server_number));
            });
  add_check("flash_flagged", "are flagged and take no writes, so writes are slower", kReplacement,
            [](const FleetDisk&, auto condition) { return condition == FlashCondition::flagged; });
  add_check("flash_unused", "are in servers without data disks",
            "If the server has left the cluster, run `evac flash remove --force ID`.",
            [&](const FleetDisk& device, auto /*condition*/) {
              return !data_servers.contains(device.server_number);
            });
  add_check("flash_worn",
            fmt::format("have used at least {}% of their endurance", kWornEndurancePercent),
            kReplacement, [](const FleetDisk& device, auto condition) {
              return condition != FlashCondition::failed && device.report.health &&
                     device.report.health->used_endurance_percent >= kWornEndurancePercent;
            });
  add_check("flash_plaintext", "are not encrypted, so encrypted disks do not use them",
            "Run `evac flash remove ID`, which erases the device, and add it again.",
            [&](const FleetDisk& device, auto condition) {
              return condition != FlashCondition::failed && !device.record.is_encrypted() &&
                     encrypted_servers.contains(device.server_number);
            });
}

}  // namespace evac
