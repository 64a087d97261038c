#include "scheduling/move_checker.h"

#include <fmt/ranges.h>

namespace evac::fleet {
namespace {

/// The controller may act on a state for this long after it has changed.
constexpr Duration kReactionTime = 3s;
/// Longer than every pause of the scheduler and the rebalancer.
constexpr Duration kIdleTime = 40s;
constexpr Duration kMoveTimeout = 15min;
/// A difference of fill levels that rebalancing must not leave.
constexpr double kLargeFillGap = 0.25;

ReplicaSet swap_disk(ReplicaSet disks, DiskId source, DiskId target) {
  std::ranges::replace(disks, source, target);
  return disks;
}

}  // namespace

MoveChecker::MoveChecker(ModelCluster& cluster)
    : cluster_(cluster), map_(cluster.get_map()), model_(cluster.get_model()) {
  cluster.set_entry_observer(
      [this](ExtentId extent, const ExtentEntry* before, const ExtentEntry& after) {
        if (before != nullptr) check_transition(extent, *before, after);
      });
  cluster.get_model().set_reserve_observer(std::bind_front(&MoveChecker::check_reserve_use, this));
}

void MoveChecker::record_outage(DiskId disk, Duration duration) {
  Outage outage{cluster_.get_elapsed(), cluster_.get_elapsed() + duration};
  // A disk that fails again and again does not get a new grace period each time.
  if (const auto first = outages_.find(disk); first != outages_.end()) {
    outage.start_time = first->second.start_time;
  }
  outages_.emplace(disk, outage);
  if (duration < kMoveTimeout)
    action_time_ = std::max(action_time_, outage.end_time + kReactionTime);
}

void MoveChecker::record_action() {
  action_time_ = std::max(action_time_, cluster_.get_elapsed() + 500ms);
  least_urgent_targets_.clear();
}

bool MoveChecker::is_healthy(DiskId disk) const {
  return !was_absent(disk) && !is_firewalled(disk);
}

bool MoveChecker::was_absent(DiskId disk, Duration minimum_duration) const {
  const auto [first, last] = outages_.equal_range(disk);
  return std::any_of(first, last, [&](const auto& element) {
    return cluster_.get_elapsed() >= element.second.start_time + minimum_duration &&
           (cluster_.get_elapsed() <= element.second.end_time + kReactionTime ||
            get_record(disk).is_slow);
  });
}

bool MoveChecker::may_be_avoided(DiskId disk) const {
  size_t incident_count = 0;
  bool has_other_batch = false;
  for (const auto& [id, record] : map_.get_disks()) {
    const bool is_same_batch = record.firmware == get_record(disk).firmware;
    incident_count += is_same_batch && (record.is_flagged() || record.is_lost()) ? 1 : 0;
    has_other_batch |= !is_same_batch;
  }
  return has_other_batch && incident_count > 1;
}

size_t MoveChecker::count_flagged(const ReplicaSet& disks) const {
  return std::ranges::count_if(disks, [&](DiskId disk) { return get_record(disk).is_flagged(); });
}

size_t MoveChecker::count_distinct(const ReplicaSet& disks, std::string DiskRecord::* field) const {
  std::set<std::string_view> values;
  for (const DiskId disk : disks) values.insert(get_record(disk).*field);
  return values.size();
}

bool MoveChecker::needs_two_racks(const ReplicaSet& current) const {
  std::set<std::string_view> racks;
  for (const auto& [id, record] : map_.get_disks()) {
    if (!record.is_flagged() && !record.is_lost()) racks.insert(record.rack);
  }
  return racks.size() >= kReplicaCount && count_distinct(current, &DiskRecord::rack) > 1;
}

bool MoveChecker::is_legal_swap(const ReplicaSet& disks, DiskId source, DiskId target) const {
  const ReplicaSet result = swap_disk(disks, source, target);
  return source != target && is_healthy(target) && !get_record(target).is_flagged() &&
         count_distinct(result, &DiskRecord::server) == kReplicaCount &&
         count_distinct(result, &DiskRecord::rack) >= count_distinct(disks, &DiskRecord::rack);
}

/// True if an extent of `disk` can move to a much emptier disk.
bool MoveChecker::can_free_space(DiskId disk) const {
  const auto get_fill_level = [&](DiskId id) {
    return static_cast<double>(map_.get_disk_extents(id).size() * DiskModel::kExtentSize) /
           static_cast<double>(get_record(id).capacity_bytes);
  };
  for (const auto& [target, record] : map_.get_disks()) {
    if (get_fill_level(target) + kLargeFillGap > get_fill_level(disk)) continue;
    for (const ExtentId extent : map_.get_disk_extents(disk)) {
      const ReplicaSet disks = map_.find_entry(extent)->current;
      const bool may_be_wholly_suspect =
          may_be_avoided(target) &&
          count_distinct(swap_disk(disks, disk, target), &DiskRecord::firmware) == 1;
      if (count_flagged(disks) == 0 && !may_be_wholly_suspect &&
          is_legal_swap(disks, disk, target) &&
          std::ranges::all_of(disks, [&](DiskId id) { return is_healthy(id); })) {
        return true;
      }
    }
  }
  return false;
}

void MoveChecker::check_transition(ExtentId extent, const ExtentEntry& before,
                                   const ExtentEntry& after) {
  change_time_ = cluster_.get_elapsed();
  changed_extent_ = extent;
  log_message(LogLevel::debug, "extent={} current={} write_set={}", extent, after.current,
              after.get_write_set());
  if (!after.is_moving()) {
    const bool is_repair = repaired_extents_.erase(extent) > 0;
    if (!is_repair && count_distinct(after.current, &DiskRecord::rack) <
                          count_distinct(before.current, &DiskRecord::rack)) {
      report_violation("planned_move_keeps_racks", extent, DiskId::none);
    }
    return;
  }
  if (std::ranges::any_of(after.current, [&](DiskId disk) { return was_absent(disk); })) {
    repaired_extents_.insert(extent);
  }
  if (count_distinct(*after.next, &DiskRecord::rack) == 1 && needs_two_racks(after.current)) {
    report_violation("write_set_spans_two_racks", extent, DiskId::none);
  }
  for (const DiskId target : *after.next) {
    if (!before.has_member(target)) check_new_member(extent, after, target);
  }
}

void MoveChecker::check_new_member(ExtentId extent, const ExtentEntry& entry, DiskId target) {
  const auto is_safe = [&](DiskId disk) {
    return !get_record(disk).is_flagged() && !may_be_avoided(disk);
  };
  if (!repaired_extents_.contains(extent) && count_flagged(entry.current) < 2 &&
      std::ranges::any_of(entry.current, is_safe) && cluster_.get_elapsed() > action_time_) {
    least_urgent_targets_.insert(target);
  }
  if (!get_record(target).is_drain_recorded) return;
  for (const auto& [other, record] : map_.get_disks()) {
    // Reservations that the map does not show yet can take a few extents of space.
    if (is_healthy(other) && !record.is_flagged() && !contains_disk(entry.evicted, other) &&
        model_.count_free_extents(other, SpaceClass::planned_move) > 8 &&
        count_distinct(swap_disk(*entry.next, target, other), &DiskRecord::server) ==
            kReplicaCount) {
      report_violation("drained_disk_is_last_target", extent, target);
    }
  }
}

void MoveChecker::check_reserve_use(ExtentId extent, DiskId target) {
  const DiskList members = map_.find_entry(extent)->get_members();
  if (std::ranges::none_of(members,
                           [&](DiskId disk) {
                             return was_absent(disk, kGracePeriod) || get_record(disk).is_lost();
                           }) &&
      std::ranges::count_if(members, [&](DiskId disk) { return was_absent(disk); }) < 2) {
    report_violation("planned_move_keeps_client_space", extent, target);
  }
}

void MoveChecker::check_final_state() {
  const Duration deadline = cluster_.get_elapsed() + kMoveTimeout;
  // A repair that has lost its only possible target cannot be cancelled either.
  const auto can_end = [&](ExtentId extent) {
    return model_.count_intact_copies(extent) == kReplicaCount;
  };
  while (cluster_.get_elapsed() < std::max(change_time_, action_time_) + kIdleTime ||
         std::ranges::any_of(map_.get_moving_extents(), can_end)) {
    if (cluster_.get_elapsed() > deadline) {
      const ExtentSet& moving = map_.get_moving_extents();
      report_violation("moves_end", moving.empty() ? changed_extent_ : *moving.begin(),
                       DiskId::none);
      return;
    }
    cluster_.run_for(1s);
  }
  cluster_.visit_extents([&](ExtentId extent, const ExtentEntry& entry) {
    // Without a reachable majority, no transition can end.
    if (std::cmp_greater_equal(
            std::ranges::count_if(entry.current, [&](DiskId disk) { return is_firewalled(disk); }),
            kMajority))
      return;
    if (model_.count_intact_copies(extent) < kReplicaCount) {
      check_remaining_repair(extent, entry.current);
    } else {
      check_remaining_drain(extent, entry.current);
    }
  });
}

void MoveChecker::check_remaining_repair(ExtentId extent, const ReplicaSet& disks) {
  for (const bool counts_freed_space : {false, true}) {
    std::set<std::string> servers;
    std::set<std::string> racks;
    DiskId target = DiskId::none;
    for (const auto& [disk, record] : map_.get_disks()) {
      if (is_healthy(disk) &&
          (contains_disk(disks, disk) || model_.count_free_extents(disk, SpaceClass::repair) > 0 ||
           (counts_freed_space && can_free_space(disk)))) {
        if (servers.insert(record.server).second && !contains_disk(disks, disk)) target = disk;
        racks.insert(record.rack);
      }
    }
    if (servers.size() < kReplicaCount || (racks.size() == 1 && needs_two_racks(disks))) continue;
    report_violation(counts_freed_space ? "rebalancing_unblocks_moves" : "repair_finishes", extent,
                     target);
    return;
  }
}

void MoveChecker::check_remaining_drain(ExtentId extent, const ReplicaSet& disks) {
  const size_t rack_count = count_distinct(disks, &DiskRecord::rack);
  const size_t flagged_count = count_flagged(disks);
  if (flagged_count == 0 && rack_count == kReplicaCount) return;
  const auto* unreachable =
      std::ranges::find_if(disks, [&](DiskId disk) { return is_firewalled(disk); });
  const auto is_progress = [&](DiskId source, DiskId target) {
    if (unreachable != disks.end()) return source == *unreachable;
    if (flagged_count > 0) return get_record(source).is_flagged();
    return count_distinct(swap_disk(disks, source, target), &DiskRecord::rack) > rack_count;
  };
  if (flagged_count == 0 && unreachable != disks.end()) return;
  for (const DiskId source : disks) {
    for (const auto& [target, record] : map_.get_disks()) {
      if (!is_progress(source, target) || !is_legal_swap(disks, source, target)) continue;
      const int64_t free_count = model_.count_free_extents(target, SpaceClass::planned_move);
      if (free_count > 0) {
        report_violation(flagged_count > 0 ? "drain_finishes" : "racks_are_restored", extent,
                         target);
      } else if (flagged_count > 0 && can_free_space(target)) {
        report_violation("rebalancing_unblocks_moves", extent, target);
      } else if (flagged_count > 1 && least_urgent_targets_.contains(target)) {
        report_violation("space_goes_to_most_urgent", extent, target);
      }
    }
  }
}

void MoveChecker::report_violation(const std::string& property, ExtentId extent, DiskId disk) {
  const ExtentEntry entry = *map_.find_entry(extent);
  violations_.try_emplace(property,
                          fmt::format("time={:.3f} extent={} current={} write_set={} disk={}",
                                      to_seconds(cluster_.get_elapsed()), extent, entry.current,
                                      entry.get_write_set(), disk));
}

}  // namespace evac::fleet
