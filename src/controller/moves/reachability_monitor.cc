#include "controller/moves/reachability_monitor.h"

#include "controller/moves/placement.h"

namespace evac {
namespace {

constexpr Duration kProbeInterval = 500ms;
/// The first probe after a restart can find the connection still down.
constexpr uint32_t kProbeFailureLimit = 2;
/// By this many failures of a move, which take 3 s or more, a failed source has been detected.
constexpr uint32_t kCopyFailureLimit = 7;
/// After this many failed targets of one extent, the cause can be the extent, so further ones are
/// replaced without being excluded for other extents.
constexpr size_t kMaximumExcludedTargets = 2;
/// The next two attempts after a source's outage can still fail on its former connections.
constexpr Duration kSourceRecoveryTime = 5s;
/// Only a copy shows that an excluded shard works again, so one is tried after a period in this
/// range.
constexpr Duration kMinimumExclusionPeriod = 10s;
constexpr Duration kMaximumExclusionPeriod = 60s;
/// Likewise for a rack that clients have left. Two copies share a rack meanwhile.
constexpr Duration kRackExclusionPeriod = 20s;

}  // namespace

bool is_leaving_unreachable_rack(const ControllerState& controller, const ExtentEntry& entry) {
  if (!entry.is_moving() || entry.evicted.empty()) return false;
  const Fleet& fleet = controller.fleet;
  const auto is_usable = [&](DiskId id) {
    return controller.get_map().find_disk(id) != nullptr && fleet.is_writable(fleet.get_disk(id)) &&
           has_free_space(fleet, id, kBlockSize, SpaceClass::planned_move);
  };
  const Violations violations =
      Placement(fleet, controller.get_map()).count_violations(*entry.next);
  return violations[Constraint::shared_rack] > 0 && violations[Constraint::unreachable_disk] == 0 &&
         std::ranges::all_of(*entry.next, is_usable) &&
         std::ranges::all_of(entry.evicted, is_usable) &&
         fleet.get_domains().get_expected_rack_count(
             fleet.get_domains().find_common_kind(*entry.next)) == kReplicaCount;
}

bool ReachabilityMonitor::report_failure(ExtentId extent, const Error& error,
                                         uint32_t failure_count) {
  const FoundEntry stored = controller_.get_map().find_entry(extent);
  if (stored == nullptr ||
      (error.code != ErrorCode::unavailable && error.code != ErrorCode::timeout))
    return false;
  const ExtentEntry& entry = *stored;
  const Fleet& fleet = controller_.fleet;
  for (const DiskId id : entry.current) {
    const FleetDisk& disk = fleet.get_disk(id);
    const auto probe = probe_failure_counts_.find(disk.record.address);
    if (!fleet.is_writable(disk) || disk.report.degraded_extent_count > 0 ||
        (probe != probe_failure_counts_.end() && probe->second > 0)) {
      source_failure_times_[id] = get_now();
    }
  }
  const bool has_working_sources = std::ranges::all_of(entry.current, [&](DiskId id) {
    const auto failure = source_failure_times_.find(id);
    return !contains_disk(entry.get_write_set(), id) || failure == source_failure_times_.end() ||
           get_now() >= failure->second + kSourceRecoveryTime;
  });
  const bool is_target_at_fault = failure_count >= kCopyFailureLimit && has_working_sources &&
                                  entry.get_active_members().size() == kReplicaCount + 1;
  const bool can_exclude = entry.retained.size() < kMaximumExcludedTargets;
  for (const DiskId disk : entry.get_write_set()) {
    const std::string& address = fleet.get_disk(disk).record.address;
    const auto [probe, is_new] = probe_failure_counts_.try_emplace(address);
    if (is_new) probes_.spawn(probe_shard(disk, address));
    if (is_target_at_fault && can_exclude && probe->second == 0 &&
        !contains_disk(entry.current, disk)) {
      exclude_shard(address);
    }
  }
  return is_target_at_fault && !can_exclude;
}

/// The period is the time for which the shard has failed, so that a short partition, which can
/// exclude every target, does not delay the moves for long.
void ReachabilityMonitor::exclude_shard(const std::string& address) {
  const TimePoint now = get_now();
  Exclusion& exclusion = exclusions_.try_emplace(address, now, now).first->second;
  if (now > exclusion.end_time + kMaximumExclusionPeriod) exclusion.first_failure_time = now;
  exclusion.end_time = now + std::clamp<Duration>(now - exclusion.first_failure_time,
                                                  kMinimumExclusionPeriod, kMaximumExclusionPeriod);
}

bool ReachabilityMonitor::admit_move(ExtentId extent, MoveKind kind) {
  const ExtentEntry entry = *controller_.get_map().find_entry(extent);
  if (is_leaving_unreachable_rack(controller_, entry)) {
    rack_exclusion_end_ = get_now() + kRackExclusionPeriod;
  }
  return kind != MoveKind::rack_restoration || entry.is_moving() ||
         get_now() >= rack_exclusion_end_;
}

Task<void> ReachabilityMonitor::probe_shard(DiskId disk, std::string address) {
  const FleetDisk& target = controller_.fleet.get_disk(disk);
  while (target.record.address == address && controller_.fleet.is_responsive(target)) {
    const Result<Frame> response = co_await controller_.replicas.get_shard_caller().exchange_frames(
        address, std::to_underlying(ProbeShardRequest::kMethod),
        encode_message(ProbeShardRequest{}), TimePoint::min());
    if (response || response.error().code != ErrorCode::unavailable) break;
    ++probe_failure_counts_[address];
    co_await sleep_for(kProbeInterval);
  }
  probe_failure_counts_.erase(address);
}

std::vector<DiskId> ReachabilityMonitor::list_unreachable_disks() const {
  std::set<std::string_view> addresses;
  for (const auto& [address, failure_count] : probe_failure_counts_) {
    if (failure_count >= kProbeFailureLimit) addresses.insert(address);
  }
  for (const auto& [address, exclusion] : exclusions_) {
    if (get_now() < exclusion.end_time) addresses.insert(address);
  }
  std::vector<DiskId> disks;
  if (addresses.empty()) return disks;
  for (const FleetDisk& disk : controller_.fleet.get_disks()) {
    if (addresses.contains(disk.record.address) && controller_.fleet.is_available(disk)) {
      disks.push_back(disk.record.id);
    }
  }
  return disks;
}

}  // namespace evac
