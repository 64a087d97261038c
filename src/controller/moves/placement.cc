#include "controller/moves/placement.h"

namespace evac {
namespace {

/// A fleet up to this size is searched completely. In a larger one, the best of kSampleSize
/// eligible disks is nearly as good.
constexpr size_t kExhaustiveFleetSize = 256;
constexpr size_t kSampleSize = 16;
/// New extents are placed by the thousand, and have no copies in progress to balance.
constexpr size_t kNewExtentSampleSize = 5;
/// Disks at or above this risk are targets only when no other is eligible.
constexpr double kElevatedRisk = 0.1;
/// The cost of sharing a firmware batch, and the random part of a cost, in extents. Random choices
/// scatter the peers of each disk over the fleet, which lets them copy in parallel.
constexpr double kSharedBatchCost = 1.5;
constexpr double kRandomCost = 1.0;

/// Each urgency keeps about this much data in motion per disk, within the bounds below.
constexpr uint64_t kMovingBytesPerDisk = 16 * kMiB;
constexpr uint64_t kMinimumMovesPerDisk = 2;
constexpr uint64_t kMaximumMovesPerDisk = 32;

ReplicaSet make_replica_set(const DiskList& disks) {
  ReplicaSet set;
  std::ranges::partial_sort_copy(disks, set);
  return set;
}

}  // namespace

double get_fill_level(const FleetDisk& disk) {
  return static_cast<double>(disk.report.usage.used_bytes + disk.reserved_bytes) /
         static_cast<double>(disk.record.capacity_bytes);
}

bool has_free_space(const FleetDisk& disk, uint64_t size_bytes, SpaceClass space_class) {
  const StoreUsage& usage = disk.report.usage;
  return usage.used_bytes + disk.reserved_bytes + size_bytes <=
         usage.limit_bytes[std::to_underlying(space_class)];
}

bool has_elevated_risk(const FleetDisk& disk) { return disk.risk.risk >= kElevatedRisk; }

uint64_t compute_required_capacity(const Fleet& fleet, uint64_t byte_count) {
  for (const FleetDisk& disk : fleet.get_disks()) {
    const StoreUsage& usage = disk.report.usage;
    const uint64_t limit_bytes = usage.limit_bytes[std::to_underlying(SpaceClass::planned_move)];
    if (limit_bytes == 0) continue;
    return static_cast<uint64_t>(static_cast<unsigned __int128>(byte_count) * usage.capacity_bytes /
                                 limit_bytes);
  }
  return byte_count;
}

uint64_t get_moves_per_disk(const ClusterRecord& cluster) {
  return std::clamp(kMovingBytesPerDisk / cluster.get_extent_size(), kMinimumMovesPerDisk,
                    kMaximumMovesPerDisk);
}

ReplicaSet replace_disk(ReplicaSet disks, DiskId source, DiskId target) {
  std::ranges::replace(disks, source, target);
  std::ranges::sort(disks);
  return disks;
}

bool Placement::is_usable(const ExtentEntry& entry, DiskId disk) const {
  return fleet_.is_writable(fleet_.get_disk(disk)) && !contains_disk(entry.evicted, disk);
}

bool Placement::shares_server(const DiskList& chosen, DiskId disk) const {
  return std::ranges::any_of(chosen, [&](DiskId other) {
    return fleet_.get_disk(other).server_number == fleet_.get_disk(disk).server_number;
  });
}

bool Placement::shares_rack(const DiskList& chosen, DiskId disk) const {
  return std::ranges::any_of(chosen, [&](DiskId other) {
    return fleet_.get_disk(other).rack_number == fleet_.get_disk(disk).rack_number;
  });
}

bool Placement::has_shared_server(const ReplicaSet& disks) const {
  return shares_server({disks[0]}, disks[1]) || shares_server({disks[0], disks[1]}, disks[2]);
}

size_t Placement::count_racks(std::span<const DiskId> disks) const {
  DiskList distinct;
  for (const DiskId disk : disks) {
    if (!shares_rack(distinct, disk)) distinct.push_back(disk);
  }
  return distinct.size();
}

bool Placement::is_eligible(const FleetDisk& disk, const DiskList& chosen,
                            const TargetFilter& filter) const {
  const DiskId id = disk.record.id;
  return fleet_.is_writable(disk) && (filter.allows_flagged || !disk.record.is_flagged()) &&
         has_free_space(disk, filter.size_bytes, filter.space_class) &&
         !contains_disk(filter.excluded_disks, id) && !shares_server(chosen, id) &&
         (filter.allows_shared_rack || !shares_rack(chosen, id));
}

double Placement::compute_fill_cost(const FleetDisk& disk, const DiskList& chosen) const {
  const auto placed = placed_counts_.find(disk.record.id);
  const size_t extent_count = state_.get_disk_extents(disk.record.id).size() +
                              (placed != placed_counts_.end() ? placed->second : 0);
  const auto shared_batch_count = std::ranges::count_if(chosen, [&](DiskId other) {
    return fleet_.get_disk(other).batch_number == disk.batch_number;
  });
  // Thin extents count with the size that they can reach as well as with the size that they have.
  const double extents = static_cast<double>(extent_count) +
                         kSharedBatchCost * static_cast<double>(shared_batch_count) +
                         kRandomCost * get_random().draw_fraction();
  return (extents * static_cast<double>(state_.get_cluster()->get_extent_size()) +
          static_cast<double>(disk.report.usage.used_bytes)) /
         static_cast<double>(disk.record.capacity_bytes);
}

bool Placement::add_best_target(DiskList& chosen, const TargetFilter& filter) const {
  const std::deque<FleetDisk>& disks = fleet_.get_disks();
  std::optional<std::tuple<bool, uint32_t, double, DiskId>> best;
  size_t eligible_count = 0;
  const auto consider_disk = [&](const FleetDisk& disk) {
    if (!is_eligible(disk, chosen, filter)) return;
    ++eligible_count;
    const std::tuple load(has_elevated_risk(disk), filter.size_bytes > 0 ? disk.copy_count : 0);
    if (best && load > std::tie(std::get<0>(*best), std::get<1>(*best))) return;
    const auto cost =
        std::tuple_cat(load, std::tuple(compute_fill_cost(disk, chosen), disk.record.id));
    best = std::min(cost, best.value_or(cost));
  };
  if (disks.size() > kExhaustiveFleetSize) {
    // In a full fleet, every blocked extent would otherwise examine all disks at each retry.
    if (filter.space_class == SpaceClass::planned_move &&
        filter.size_bytes > fleet_.get_largest_planned_room()) {
      return false;
    }
    const size_t sample_size = filter.size_bytes > 0 ? kSampleSize : kNewExtentSampleSize;
    for (size_t draw_count = 0;
         draw_count < kExhaustiveFleetSize && eligible_count < sample_size;) {
      std::array<const FleetDisk*, kSampleSize> storage{};
      const std::span sample = std::span(storage).first(sample_size - eligible_count);
      for (const FleetDisk*& disk : sample) {
        disk = &disks[get_random().draw_below(disks.size())];
        disk->prefetch();
      }
      for (const FleetDisk* disk : sample) consider_disk(*disk);
      draw_count += sample.size();
    }
  }
  if (!best) std::ranges::for_each(disks, consider_disk);
  if (best) chosen.push_back(std::get<DiskId>(*best));
  return best.has_value();
}

/// Adds unflagged targets as long as the set can still span `rack_count` racks.
void Placement::add_safe_targets(DiskList& chosen, TargetFilter filter, size_t rack_count) const {
  while (chosen.size() < kReplicaCount && add_best_target(chosen, filter)) {
  }
  filter.allows_shared_rack = true;
  while (chosen.size() < kReplicaCount &&
         count_racks({chosen.data(), chosen.size()}) + (kReplicaCount - chosen.size() - 1) >=
             rack_count &&
         add_best_target(chosen, filter)) {
  }
}

/// Adds targets, accepting first a flagged disk and then a shared rack.
void Placement::add_any_targets(DiskList& chosen, TargetFilter filter) const {
  for (const bool allows_shared_rack : {false, true}) {
    for (const bool allows_flagged : {false, true}) {
      filter.allows_shared_rack = allows_shared_rack;
      filter.allows_flagged = allows_flagged;
      while (chosen.size() < kReplicaCount && add_best_target(chosen, filter)) {
      }
    }
  }
}

std::optional<std::pair<DiskId, DiskId>> Placement::find_rack_replacement(
    const ReplicaSet& disks) const {
  const TargetFilter filter{state_.get_cluster()->get_extent_size(), SpaceClass::planned_move};
  for (const DiskId source : disks) {
    DiskList chosen(disks.begin(), disks.end());
    chosen.erase(std::ranges::find(chosen, source));
    if (!shares_rack(chosen, source)) continue;
    if (!add_best_target(chosen, filter)) break;
    return std::pair(source, chosen.back());
  }
  return std::nullopt;
}

Result<ReplicaSet> Placement::place_new_extent(const DiskList& holders) {
  DiskList chosen;
  for (const DiskId disk : holders) {
    if (chosen.size() < kReplicaCount && !shares_server(chosen, disk)) chosen.push_back(disk);
  }
  add_safe_targets(chosen, {}, std::min(fleet_.get_rack_count(), kReplicaCount));
  add_safe_targets(chosen, {}, 1);
  add_any_targets(chosen, {});
  if (chosen.size() < kReplicaCount) {
    return make_error(ErrorCode::retry, "an extent needs working disks on {} servers; found {}",
                      kReplicaCount, chosen.size());
  }
  for (const DiskId disk : chosen) ++placed_counts_[disk];
  return make_replica_set(chosen);
}

ReplicaSet Placement::choose_write_set(const ExtentEntry& entry,
                                       const PlacementRequest& request) const {
  const auto is_flagged = [&](DiskId disk) { return fleet_.get_disk(disk).record.is_flagged(); };
  const auto can_stay = [&](DiskId disk) {
    return disk != request.excluded_disk && is_usable(entry, disk);
  };
  DiskList chosen;
  const auto keep_members = [&](const auto& disks, const auto& predicate) {
    for (const bool allows_shared_rack : {false, true}) {
      for (const DiskId disk : disks) {
        if (chosen.size() < kReplicaCount && !shares_server(chosen, disk) &&
            (allows_shared_rack || !shares_rack(chosen, disk)) && predicate(disk)) {
          chosen.push_back(disk);
        }
      }
    }
  };
  // The members of `current` come first, because they need no copy.
  const auto is_healthy = [&](DiskId disk) { return can_stay(disk) && !is_flagged(disk); };
  keep_members(entry.current, is_healthy);
  keep_members(entry.get_write_set(), is_healthy);
  keep_members(entry.get_write_set(), [&](DiskId disk) {
    return can_stay(disk) &&
           std::cmp_less(std::ranges::count_if(chosen, is_flagged), request.maximum_flagged_count);
  });

  TargetFilter filter{request.size_bytes, request.space_class};
  filter.excluded_disks.assign(entry.evicted.begin(), entry.evicted.end());
  filter.excluded_disks.push_back(request.excluded_disk);
  if (request.space_class == SpaceClass::planned_move) {
    const size_t present_rack_count = count_racks(entry.current);
    add_safe_targets(chosen, filter, std::min(fleet_.get_rack_count(), present_rack_count));
  }
  keep_members(entry.current, can_stay);
  if (request.space_class != SpaceClass::planned_move) add_any_targets(chosen, filter);

  // Without a better disk, a member that is slow or refuses writes is better than an absent one.
  keep_members(entry.current,
               [&](DiskId disk) { return fleet_.is_available(fleet_.get_disk(disk)); });
  // The reason for an eviction may have passed, and only a cutover clears it.
  filter.excluded_disks = {request.excluded_disk};
  if (request.space_class != SpaceClass::planned_move) add_any_targets(chosen, filter);
  keep_members(entry.get_write_set(), [](DiskId) { return true; });
  return chosen.size() == kReplicaCount ? make_replica_set(chosen) : entry.get_write_set();
}

}  // namespace evac
