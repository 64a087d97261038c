#include "controller/map/removal_guard.h"

#include "controller/map/map_cache.h"

namespace evac {
namespace {

constexpr std::string_view kRemovalFenceKey = "removal_fence";

}  // namespace

std::vector<const DiskRecord*> list_removable_targets(const MapState& state,
                                                      const ExtentEntry& stored,
                                                      const ExtentEntry& entry) {
  std::vector<const DiskRecord*> records;
  for (const DiskId disk : entry.get_write_set()) {
    const DiskRecord* record = stored.has_member(disk) ? nullptr : state.find_disk(disk);
    if (record != nullptr && (record->is_flagged() || record->is_lost())) records.push_back(record);
  }
  return records;
}

/// Makes `transaction` and a concurrent removal of the disk exclude each other. A disk with an
/// extent cannot be removed, so a condition on that extent's page suffices. Only the record of an
/// empty disk is rewritten, because constant rewrites would starve the record's other writers.
void guard_against_removal(Transaction& transaction, const MapState& state,
                           const DiskRecord& record) {
  const DiskExtents extents = state.get_disk_extents(record.id);
  if (extents.empty()) {
    DiskRecord refilled = record;
    if (!record.is_lost()) {
      refilled.is_drain_recorded = false;
      refilled.is_refilled = true;
      transaction.changes.push_back(encode_event(
          "refilled", record.id, "draining again: a write or repair had no other target"));
    }
    add_guarded_change(transaction, state, encode_record(make_disk_key(record.id), refilled));
  } else {
    transaction.conditions.push_back(state.make_condition(make_page_key(*extents.begin())));
  }
}

void add_removal_fence_condition(Transaction& transaction, const MapState& state) {
  transaction.conditions.push_back(state.make_condition(kRemovalFenceKey));
}

bool replace_with_removal_fence(Transaction& removal, const MapState& state,
                                std::span<const DiskId> disks) {
  const auto is_fenced = [&](DiskId disk) {
    return state.find_disk(disk)->presence == DiskPresence::removed ||
           state.make_condition(make_disk_key(disk)).revision <
               state.make_condition(kRemovalFenceKey).revision;
  };
  if (std::ranges::all_of(disks, is_fenced)) return false;
  removal = {.changes = {encode_record(kRemovalFenceKey, get_random().draw_uuid())}};
  return true;
}

}  // namespace evac
