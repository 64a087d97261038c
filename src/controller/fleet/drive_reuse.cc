#include "controller/fleet/drive_reuse.h"

#include <map>

namespace evac {

void mark_reused_drives(std::vector<DiskSummary>& disks) {
  // The keys are a model and a serial number, a server and a slot, and a server and a path.
  using RecordIndex = std::map<std::pair<std::string, std::string>, const DiskRecord*>;
  RecordIndex by_serial;
  RecordIndex by_slot;
  RecordIndex by_path;
  for (const DiskSummary& disk : disks) {
    const DiskRecord& record = disk.record;
    if (record.is_lost()) continue;
    if (!record.serial.empty()) by_serial[{record.model, record.serial}] = &record;
    if (!record.slot.empty() && record.is_online()) by_slot[{record.server, record.slot}] = &record;
    if (!record.path.empty()) by_path[{record.server, record.path}] = &record;
  }
  for (DiskSummary& disk : disks) {
    DiskRecord& record = disk.record;
    if (record.is_online()) continue;
    const DiskRecord* successor = by_slot[{record.server, record.slot}];
    // Device names change at a reboot, so the path counts only if nothing else identifies a drive.
    if (record.serial.empty() && record.slot.empty()) {
      successor = by_path[{record.server, record.path}];
    } else if (successor != nullptr) {
      record.slot.clear();
    } else {
      successor = by_serial[{record.model, record.serial}];
    }
    if (successor != nullptr && record.is_lost()) disk.successor = successor->id;
  }
}

}  // namespace evac
