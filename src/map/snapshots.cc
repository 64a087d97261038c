#include "map/snapshots.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <functional>
#include <map>

#include "map/hold_name.h"
#include "map/map_store.h"
#include "map/names.h"

namespace evac {
namespace {

constexpr size_t kMaximumHoldCount = 16;

SnapshotRecord* find_mutable_snapshot(VolumeRecord& volume, Uuid uuid) {
  const auto found = std::ranges::find(volume.snapshots.records, uuid, &SnapshotRecord::uuid);
  return found != volume.snapshots.records.end() ? &*found : nullptr;
}

bool is_ready_snapshot(const VolumeRecord& volume, const SnapshotRecord& snapshot) {
  return get_snapshot_state(volume, snapshot) == SnapshotState::ready;
}

}  // namespace

Result<void> check_record_size(const VolumeRecord& volume) {
  // A group changes in one transaction. The reserve is for locks, owners, fences and losses.
  static_assert(kMaximumGroupVolumeCount * (kMaximumVolumeRecordSize + 48 * kKiB) <=
                Transaction::kMaximumBytes);
  const size_t size = encode_value(volume).size();
  if (size <= kMaximumVolumeRecordSize) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the record of volume '{}' needs size={}, above the limit of {} bytes; release "
                    "holds or delete snapshots",
                    volume.name, size, kMaximumVolumeRecordSize);
}

SnapshotPath parse_snapshot_path(std::string_view text) {
  const size_t separator = text.find('/');
  if (separator == std::string_view::npos || separator == 0 || separator + 1 == text.size()) {
    return {std::string(text)};
  }
  return {std::string(text.substr(0, separator)), std::string(text.substr(separator + 1))};
}

std::string make_unused_name(const std::string& stem, std::span<const VolumeRecord> volumes) {
  std::string name = stem;
  const auto has_name = [&](const VolumeRecord& volume) {
    return std::ranges::count(volume.snapshots.records, name, &SnapshotRecord::name) > 0;
  };
  for (size_t number = 2; std::ranges::any_of(volumes, has_name); ++number) {
    const std::string suffix = fmt::format("-{}", number);
    name = stem.substr(0, kMaximumSnapshotNameLength - suffix.size()) + suffix;
  }
  return name;
}

std::string make_timed_name(std::string_view prefix, WallTime time) {
  const std::time_t seconds = time.time_since_epoch() / 1s;
  return fmt::format("{}-{:%Y%m%dT%H%M%SZ}", prefix, fmt::gmtime(seconds));
}

SnapshotState get_snapshot_state(const VolumeRecord& volume, const SnapshotRecord& snapshot) {
  const Boundary* boundary = volume.layers.find_boundary(snapshot.limit);
  return boundary != nullptr ? boundary->state : SnapshotState::deleting;
}

const SnapshotRecord* find_snapshot(const VolumeRecord& volume, Uuid uuid) {
  const auto found = std::ranges::find(volume.snapshots.records, uuid, &SnapshotRecord::uuid);
  return found != volume.snapshots.records.end() ? &*found : nullptr;
}

Result<SnapshotRecord> find_ready_snapshot(const VolumeRecord& volume, std::string_view name) {
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    if (snapshot.name == name && is_ready_snapshot(volume, snapshot)) return snapshot;
  }
  return make_error(ErrorCode::not_found, "snapshot '{}/{}' does not exist", volume.name, name);
}

Result<SnapshotRecord> find_ready_snapshot(const VolumeRecord& volume, Uuid uuid) {
  const SnapshotRecord* snapshot = find_snapshot(volume, uuid);
  if (snapshot != nullptr && is_ready_snapshot(volume, *snapshot)) return *snapshot;
  return make_error(ErrorCode::not_found, "the snapshot uuid={} of volume '{}' was deleted", uuid,
                    volume.name);
}

std::vector<SnapshotRecord> list_ready_snapshots(const VolumeRecord& volume) {
  std::vector<SnapshotRecord> snapshots;
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    if (is_ready_snapshot(volume, snapshot)) snapshots.push_back(snapshot);
  }
  return snapshots;
}

std::vector<SnapshotSet> list_snapshot_sets(std::span<const VolumeRecord> volumes) {
  std::vector<SnapshotSet> sets;
  std::map<uint64_t, size_t> indices_by_creation;
  for (SnapshotRecord& snapshot : list_ready_snapshots(volumes.front())) {
    indices_by_creation[snapshot.uuid.high] = sets.size();
    sets.push_back({std::move(snapshot)});
  }
  for (size_t member_index = 1; member_index < volumes.size(); ++member_index) {
    for (SnapshotRecord& snapshot : list_ready_snapshots(volumes[member_index])) {
      const auto found = indices_by_creation.find(snapshot.uuid.high);
      if (found != indices_by_creation.end() && sets[found->second].size() == member_index)
        sets[found->second].push_back(std::move(snapshot));
    }
  }
  std::erase_if(sets, [&](const SnapshotSet& set) { return set.size() != volumes.size(); });
  return sets;
}

bool is_current_snapshot(const VolumeRecord& volume, const SnapshotRecord& snapshot) {
  const std::vector<Layer> limits = list_limits(volume.layers, SnapshotState::ready);
  return !snapshot.is_superseded && !limits.empty() && limits.back() == snapshot.limit;
}

void supersede_later_snapshots(VolumeRecord& volume, Uuid uuid) {
  bool is_later = uuid == Uuid();
  for (SnapshotRecord& snapshot : volume.snapshots.records) {
    if (is_later || snapshot.uuid == uuid) snapshot.is_superseded = std::exchange(is_later, true);
  }
}

std::vector<Layer> list_limits(const VolumeLayers& layers, SnapshotState state) {
  std::vector<Layer> limits;
  for (const Boundary& boundary : layers.boundaries) {
    if (boundary.state == state) limits.push_back(boundary.limit);
  }
  return limits;
}

VolumeRecord omit_snapshot_details(const VolumeRecord& volume) {
  VolumeRecord record = volume;
  record.snapshots.records.clear();
  record.snapshots.policies.clear();
  record.snapshots.deleted_uuids.clear();
  return record;
}

bool is_locked(const SnapshotRecord& snapshot, Duration cluster_time) {
  return snapshot.lock_end_time && snapshot.lock_end_time->cluster_time > cluster_time;
}

bool is_protected(const SnapshotRecord& snapshot, Duration cluster_time) {
  return !snapshot.holds.empty() || is_locked(snapshot, cluster_time);
}

Result<void> check_deletable(const VolumeRecord& volume, const SnapshotRecord& snapshot,
                             Duration cluster_time) {
  if (is_locked(snapshot, cluster_time)) {
    return make_error(
        ErrorCode::conflict, "snapshot '{}/{}' is locked for another {}s", volume.name,
        snapshot.name,
        std::chrono::ceil<std::chrono::seconds>(snapshot.lock_end_time->cluster_time - cluster_time)
            .count());
  }
  if (snapshot.holds.empty()) return {};
  return make_error(ErrorCode::conflict,
                    "snapshot '{}/{}' is held by {}; see `evac snapshot release`", volume.name,
                    snapshot.name, fmt::join(snapshot.holds, ", "));
}

Result<void> check_purgeable(const VolumeRecord& volume, Duration cluster_time) {
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    EVAC_TRY(check_deletable(volume, snapshot, cluster_time));
  }
  return {};
}

Result<void> mark_snapshot_deleting(VolumeRecord& volume, Uuid uuid, Duration cluster_time) {
  const SnapshotRecord* snapshot = find_snapshot(volume, uuid);
  if (snapshot == nullptr) return {};
  // This comes first, because releasing a hold would not make the snapshot deletable.
  if (is_required_snapshot(volume, uuid)) {
    return make_error(ErrorCode::conflict, "snapshot '{}/{}' is {}", volume.name, snapshot->name,
                      volume.mirror.role == MirrorRole::primary
                          ? "the one to which the partial volume is being reverted"
                          : "the last one of its mirror, which a promotion needs");
  }
  EVAC_TRY(check_deletable(volume, *snapshot, cluster_time));
  for (Boundary& boundary : volume.layers.boundaries) {
    if (boundary.limit == snapshot->limit) boundary.state = SnapshotState::deleting;
  }
  return {};
}

void mark_expired_snapshots(VolumeRecord& volume, Duration cluster_time) {
  const std::vector<Layer> limits = list_limits(volume.layers, SnapshotState::ready);
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    if (limits.empty() || snapshot.limit >= limits.back()) break;
    if (snapshot.expiry_time && snapshot.expiry_time->cluster_time <= cluster_time) {
      std::ignore = mark_snapshot_deleting(volume, snapshot.uuid, cluster_time);
    }
  }
}

void remove_snapshots(VolumeRecord& volume, const std::vector<Layer>& limits) {
  const auto is_removed = [&](const auto& element) {
    return std::ranges::count(limits, element.limit) > 0;
  };
  std::vector<Uuid>& deleted_uuids = volume.snapshots.deleted_uuids;
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    if (!is_removed(snapshot)) continue;
    if (deleted_uuids.size() == kMaximumDeletedUuidCount)
      deleted_uuids.erase(deleted_uuids.begin());
    deleted_uuids.push_back(snapshot.uuid);
    ++volume.snapshots.deletion_count;
  }
  std::erase_if(volume.layers.boundaries, is_removed);
  std::erase_if(volume.snapshots.records, is_removed);
  volume.layers.erase_unused_losses();
}

Result<void> lock_snapshot(VolumeRecord& volume, Uuid uuid, RetentionTime end_time) {
  const SnapshotRecord snapshot = EVAC_TRY(find_ready_snapshot(volume, uuid));
  if (snapshot.lock_end_time && snapshot.lock_end_time->cluster_time > end_time.cluster_time) {
    return make_error(ErrorCode::conflict,
                      "the lock of snapshot '{}/{}' lasts {}s longer, and cannot be shortened",
                      volume.name, snapshot.name,
                      std::chrono::ceil<std::chrono::seconds>(snapshot.lock_end_time->cluster_time -
                                                              end_time.cluster_time)
                          .count());
  }
  find_mutable_snapshot(volume, uuid)->lock_end_time = end_time;
  return {};
}

void postpone_expiry(VolumeRecord& volume, Uuid uuid, RetentionTime expiry_time) {
  SnapshotRecord* snapshot = find_mutable_snapshot(volume, uuid);
  if (snapshot != nullptr && snapshot->expiry_time &&
      snapshot->expiry_time->cluster_time < expiry_time.cluster_time) {
    snapshot->expiry_time = expiry_time;
  }
}

Result<void> hold_snapshot(VolumeRecord& volume, Uuid uuid, const std::string& hold) {
  for (const std::string_view part :
       {std::string_view(hold).substr(0, hold.find(kHoldLabelSeparator)),
        remove_hold_label(hold)}) {
    EVAC_TRY(validate_name("hold", part, kMaximumSnapshotNameLength));
  }
  const SnapshotRecord snapshot = EVAC_TRY(find_ready_snapshot(volume, uuid));
  if (std::ranges::count(snapshot.holds, hold) > 0) return {};
  if (snapshot.holds.size() >= kMaximumHoldCount) {
    return make_error(ErrorCode::invalid_argument, "snapshot '{}/{}' has the maximum of {} holds",
                      volume.name, snapshot.name, kMaximumHoldCount);
  }
  find_mutable_snapshot(volume, uuid)->holds.push_back(hold);
  return check_record_size(volume);
}

void release_snapshot(VolumeRecord& volume, Uuid uuid, const std::string& hold) {
  if (SnapshotRecord* snapshot = find_mutable_snapshot(volume, uuid)) {
    std::erase(snapshot->holds, hold);
  }
}

Result<void> check_revertible(const VolumeRecord& volume) {
  EVAC_TRY(check_not_secondary(volume));
  if (volume.mirror.role == MirrorRole::primary || volume.transfer) return {};
  return make_error(ErrorCode::conflict, "volume '{}' is demoted; see `evac mirror promote`",
                    volume.name);
}

void record_settings_change(VolumeRecord& volume, Revision revision) {
  volume.snapshots.settings_revision = Revision{std::to_underlying(revision) + 1};
}

bool needs_final_snapshot(std::span<const VolumeRecord> volumes) {
  return !std::ranges::all_of(volumes, has_final_snapshot) &&
         std::ranges::none_of(
             volumes, [](const VolumeRecord& volume) { return volume.transfer.has_value(); });
}

void leave_group(VolumeRecord& volume) {
  volume.snapshots.group.clear();
  std::erase_if(volume.snapshots.policies, std::mem_fn(&SnapshotPolicy::is_for_group));
}

}  // namespace evac
