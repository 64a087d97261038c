#include "controller/recovery/disk_table.h"

#include "map/command_lineage.h"

namespace evac {
namespace {

bool is_removed(const DiskRecord& record) { return record.presence == DiskPresence::removed; }

}  // namespace

DiskTable::DiskTable(const MapState& state, std::span<const DiskRecord> present_disks) {
  for (const auto& [id, record] : state.get_disks())
    disks_.push_back({.record = record, .was_unreconciled = record.is_unreconciled});
  for (const DiskRecord& record : present_disks) {
    get_disk(record.id).is_present = get_disk(record.id).is_witness = true;
  }
  mark_unused_log_devices();
}

void DiskTable::mark_unused_log_devices() {
  std::set<std::string_view> servers;
  for (const Disk& disk : disks_) {
    if (!disk.record.is_log_device && disk.is_missing()) servers.insert(disk.record.server);
  }
  for (Disk& disk : disks_) {
    if (disk.record.is_log_device) disk.is_empty = !servers.contains(disk.record.server);
  }
}

DiskTable::Disk& DiskTable::get_disk(DiskId id) {
  while (disks_.size() < std::to_underlying(id)) {
    const DiskId next_id{static_cast<uint32_t>(disks_.size() + 1)};
    disks_.push_back({{.id = next_id,
                       .server = fmt::format("server-of-{}", next_id),
                       .presence = DiskPresence::offline}});
  }
  return disks_.at(std::to_underlying(id) - 1);
}

DiskId DiskTable::add_disk(Disk disk) {
  if (disk.record.id == DiskId::none) {
    disk.record.id = DiskId{static_cast<uint32_t>(disks_.size() + 1)};
  }
  Disk& stored = get_disk(disk.record.id);
  stored = std::move(disk);
  return stored.record.id;
}

DiskId DiskTable::get_filler(size_t index) {
  if (fillers_.empty()) {
    for (const Disk& disk : disks_) {
      if (is_removed(disk.record)) fillers_.push_back(disk.record.id);
    }
  }
  while (fillers_.size() <= index) {
    fillers_.push_back(add_disk({{.presence = DiskPresence::removed}}));
  }
  return fillers_[index];
}

std::vector<const DiskRecord*> DiskTable::list_awaited_disks() const {
  std::vector<const DiskRecord*> records;
  for (const Disk& disk : disks_) {
    if (disk.is_missing() && !disk.record.is_lost()) records.push_back(&disk.record);
  }
  return records;
}

size_t DiskTable::count_missing_servers() const {
  std::set<std::string_view> servers;
  for (const Disk& disk : disks_) {
    if (disk.is_missing()) servers.insert(disk.record.server);
  }
  return servers.size();
}

size_t DiskTable::count_absent_servers() const {
  std::set<std::string_view> servers;
  for (const Disk& disk : disks_) {
    if (!disk.is_present && !disk.record.is_log_device &&
        (!is_removed(disk.record) || disk.record.is_unreconciled)) {
      servers.insert(disk.record.server);
    }
  }
  return servers.size();
}

void DiskTable::mark_missing_disks() {
  for (Disk& disk : disks_) {
    disk.record.is_unreconciled |= disk.is_missing() && !disk.record.is_log_device;
  }
}

void DiskEvidence::add_copy(DiskCopy copy, Revision revision) {
  KnownDisk& known =
      copy.record.uuid != Uuid() ? disks_[copy.record.uuid] : unidentified_disks_[copy.record.id];
  // A removal is final, even if a rolled-back map has a higher revision.
  if (known.copy_count++ == 0 || std::pair(is_removed(copy.record), revision) >
                                     std::pair(is_removed(known.copy.record), known.revision)) {
    std::swap(known.copy, copy);
    known.revision = revision;
  }
  merge_missed_commands(known.copy.record, copy.record);
}

const DiskRecord* DiskEvidence::find_record(Uuid disk) const {
  const auto known = disks_.find(disk);
  return known != disks_.end() && known->second.copy_count > 0 ? &known->second.copy.record
                                                               : nullptr;
}

void DiskEvidence::add_present_disk(const DiskRecord& registration, DiskId recorded_id) {
  DiskRecord& record = disks_[registration.uuid].registration.emplace(registration);
  record.id = recorded_id;
}

bool DiskEvidence::is_retired(Uuid disk) const {
  const DiskCopy& copy = disks_.at(disk).copy;
  return is_removed(copy.record) || (copy.record.is_lost() && copy.is_empty);
}

DiskTable DiskEvidence::build_table(DiskId last_member, std::vector<std::string>& notes) const {
  std::multimap<size_t, DiskTable::Disk, std::greater<>> disks_by_copy_count;
  const auto make_disk = [](const KnownDisk& known) {
    DiskTable::Disk disk{known.copy_count > 0 ? known.copy.record : *known.registration,
                         known.copy.is_empty};
    DiskRecord& record = disk.record;
    record.shard_instance = {};
    disk.is_present = known.registration && !is_removed(record);
    disk.is_witness = disk.is_present && !record.is_lost();
    disk.was_online = record.presence == DiskPresence::online;
    disk.was_unreconciled = record.is_unreconciled;
    if (disk.is_present) {
      record.presence = DiskPresence::online;
      record.address = known.registration->address;
      record.is_unreconciled = false;
    } else if (!record.is_lost()) {
      record.presence = DiskPresence::offline;
    }
    return disk;
  };
  for (const auto& [uuid, known] : disks_) {
    disks_by_copy_count.emplace(known.copy_count, make_disk(known));
  }

  DiskTable table;
  if (last_member != DiskId::none) table.get_disk(last_member);
  for (const auto& [id, known] : unidentified_disks_) table.add_disk(make_disk(known));
  // A rolled-back map can have given an id to a second disk.
  std::vector<DiskTable::Disk> unnumbered_disks;
  for (const auto& [copy_count, disk] : disks_by_copy_count) {
    if (disk.record.id == DiskId::none || table.get_disk(disk.record.id).record.uuid != Uuid()) {
      unnumbered_disks.push_back(disk);
    } else {
      table.add_disk(disk);
    }
  }
  for (DiskTable::Disk& disk : unnumbered_disks) {
    const DiskId former_id = std::exchange(disk.record.id, DiskId::none);
    disk.record.former_id = former_id;
    const DiskId id = table.add_disk(disk);
    notes.push_back(fmt::format("the disk at server={} path={} is now {}, because {}",
                                disk.record.server, disk.record.path, id,
                                former_id == DiskId::none
                                    ? "nothing records its id"
                                    : fmt::format("another disk is {}", former_id)));
  }
  table.mark_unused_log_devices();
  return table;
}

}  // namespace evac
