#include "controller/moves/extent_condition.h"

#include "controller/moves/placement.h"
#include "map/quorum.h"

namespace evac {
namespace {

/// An unverified replica cancels the grace period of its peers once its disk has verified nothing
/// for this long. Otherwise a cold start repairs the extents of every server that starts later.
constexpr Duration kVerificationTime = 3s;
/// A drain waits this long for a slow target, because another one would start the copy again.
constexpr Duration kTargetRecoveryTimeout = 5s;

/// The safety of a copy is -log2 of the probability that a storm destroys it: 0 for an absent one.
/// That of an extent is the sum over its copies.
constexpr uint8_t kFlaggedSafety = 2;
constexpr uint8_t kSuspectSafety = 3;
constexpr uint8_t kHealthySafety = 10;
/// Two copies in one rack rank between a repair and a drain that each have two healthy copies.
constexpr uint8_t kSharedRackSafety = 2 * kHealthySafety + 1;
static_assert(Urgency::kCompletionRank == kHealthySafety + 1);
static_assert(Urgency::kCompletionRank + 1 + kReplicaCount * kHealthySafety < Urgency::kRankCount);

template <typename Predicate>
uint32_t count_disks(const Fleet& fleet, const ReplicaSet& disks, Predicate predicate) {
  return std::ranges::count_if(disks, [&](DiskId disk) { return predicate(fleet.get_disk(disk)); });
}

template <typename Predicate>
uint32_t count_in_worst_set(const Fleet& fleet, const ExtentEntry& entry, Predicate predicate) {
  uint32_t count = kReplicaCount;
  for (const ReplicaSet& disks : entry.get_copy_sets()) {
    count = std::min(count, count_disks(fleet, disks, predicate));
  }
  return count;
}

bool is_flagged(const FleetDisk& disk) { return disk.record.is_flagged(); }

bool is_absent(const FleetDisk& disk) { return !disk.record.is_online() || disk.record.is_slow; }

bool is_suspect(const Fleet& fleet, const FleetDisk& disk) {
  return fleet.get_domains().get_batch(disk.record.id).is_suspect;
}

/// A batch that makes up most of the fleet counts as safe, because a move would find no safer one.
bool has_safe_copy(const Fleet& fleet, const ExtentEntry& entry) {
  const FailureDomains& domains = fleet.get_domains();
  return count_disks(fleet, entry.current, [&](const FleetDisk& disk) {
           return !is_absent(disk) && !is_flagged(disk) &&
                  !domains.is_avoided(domains.get_batch(disk.record.id));
         }) > 0;
}

Urgency make_urgency(const Fleet& fleet, const ExtentEntry& entry, MoveKind kind) {
  uint8_t safety = 0;
  for (const DiskId id : entry.current) {
    const FleetDisk& disk = fleet.get_disk(id);
    if (is_absent(disk)) continue;
    safety += is_flagged(disk)          ? kFlaggedSafety
              : is_suspect(fleet, disk) ? kSuspectSafety
                                        : kHealthySafety;
  }
  if (kind == MoveKind::rack_restoration) safety = std::min(safety, kSharedRackSafety);
  if (kind == MoveKind::repair) safety = std::min<uint8_t>(safety, 2 * kHealthySafety);
  const uint32_t absent_count = count_disks(fleet, entry.current, is_absent);
  const bool is_safe = has_safe_copy(fleet, entry);
  if (absent_count > 1 || (absent_count == 1 && !is_safe)) {
    return {kind, safety, IoPriority::critical};
  }
  const uint8_t rank = Urgency::kCompletionRank + 1 + safety;
  if (kind == MoveKind::repair || absent_count > 0 || !is_safe)
    return {kind, rank, IoPriority::repair};
  const bool has_flagged_pair = count_disks(fleet, entry.current, is_flagged) > 1;
  return {kind, rank, has_flagged_pair ? IoPriority::at_risk : IoPriority::evacuation};
}

/// A replica cannot be verified before the map records that its absent peer is offline.
bool is_verification_overdue(const Fleet& fleet, const ExtentEntry& entry, const FleetDisk& disk) {
  TimePoint start_time = disk.verification_time;
  for (const DiskId id : entry.current) {
    const FleetDisk& peer = fleet.get_disk(id);
    if (!peer.record.is_online()) start_time = std::max(start_time, peer.condition_change_time);
  }
  return get_now() >= start_time + kVerificationTime;
}

/// While a member is absent or moving, no floor rises, and trims cannot skip unsettled holes.
bool awaits_floor(const Fleet& fleet, const ExtentEntry& entry) {
  return std::ranges::any_of(entry.get_members(), [&](DiskId id) {
    const FleetDisk& disk = fleet.get_disk(id);
    return disk.report.usage.is_index_filling && !is_absent(disk);
  });
}

/// For an extent with an absent member of `current`.
std::optional<MoveKind> find_repair_kind(const Fleet& fleet, const Settings& settings,
                                         ExtentId extent, const ExtentEntry& entry) {
  const TimePoint now = get_now();
  const auto has_disk = [&](auto predicate) {
    return count_disks(fleet, entry.current, predicate) > 0;
  };
  const auto is_overdue = [&](const FleetDisk& disk) {
    return disk.record.is_lost() ||
           (is_absent(disk) && now >= disk.absence_start + settings.grace_period);
  };
  const auto is_unreliable = [&](const FleetDisk& disk) {
    if (!disk.record.is_online()) return false;
    // A suspect disk that stalls on a running server is probably dying.
    if (is_flagged(disk) || is_absent(disk)) return is_flagged(disk) || is_suspect(fleet, disk);
    return disk.is_degraded(extent) && is_verification_overdue(fleet, entry, disk);
  };
  // A substitute holds the third copy of the writes that the absent member has missed.
  const auto has_substitute = [&](auto predicate) {
    return std::ranges::any_of(entry.get_members(), [&](DiskId disk) {
      return !contains_disk(entry.current, disk) &&
             std::invoke(predicate, fleet.get_disk(disk).record);
    });
  };
  if (has_disk(is_overdue)) {
    const auto is_in_offline_rack = [&](const FleetDisk& disk) {
      return disk.record.presence == DiskPresence::offline &&
             fleet.get_domains().is_rack_offline(disk.record.id);
    };
    const bool can_await_rack =
        has_disk(is_in_offline_rack) && count_disks(fleet, entry.current, is_absent) == 1 &&
        has_safe_copy(fleet, entry) && !has_substitute(&DiskRecord::is_lost);
    return can_await_rack ? MoveKind::early_repair : MoveKind::repair;
  }
  // Nothing can be copied yet. After a power loss, the first servers to return would otherwise
  // become the targets of every extent.
  const auto is_online = [](const FleetDisk& disk) { return disk.record.is_online(); };
  if (count_disks(fleet, entry.current, is_online) < kMajority) return std::nullopt;
  // Writes need two of `current`, so they wait for this cutover.
  if (count_disks(fleet, entry.current, is_absent) >= kMajority) return MoveKind::repair;
  const bool has_only_suspects = !has_safe_copy(fleet, entry) && has_disk(std::not_fn(is_absent));
  if (has_substitute(&DiskRecord::is_lost)) return MoveKind::repair;
  if (awaits_floor(fleet, entry) || has_disk(is_unreliable) || has_only_suspects ||
      has_substitute(&DiskRecord::is_flagged)) {
    return MoveKind::early_repair;
  }
  if (has_disk(is_flagged) && count_disks(fleet, entry.current, is_absent) == 1) {
    return MoveKind::drain;
  }
  return std::nullopt;
}

/// True if the transition was cancelled, or replaces a member that refuses a client's writes.
bool is_client_transition(const ExtentEntry& entry) {
  return entry.next == entry.current ||
         std::ranges::find_first_of(entry.evicted, entry.current) != entry.evicted.end();
}

/// True if the transition copies the whole extent only because a client misses a working member.
bool is_leaving_working_member(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry) {
  const auto is_evicted = [&](const FleetDisk& disk) {
    return contains_disk(entry.evicted, disk.record.id);
  };
  const auto is_failing = [&](const FleetDisk& disk) {
    return is_evicted(disk) &&
           (!fleet.is_writable(disk) || disk.report.statistics.faults.write_errors > 0 ||
            !has_free_space(fleet, disk.record.id, kBlockSize, SpaceClass::planned_move));
  };
  return count_disks(fleet, entry.current, is_evicted) > 0 &&
         count_disks(fleet, entry.current, is_failing) == 0 &&
         count_copies(fleet, extent, entry) == kReplicaCount;
}

/// True if writes wait for the cutover, because they need two of `current`: the transition leaves
/// both an absent member and one that refuses them.
bool lacks_writable_majority(const Fleet& fleet, const ExtentEntry& entry) {
  const auto is_refusing = [&](const FleetDisk& disk) {
    return !is_absent(disk) && contains_disk(entry.evicted, disk.record.id);
  };
  return !share_majority(entry.current, entry.get_write_set()) &&
         count_disks(fleet, entry.current, is_absent) == 1 &&
         count_disks(fleet, entry.current, is_refusing) > 0;
}

/// True if no target of the transition is usable at present, and one may recover soon.
bool awaits_target(const Fleet& fleet, const ExtentEntry& entry) {
  bool can_recover = false;
  for (const DiskId id : entry.get_members()) {
    if (contains_disk(entry.current, id)) continue;
    const FleetDisk& disk = fleet.get_disk(id);
    if (is_flagged(disk)) continue;
    if (fleet.is_writable(disk)) return false;
    can_recover |= get_now() < disk.absence_start + kTargetRecoveryTimeout;
  }
  return can_recover;
}

}  // namespace

bool awaits_sweep(const MapState& state, VolumeId id) {
  const VolumeRecord* volume = state.find_volume(id);
  return volume != nullptr && !volume->is_settled() &&
         (volume->snapshots.creation || (volume->transfer && volume->has_owner()));
}

bool is_extent_awaited(const Fleet& fleet, const MapState& state, ExtentId extent,
                       const ExtentEntry& entry) {
  if (awaits_sweep(state, extent.volume) || awaits_floor(fleet, entry)) return true;
  if (!fleet.has_filling_index()) return false;
  // No extent of an unsettled volume gets a floor, and its sweep needs this one.
  const VolumeRecord* volume = state.find_volume(extent.volume);
  return volume != nullptr && !volume->is_settled() && volume->has_owner();
}

uint32_t count_copies(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry,
                      bool includes_late_disks) {
  size_t count = kReplicaCount;
  for (const ReplicaSet& disks : entry.get_copy_sets()) {
    boost::container::small_vector<uint32_t, kReplicaCount> servers;
    for (const DiskId id : disks) {
      const FleetDisk& disk = fleet.get_disk(id);
      if ((fleet.is_readable(disk) || (includes_late_disks && fleet.is_late(disk))) &&
          !disk.is_degraded(extent) && std::ranges::count(servers, disk.server_number) == 0) {
        servers.push_back(disk.server_number);
      }
    }
    count = std::min(count, servers.size());
  }
  return count;
}

std::set<DiskId> list_needed_holders(const Fleet& fleet, const MapState& state) {
  std::set<DiskId> holders;
  for (const ExtentId extent : state.get_extents_with_former_holders()) {
    const ExtentEntry entry = *state.find_entry(extent);
    // The entry keeps its list after the lost blocks are rewritten or restored.
    if (count_copies(fleet, extent, entry) == kReplicaCount) continue;
    for (const DiskId id : entry.former_holders) {
      const FleetDisk& disk = fleet.get_disk(id);
      const bool is_empty = fleet.is_available(disk) && disk.report.usage.used_bytes == 0;
      if (!is_empty && disk.record.presence != DiskPresence::removed) holders.insert(id);
    }
  }
  return holders;
}

bool is_at_risk(const Fleet& fleet, const ExtentEntry& entry) {
  return count_disks(fleet, entry.current, [](const FleetDisk& disk) {
           return is_flagged(disk) || disk.record.is_lost();
         }) >= 2;
}

bool needs_attention(const FleetDisk& disk) { return is_absent(disk) || is_flagged(disk); }

std::optional<MoveKind> find_misplacement(const Fleet& fleet, const MapState& state,
                                          const ExtentEntry& entry) {
  const Placement placement(fleet, state);
  if (placement.has_shared_server(entry.current)) return MoveKind::repair;
  const Violations violations = placement.count_violations(entry.current);
  if (violations[Constraint::wholly_suspect] > 0 && !has_safe_copy(fleet, entry)) {
    return MoveKind::precaution;
  }
  const FailureDomains& domains = fleet.get_domains();
  if (kReplicaCount - violations[Constraint::shared_rack] <
      domains.get_expected_rack_count(domains.find_common_kind(entry.current))) {
    return MoveKind::rack_restoration;
  }
  return std::nullopt;
}

std::optional<Urgency> classify_extent(const Fleet& fleet, const MapState& state, ExtentId extent,
                                       const ExtentEntry& entry) {
  if (entry.is_unconfirmed) return std::nullopt;
  // A disk that has just failed or just registered is decided on once its record and its heartbeats
  // agree. Acting earlier would copy whole extents for an outage of a second.
  if (count_disks(fleet, entry.current, [&](const FleetDisk& disk) {
        return disk.record.is_online() && !fleet.is_available(disk);
      }) > 0) {
    return std::nullopt;
  }
  const Settings& settings = state.get_settings();
  const uint32_t online_count = count_in_worst_set(fleet, entry, [&](const FleetDisk& disk) {
    return disk.record.is_online() && !fleet.is_stalled(disk);
  });
  const bool is_awaited = entry.is_moving() && is_extent_awaited(fleet, state, extent, entry);
  std::optional<MoveKind> kind;
  if (count_disks(fleet, entry.current, is_absent) > 0) {
    kind = find_repair_kind(fleet, settings, extent, entry);
    if ((!kind || is_planned(*kind)) && online_count >= kMajority &&
        awaits_sweep(state, extent.volume))
      kind = MoveKind::early_repair;
    // Writes that went to a target which has since failed must not wait for the grace period.
    if (online_count <= 1 && (kind || entry.is_moving())) kind = MoveKind::repair;
    if (lacks_writable_majority(fleet, entry)) kind = MoveKind::repair;
  } else {
    kind = find_misplacement(fleet, state, entry);
    if (kind != MoveKind::repair && count_disks(fleet, entry.current, is_flagged) > 0) {
      kind = MoveKind::drain;
    }
    // The cutover of a cancelled transition would free what the drain's target has copied.
    const bool can_resume = kind == MoveKind::drain && !settings.is_evacuation_paused &&
                            online_count == kReplicaCount && entry.evicted.empty();
    if (can_resume && awaits_target(fleet, entry)) return std::nullopt;
    if (is_awaited && kind && is_planned(*kind) && settings.is_evacuation_paused) kind.reset();
    if (entry.is_moving() && !can_resume &&
        (!kind || online_count < kReplicaCount || is_client_transition(entry))) {
      // A member that has just become slow gets its grace period once the map records that.
      const auto is_undecided = [&](const FleetDisk& disk) {
        return !fleet.is_writable(disk) && !contains_disk(entry.evicted, disk.record.id);
      };
      if (count_disks(fleet, entry.current, is_undecided) > 0) return std::nullopt;
      // A pause of the evacuation would suspend a copy of its priority.
      const bool can_share_with_drain = !settings.is_evacuation_paused && !is_awaited &&
                                        is_leaving_working_member(fleet, extent, entry);
      return Urgency{MoveKind::completion, Urgency::kCompletionRank,
                     can_share_with_drain
                         ? make_urgency(fleet, entry, kind.value_or(MoveKind::drain)).priority
                         : IoPriority::repair};
    }
  }
  if (!kind || (is_planned(*kind) && settings.is_evacuation_paused)) return std::nullopt;
  Urgency urgency = make_urgency(fleet, entry, *kind);
  if (is_awaited && is_more_urgent(IoPriority::repair, urgency.priority)) {
    urgency.priority = IoPriority::repair;
  }
  return urgency;
}

}  // namespace evac
