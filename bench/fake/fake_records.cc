#include "fake/fake_records.h"

#include <set>

#include "map/map_keys.h"

namespace evac::fake {

void FakeRecords::apply_update(const HeartbeatRequest::Response& update) {
  if (!update.copies) return;
  revision_ = update.revision;
  grouping_ = {update.copies->disk_group_count, update.copies->has_shuffled_groups};
  for (const RecordCopy& copy : update.copies->records) records_[copy.key] = copy;
  if (update.has_snapshot()) entries_.clear();
  for (const auto& [uuid, id] : ids_) {
    auto& entries = entries_[id];
    for (const auto& [extent, entry] : update.extents) {
      if (entry && entry->has_member(id)) {
        entries[extent] = encode_value(*entry);
      } else if (!update.has_snapshot()) {
        entries.erase(extent);
      }
    }
  }
}

DiskInventory FakeRecords::read_inventory(Uuid uuid) const {
  if (!ids_.contains(uuid) || entries_.empty()) return {};
  DiskInventory inventory{ids_.at(uuid), revision_, true};
  std::set<VolumeId> volumes;
  for (const auto& [extent, entry] : entries_.at(inventory.id)) {
    volumes.insert(extent.volume);
    inventory.extents.push_back({extent, *decode_value<ExtentEntry>(entry), true});
  }
  const auto is_stored = [&](const std::string& key) {
    if (key.starts_with(kVolumePrefix)) return volumes.contains(*parse_volume_key(key));
    return !key.starts_with(kDiskPrefix) ||
           grouping_.get_group(*parse_disk_key(key)) == grouping_.get_group(inventory.id);
  };
  for (const auto& [key, copy] : records_) {
    if (is_stored(key)) inventory.records.push_back(copy);
  }
  return inventory;
}

}  // namespace evac::fake
