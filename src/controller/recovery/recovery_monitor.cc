#include "controller/recovery/recovery_monitor.h"

#include <ranges>

#include "controller/recovery/unassigned_extents.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr Duration kCensusInterval = 250ms;
/// Above the longest delay between the retries of a registration.
constexpr Duration kShardReportLifetime = 4s;
constexpr int kSilentIntervalLimit = 4;

bool is_in_history(const MapState& state, HistoryPosition position, Revision revision) {
  if (std::max(position.revision, revision) > state.get_revision()) return false;
  // A reconciliation has replaced the history before its base.
  return position.timeline == Uuid() || position.revision < state.get_cluster()->revision_base ||
         state.find_timeline(position.revision) == position.timeline;
}

}  // namespace

RecoveryMonitor::RecoveryMonitor(MapCache& cache, const Fleet& fleet, bool has_observed_rebuild)
    : cache_(cache), fleet_(fleet), has_observed_rebuild_(has_observed_rebuild) {
  cache.set_confirmed(false);
  // A leader record in the snapshot can be from an image of etcd, but a renewal since is not.
  cache.add_listener([this](const MapState::Changes& /*changes*/) {
    const MapState& state = cache_.get_state();
    has_confirmed_leader_ |= state.get_leader() && state.get_leader()->has_confirmed_history &&
                             state.make_condition(kLeaderKey).revision > state.get_load_revision();
  });
  // Disk ids are consecutive, unless the state mixes two histories.
  cache.add_listener([&cache](const MapState::Changes& changes) {
    const std::map<DiskId, DiskRecord>& disks = cache.get_state().get_disks();
    if (changes.is_complete || disks.empty()) return;
    if (const DiskId last = disks.rbegin()->first; std::to_underlying(last) != disks.size()) {
      cache.report_rollback(fmt::format("a controller lacks a disk record before {}", last));
    }
  });
}

Task<void> RecoveryMonitor::run() {
  for (int silent_count = 0;;) {
    co_await sleep_for(kCensusInterval);
    update_census();
    // Controllers that resume from a memory image continue its timeline. Running shards show that
    // at once, and stopped ones must find another timeline before the revisions have caught up.
    silent_count = std::exchange(heartbeat_count_, 0) == 0 ? silent_count + 1 : 0;
    if (silent_count == kSilentIntervalLimit) cache_.start_timeline();
  }
}

void RecoveryMonitor::update_census() {
  const TimePoint expiry_time = get_now() - kShardReportLifetime;
  std::erase_if(reports_, [&](const auto& report) { return report.second.time < expiry_time; });
  std::erase_if(waiting_disks_,
                [&](const auto& disk) { return disk.second.report_time < expiry_time; });
  const MapState& state = cache_.get_state();
  census_ = {};
  if (!state.get_cluster()) return;
  const ClusterRecord& cluster = *state.get_cluster();
  std::map<ForeignDisk, size_t> disk_counts;
  for (const auto& [instance, report] : reports_) {
    census_.undescribed_disk_count += report.undescribed_disk_count;
    census_.unknown_extent_count += report.unknown_extent_count;
    for (const auto& [path, disk] : report.foreign_disks) {
      if (disk.cluster_id != cluster.id &&
          std::ranges::count(cluster.interim_ids, disk.cluster_id) == 0 &&
          ++disk_counts[disk] > census_.foreign_disk_count) {
        census_.foreign_cluster = disk;
        ++census_.foreign_disk_count;
      }
    }
  }
  // No map can be rebuilt from flash devices, which hold no records.
  const size_t data_disk_count =
      std::ranges::count(waiting_disks_ | std::views::values, false, &WaitingDisk::is_log_device);
  // The disks of a map that has never had a volume hold no data, so their number proves nothing.
  census_.is_map_foreign = cluster.is_recovering ? census_.foreign_disk_count > data_disk_count
                                                 : state.get_last_volume_id() == VolumeId::none &&
                                                       census_.foreign_disk_count > 0;
}

Result<void> RecoveryMonitor::verify_history(HistoryPosition position, Revision revision,
                                             std::string_view witness) {
  const MapState& state = cache_.get_state();
  if (is_in_history(state, position, revision)) return {};
  return std::unexpected(cache_.report_rollback(
      fmt::format("{} has seen revision={} of another history than etcd has at revision={}",
                  witness, std::max(position.revision, revision), state.get_revision())));
}

Task<Result<void>> RecoveryMonitor::check_registration(const RegisterDisksRequest& request) {
  const MapState& state = cache_.get_state();
  const auto is_own_cluster = [&] {
    return state.get_cluster() && state.get_cluster()->id == request.cluster_id;
  };
  // Waiting disks repeat their request several times a second, which must not load etcd.
  if (!is_own_cluster() || !state.get_cluster()->is_recovering) {
    const auto is_verified = [&](const DiskRegistration& disk) {
      return is_in_history(state, disk.position, disk.map_revision);
    };
    if (is_own_cluster() && std::ranges::all_of(request.disks, is_verified)) co_return {};
    EVAC_CO_TRY(co_await cache_.catch_up());
    if (is_own_cluster() && !std::ranges::all_of(request.disks, is_verified)) {
      EVAC_CO_TRY(co_await cache_.catch_up_by_commit());
    }
  }
  if (!is_own_cluster()) {
    co_return make_error(ErrorCode::conflict, "the map no longer belongs to cluster={}",
                         request.cluster_id);
  }
  if (state.get_cluster()->is_recovering) {
    for (const DiskRegistration& disk : request.disks) {
      if (!disk.foreign || !state.get_cluster()->has_id(disk.foreign->cluster_id)) continue;
      // The shard then loads the cluster's record again, and opens the disk.
      co_return make_error(ErrorCode::conflict, "the map now includes cluster={}",
                           disk.foreign->cluster_id);
    }
    record_waiting_disks(request);
    co_return check_reconciled(*state.get_cluster());
  }
  for (const DiskRegistration& disk : request.disks) {
    EVAC_CO_TRY(verify_history(disk.position, disk.map_revision,
                               fmt::format("server={} path={}", request.server, disk.path)));
  }
  co_return {};
}

void RecoveryMonitor::record_waiting_disks(const RegisterDisksRequest& request) {
  for (const DiskRegistration& disk : request.disks) {
    if (disk.foreign) {
      ShardReport& report = reports_[request.shard_instance];
      report.foreign_disks[disk.path] = *disk.foreign;
      report.time = get_now();
      waiting_disks_.erase({request.server, disk.path});
      continue;
    }
    WaitingDisk& waiting = waiting_disks_[{request.server, disk.path}];
    waiting.report_time = get_now();
    waiting.position = disk.position;
    waiting.is_log_device = disk.is_log_device;
    const Uuid uuid = disk.uuid.value_or(Uuid());
    if (waiting.record.shard_instance == request.shard_instance && waiting.record.uuid == uuid) {
      continue;
    }
    arrival_time_ = get_now();
    waiting.record = {.uuid = uuid,
                      .server = request.server,
                      .rack = request.rack,
                      .path = disk.path,
                      .model = disk.model,
                      .firmware = disk.firmware,
                      .shard_index = request.shard_index,
                      .address = request.address,
                      .shard_instance = request.shard_instance,
                      .capacity_bytes = disk.capacity_bytes};
  }
}

std::vector<DiskRecord> RecoveryMonitor::list_waiting_disks() const {
  std::vector<DiskRecord> records;
  records.reserve(waiting_disks_.size());
  for (const auto& [location, disk] : waiting_disks_) records.push_back(disk.record);
  return records;
}

CopyRanking RecoveryMonitor::rank_waiting_disks() const {
  std::vector<CopyRanking::Source> sources;
  sources.reserve(waiting_disks_.size());
  for (const auto& [location, disk] : waiting_disks_) {
    sources.push_back({disk.record.uuid, disk.record.server, disk.position.revision,
                       !is_in_history(cache_.get_state(), disk.position, Revision::none)});
  }
  return CopyRanking(sources);
}

bool RecoveryMonitor::includes_view(const HeartbeatRequest& request) const {
  const MapState& state = cache_.get_state();
  const std::optional<ClusterRecord>& cluster = state.get_cluster();
  return !cache_.is_rolled_back() && cluster && cluster->id == request.cluster_id &&
         !cluster->is_recovering &&
         (request.revision == Revision::none || request.revision >= cluster->revision_base) &&
         is_in_history(state, request.history.position, request.revision);
}

Task<Error> RecoveryMonitor::diagnose_view(const HeartbeatRequest& request) {
  const Error retry_hint{
      ErrorCode::retry,
      fmt::format("the controller's map does not include revision={}", request.revision)};
  const auto is_own_disk = [&](const ForeignDisk& disk) {
    return cache_.get_state().get_cluster()->has_id(disk.cluster_id);
  };
  // The shard has no view yet, and all its disks are opening or wait for the reconciliation.
  if (request.revision == Revision::none &&
      request.cluster_id == cache_.get_view().get_cluster_id() && request.cluster_id != Uuid() &&
      std::ranges::none_of(request.history.foreign_disks, is_own_disk)) {
    co_return retry_hint;
  }
  // A lagging controller would otherwise ask etcd once for every heartbeat.
  if (std::exchange(is_diagnosing_, true)) co_return retry_hint;
  const ScopeExit end_diagnosis([&] { is_diagnosing_ = false; });
  if (!co_await cache_.catch_up() || includes_view(request)) co_return retry_hint;

  const MapState& state = cache_.get_state();
  const ClusterRecord& cluster = *state.get_cluster();
  if (request.cluster_id != cluster.id) {
    // After a loss of the map, shards serve their clients until the recovery starts.
    const bool is_unused = !cluster.is_recovering && state.get_last_volume_id() == VolumeId::none;
    if (is_unused && !request.disks.empty()) co_return retry_hint;
    co_return Error{ErrorCode::conflict,
                    fmt::format("the server belongs to cluster={}, not to cluster={}",
                                request.cluster_id, cluster.id)};
  }
  if (!cluster.is_recovering && !is_in_history(state, request.history.position, request.revision)) {
    if (co_await cache_.catch_up_by_commit() && !state.get_cluster()->is_recovering) {
      std::ignore = verify_history(request.history.position, request.revision, "a running server");
    }
    co_return retry_hint;
  }
  co_return Error{ErrorCode::conflict, "the map was lost or rolled back"};
}

void RecoveryMonitor::record_confirmation(const HeartbeatRequest& request) {
  const MapState& state = cache_.get_state();
  for (const UnassignedExtent& extent : request.history.unassigned_extents) {
    if (!has_missed_writes(state, extent)) continue;
    cache_.report_rollback(fmt::format(
        "a disk holds extent={} at epoch={}, from which the map's entry does not descend",
        extent.extent, extent.epoch));
    return;
  }
  if (cache_.is_confirmed() || request.disks.empty()) return;
  if (confirming_disks_.empty()) first_confirmation_time_ = get_now();
  for (const DiskReport& report : request.disks) {
    confirming_disks_.insert(report.disk);
    const DiskRecord* disk = state.find_disk(report.disk);
    if (disk != nullptr && confirming_servers_.insert(disk->server).second) {
      next_evaluation_time_ = get_now();
    }
  }
  if (get_now() < next_evaluation_time_ ||
      (2 * confirming_disks_.size() <= state.get_disks().size() &&
       get_now() < first_confirmation_time_ + kHeartbeatTimeout)) {
    return;
  }
  next_evaluation_time_ = get_now() + kHeartbeatInterval;
  cache_.set_confirmed(has_confirmed_leader_ || is_history_confirmed(tally_confirmations()));
}

ConfirmationTally RecoveryMonitor::tally_confirmations() const {
  ConfirmationTally tally{
      .confirming_count = confirming_servers_.size(),
      .do_write_sets_span_racks = fleet_.get_domains().get_expected_rack_count() == kReplicaCount &&
                                  fleet_.get_census().count_single_racks() == 0};
  for (const auto& [id, disk] : cache_.get_state().get_disks()) {
    if (!disk.has_capacity() || confirming_servers_.contains(disk.server)) continue;
    // The operator has just rebuilt the map without the disk, or has found it empty. An image of
    // etcd does not show that the disk has stayed absent.
    const bool is_empty = !disk.is_online() && cache_.get_state().get_disk_extents(id).empty();
    if ((disk.is_unreconciled || is_empty) && has_observed_rebuild_) continue;
    tally.silent_servers.emplace(disk.server, disk.rack);
  }
  return tally;
}

std::vector<std::string> RecoveryMonitor::list_awaited_servers() const {
  if (has_confirmed_history() ||
      std::ranges::count(std::views::values(cache_.get_state().get_disks()), DiskPresence::offline,
                         &DiskRecord::presence) == 0) {
    return {};
  }
  const ConfirmationTally tally = tally_confirmations();
  if (is_history_confirmed(tally)) return {};
  const auto names = std::views::keys(tally.silent_servers);
  return {names.begin(), names.end()};
}

void RecoveryMonitor::record_heartbeat(const HeartbeatRequest& request) {
  ++heartbeat_count_;
  const MapState& state = cache_.get_state();
  if (!state.get_cluster()) return;
  const HistoryReport& history = request.history;
  ShardReport report{.time = get_now()};
  std::vector<ForeignDisk> foreign_disks = history.foreign_disks;
  if (request.cluster_id == state.get_cluster()->id) {
    report.undescribed_disk_count = history.undescribed_disk_count;
    report.unknown_extent_count = history.missed_record_count + history.unassigned_extents.size() -
                                  list_accounted_extents(state, request).size();
  } else if (history.extent_blocks != 0) {
    foreign_disks.assign(request.disks.size(), {request.cluster_id, history.extent_blocks});
  }
  for (const ForeignDisk& disk : foreign_disks) {
    report.foreign_disks.emplace(std::to_string(report.foreign_disks.size()), disk);
  }
  if (foreign_disks.size() + report.undescribed_disk_count + report.unknown_extent_count == 0) {
    reports_.erase(request.shard_instance);
  } else {
    reports_[request.shard_instance] = std::move(report);
  }
}

}  // namespace evac
