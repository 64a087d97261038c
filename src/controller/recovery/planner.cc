#include "controller/recovery/planner.h"

#include "map/fence_lineage.h"
#include "map/ownership.h"
#include "map/purge_record.h"
#include "map/volume_layout.h"
#include "map/volume_lineage.h"
#include "protocol/trash_messages.h"

namespace evac {
namespace {

/// Returns the number of extents up to the last one with data.
uint32_t count_data_extents(const VolumeEvidence& found) {
  uint32_t extent_count = 0;
  for (const auto& [index, extent] : found.extents) {
    if (extent->has_data()) extent_count = std::max(extent_count, index + 1);
  }
  return extent_count;
}

/// Returns the extents whose holders store neither an entry nor the volume's record. Those copies
/// are from a salvage, which can have been accepted while the map lacked the volume. A full record
/// space evicts only entries.
std::set<uint32_t> list_salvaged_extents(const VolumeEvidence& found) {
  std::set<uint32_t> indices;
  for (const auto& [index, extent] : found.extents) {
    if (extent->has_entry()) continue;
    bool has_record = false;
    extent->visit_data_holders([&](uint32_t source_index, const ExtentEntry* /*entry*/) {
      has_record |= found.sealed_ends.contains(source_index);
    });
    if (!has_record) indices.insert(index);
  }
  return indices;
}

/// Includes the copies that have lost by rank, which therefore never count as missed changes.
Revision find_highest_revision(const VolumeEvidence& found) {
  Revision highest = CopyRanking::get_revision(found.latest_copy.revision);
  for (const auto& [rank, record] : found.earlier_records) {
    highest = std::max(highest, CopyRanking::get_revision(rank));
  }
  return highest;
}

/// A rebuild starts all epochs and generations at its base, and an owner takes a higher generation.
Epoch find_first_unwritten_epoch(const VolumeEvidence& found, Revision recorded_base) {
  const uint64_t base = std::to_underlying(recorded_base);
  // A snapshot counts as a write, because the writes that a merge takes in would change it.
  const auto is_later = [&](const Boundary& boundary) { return boundary.limit >= Layer{base}; };
  const bool is_unwritten = found.record && !found.record->is_shared &&
                            found.record->generation == Generation{base} &&
                            std::ranges::none_of(found.record->layers.boundaries, is_later);
  return Epoch{is_unwritten ? base : UINT64_MAX};
}

/// Only the operator knows whether such a volume was purged.
constexpr Duration kAmbiguousPurgeRetention = std::chrono::days(36500);

/// False if the purge key of `volume` has one number, with the creation id of another volume.
bool may_be_purged(const MapEvidence& evidence, const VolumeRecord& volume) {
  if (volume.creation_id == Uuid() || evidence.purges.contains(volume.creation_id)) return true;
  const PurgeRecord record =
      PurgeRecord::parse_value(&evidence.common_records.at(make_purge_key(volume.id)).value);
  return record.purged_numbers.front().first != record.purged_numbers.back().last;
}

/// Returns the limit of the latest snapshot that precedes the extent's unconfirmed entry, if it has
/// one. The epoch of that entry is the revision base of its rebuild, and no write has followed.
std::optional<Layer> find_snapshot_limit(const VolumeEvidence& volume,
                                         const ExtentEntry* unconfirmed_entry) {
  std::optional<Layer> limit;
  if (!volume.record) return limit;
  for (const SnapshotRecord& snapshot : volume.record->snapshots.records) {
    if (unconfirmed_entry == nullptr ||
        std::to_underlying(snapshot.limit) < std::to_underlying(unconfirmed_entry->epoch)) {
      limit = snapshot.limit;
    }
  }
  return limit;
}

}  // namespace

bool Planner::merge_missed_changes(VolumeRecord& volume, const VolumeEvidence& found) {
  std::map<Revision, VolumeRecord> copies = found.earlier_records;
  if (found.record) copies[found.latest_copy.revision] = *found.record;
  if (const Revision purge = find_purge(volume); purge != Revision::none) {
    VolumeRecord& trashed = copies.try_emplace(purge, volume).first->second;
    trashed.state = VolumeState::trashed;
    trashed.trash_time_left = kTrashRetention;
    trashed.name_revision = CopyRanking::get_revision(purge);
  }
  const bool held_name = volume.holds_name();
  const uint32_t digest = compute_access_digest(volume);
  // At most one copy is merged for each rebuild that has missed some.
  Revision merged_revision{UINT64_MAX};
  for (const auto& [rank, copy] : std::views::reverse(copies)) {
    const Revision revision = CopyRanking::get_revision(rank);
    if (revision >= merged_revision || !has_missed_change(volume, copy, revision)) continue;
    merge_missed_change(volume, copy, revision);
    merged_revision = revision;
  }
  merge_missed_fences(volume, copies);
  // A present disk then has each write that the members lack, which this plan takes in.
  if (context_.has_copy_of_unconfirmed_writes) {
    for (Boundary& boundary : volume.layers.boundaries) boundary.is_unproven = false;
  }
  if (held_name && !volume.holds_name()) {
    notes_.push_back(fmt::format(
        "volume '{}' is now in the trash, because a disk records its deletion", volume.name));
  }
  return compute_access_digest(volume) != digest;
}

Planner::Planner(const MapEvidence& evidence, MapPlan& plan, std::vector<std::string> notes)
    : evidence_(evidence), plan_(plan), notes_(std::move(notes)) {
  std::map<Uuid, DiskId> ids;
  for (const DiskTable::Disk& disk : plan.table.get_disks()) {
    ids[disk.record.uuid] = disk.record.id;
    if (disk.record.former_id != DiskId::none) context_.reused_ids.insert(disk.record.former_id);
  }
  for (const DiskRecord& source : evidence.sources) source_ids_.push_back(ids.at(source.uuid));
  context_.source_ids = source_ids_;
  context_.missing_server_count = plan.table.count_missing_servers();
  if (const auto cluster = evidence.find_common_record<ClusterRecord>(kClusterKey)) {
    recorded_base_ = cluster->revision_base;
  }
  // Disks without records leave the list of disks incomplete.
  context_.has_copy_of_unconfirmed_writes =
      evidence.undescribed_disks.empty() && plan.table.count_absent_servers() < kReplicaCount;
  if (context_.has_copy_of_unconfirmed_writes) {
    context_.last_covered_disk = DiskId{static_cast<uint32_t>(plan.table.get_disks().size())};
  }
}

uint32_t Planner::count_extents(const VolumeRecord& volume) const {
  return static_cast<uint32_t>(
      VolumeLayout(plan_.cluster, volume).count_extents(volume.size_bytes));
}

std::optional<VolumeRecord> Planner::resolve_volume(VolumeId id, const VolumeEvidence& found) {
  // A shared volume orders its writes after any stored version, whichever kind the volume was.
  VolumeRecord volume = found.record.value_or(VolumeRecord{.id = id, .is_shared = true});
  uint32_t intact_extent_count = 0;
  for (const auto& [index, extent] : found.extents) {
    if (index < count_extents(volume) && extent->is_intact(context_)) ++intact_extent_count;
  }
  const bool is_intact = found.record && intact_extent_count == count_extents(volume);
  // A purge that no member has acted on may be from a rolled-back map, or the holders may be
  // outdated. Disks keep its record, so it must not apply to a volume that has changed since.
  const bool has_later_purge = found.record && find_purge(volume) > found.latest_copy.revision;
  const bool is_purged = has_later_purge && !is_intact && !may_have_reused_number(volume, found);
  if (is_purged || volume.state == VolumeState::deleting) return std::nullopt;
  if (has_later_purge && may_be_purged(evidence_, volume)) {
    volume.state = VolumeState::trashed;
    volume.trash_time_left = kAmbiguousPurgeRetention;
    volume.owner.clear();
    notes_.push_back(
        fmt::format("volume '{}' is now in the trash, because a volume with the creation number of "
                    "its id={} was purged; restore it only if that was another volume, or the "
                    "purge was in a rolled-back map",
                    volume.name, volume.id));
  }
  if (volume.state == VolumeState::creating) {
    if (!is_intact && count_data_extents(found) == 0) return std::nullopt;
    volume.state = VolumeState::ready;
  }
  if (!found.record) {
    rename_volume(volume, "nothing records its name or any stripes");
    volume.is_layout_unknown = found.has_described_holder;
  }
  merge_missed_changes(volume, found);
  for (const auto index : list_salvaged_extents(found)) {
    if (index < count_extents(volume)) volume.layers.record_loss(index);
  }
  volume.rebuilds.preceding_claim = get_owner_generation(volume);
  if (!context_.has_missing_disk) {
    volume.rebuilds.origin = {};
    volume.rebuilds.earlier_origins.clear();
  } else {
    if (volume.rebuilds.origin.revision_base != Revision::none)
      volume.rebuilds.earlier_origins.push_back(volume.rebuilds.origin);
    // A purge that this rebuild has overruled is no missed change.
    const Revision purge = CopyRanking::get_revision(find_purge(volume));
    volume.rebuilds.origin = {std::max(find_highest_revision(found), purge),
                              plan_.cluster.revision_base, compute_access_digest(volume)};
  }
  extend_to_data(volume, found);
  // The latest writer may be unknown to the disks, so all of them are fenced.
  apply_ownership_event(volume, RebuildEvent{},
                        Revision{std::to_underlying(plan_.cluster.revision_base) - 1});
  return volume;
}

void Planner::extend_to_data(VolumeRecord& volume, const VolumeEvidence& found) {
  if (const uint32_t data_extent_count = count_data_extents(found);
      data_extent_count > count_extents(volume)) {
    const VolumeLayout layout(plan_.cluster, volume);
    volume.size_bytes = divide_rounding_up(data_extent_count, layout.get_stripe_width()) *
                        layout.get_group_blocks() * kBlockSize;
    notes_.push_back(fmt::format("volume '{}' now ends with its last written extent, at {} bytes",
                                 volume.name, volume.size_bytes));
  }
  if (volume.reserved_bytes > 0) {
    volume.reserved_bytes = std::max(volume.reserved_bytes, volume.size_bytes);
  }
}

void Planner::rename_volume(VolumeRecord& volume, std::string_view cause) {
  volume.name = fmt::format("recovered-{}", volume.id);
  notes_.push_back(
      fmt::format("volume id={} is now named '{}', because {}", volume.id, volume.name, cause));
}

ExtentEntry Planner::resolve_entry(ExtentId extent, bool is_layout_unknown,
                                   const ExtentEntry* previous) {
  static const ExtentEvidence kNoEvidence;
  const ExtentEvidence* found = &kNoEvidence;
  if (const auto volume = evidence_.volumes.find(extent.volume);
      volume != evidence_.volumes.end() && volume->second.extents.contains(extent.index)) {
    found = volume->second.extents.at(extent.index).get();
    context_.first_unwritten_epoch = find_first_unwritten_epoch(volume->second, recorded_base_);
    context_.sealed_ends = &volume->second.sealed_ends;
    context_.may_lack_unlisted_member =
        context_.missing_server_count > 0 && volume->second.has_described_holder;
    context_.snapshot_limit = find_snapshot_limit(volume->second, previous);
  }
  context_.is_layout_unknown = is_layout_unknown;
  ExtentEntry entry = found->resolve_entry(context_, previous);
  // An entry of another history can name disks that the table lacks.
  plan_.table.get_disk(std::ranges::max(entry.get_members()));
  for (const DiskId disk : entry.former_holders) plan_.table.get_disk(disk);
  const bool is_diverged = entry.is_unconfirmed && found->has_diverged_histories(context_);
  if (entry.is_unconfirmed && !is_diverged) ++plan_.unconfirmed_extent_count;
  if (previous == nullptr && is_diverged && diverged_volumes_.insert(extent.volume).second) {
    notes_.push_back(fmt::format(
        "volume id={} has two histories, because it was writable while the map lacked some of its "
        "data; `evac volume accept-loss` merges those that are on working disks",
        extent.volume));
  }
  if (previous == nullptr && entry.is_unconfirmed && found->has_unrelated_copy(context_) &&
      diverged_volumes_.insert(extent.volume).second) {
    notes_.push_back(fmt::format(
        "volume id={} has outdated copies, or two histories from a rolled-back map; start any "
        "missing servers and repeat the command, or see \"Two histories\" in map-recovery.md",
        extent.volume));
  }
  // Clients may remember epochs of the former map, all of which are below the base.
  entry.epoch = Epoch{previous != nullptr ? std::to_underlying(previous->epoch) + 1
                                          : std::to_underlying(plan_.cluster.revision_base)};
  return entry;
}

void Planner::add_records(size_t first_index) {
  const std::deque<DiskTable::Disk>& disks = plan_.table.get_disks();
  for (size_t index = first_index; index < disks.size(); ++index) {
    DiskRecord record = disks[index].record;
    // Any shard answers that it does not serve the disk.
    if (record.address.empty() && !evidence_.sources.empty()) {
      record.address = evidence_.sources.front().address;
      record.rack = evidence_.sources.front().rack;
    }
    plan_.records.push_back(encode_record(make_disk_key(record.id), record));
  }
  for (const std::string& note : notes_) {
    plan_.records.push_back(encode_event(kRecoveryNoteKind, DiskId::none, note));
  }
}

bool Planner::may_have_reused_number(const VolumeRecord& volume,
                                     const VolumeEvidence& found) const {
  if (volume.creation_id == Uuid() || evidence_.purges.contains(volume.creation_id)) return false;
  // Only salvaged disks have the record, and their copies are not in the evidence.
  if (found.sealed_ends.empty() && found.latest_copy.revision != Revision::none) return true;
  return std::ranges::any_of(std::views::values(found.extents), [&](const auto& extent) {
    return extent->has_data() && !extent->was_freed_by_member(context_);
  });
}

Revision Planner::find_purge(const VolumeRecord& volume) const {
  const auto purge = evidence_.purges.find(volume.creation_id);
  if (volume.creation_id != Uuid() && purge != evidence_.purges.end()) return purge->second;
  const auto copy = evidence_.common_records.find(make_purge_key(volume.id));
  return copy != evidence_.common_records.end() &&
                 PurgeRecord::parse_value(&copy->second.value).has_creation_number(volume.id)
             ? copy->second.revision
             : Revision::none;
}

}  // namespace evac
