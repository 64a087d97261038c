#include "controller/services/recovery_service.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "controller/recovery/completion_plan.h"
#include "controller/recovery/map_writer.h"
#include "controller/recovery/recovery_checks.h"
#include "controller/services/lock_guard.h"
#include "controller/services/record_wait.h"
#include "map/volume_layout.h"
#include "protocol/heartbeat_timing.h"
#include "protocol/volume_paging.h"

namespace evac {
namespace {

/// In this time every running shard reports to every controller, and a running rebuild commits.
constexpr Duration kObservationTime = 5 * kHeartbeatInterval;
/// A rebuild proceeds without disks that no extent needs once none has arrived for this long.
constexpr Duration kArrivalTimeout = 10s;
/// Above the time in which the shards start again, and the reports of their former instances
/// expire.
constexpr Duration kFirstAdoptionInterval = 8s;
constexpr Duration kRefusalLifetime = 1min;
constexpr Duration kOpeningTimeout = 1s;
constexpr size_t kMaximumListedServers = 20;

bool is_unused(const MapState& state) { return state.get_last_volume_id() == VolumeId::none; }

/// True if an interrupted reconciliation or growth has left entries that no volume covers.
bool has_surplus_entries(const MapState& state) {
  uint64_t extent_count = 0;
  for (const auto& [id, volume] : state.get_volumes()) {
    extent_count += std::min<uint64_t>(
        state.get_extent_count(id),
        VolumeLayout(*state.get_cluster(), volume).count_extents(volume.size_bytes));
  }
  return extent_count < state.get_extent_count();
}

std::string describe_disks(const std::vector<const DiskRecord*>& disks) {
  std::map<std::string_view, std::vector<DiskId>> servers;
  for (const DiskRecord* disk : disks) servers[disk->server].push_back(disk->id);
  std::vector<std::string> parts;
  for (const auto& [server, ids] : servers) {
    if (parts.size() == kMaximumListedServers) {
      parts.push_back(fmt::format("and {} more servers", servers.size() - parts.size()));
      break;
    }
    parts.push_back(fmt::format("{} ({})", server, fmt::join(ids, ", ")));
  }
  return fmt::format("{} disks of {}", disks.size(), fmt::join(parts, ", "));
}

/// One or two servers can have been offline while the cluster changed its volumes.
Result<void> check_server_count(const std::vector<DiskRecord>& disks) {
  std::set<std::string_view> servers;
  for (const DiskRecord& disk : disks) servers.insert(disk.server);
  if (servers.size() >= kReplicaCount) return {};
  return make_error(ErrorCode::retry, "waiting for at least {} storage servers; {} are running",
                    kReplicaCount, servers.size());
}

/// Returns `cluster` with the ids that the disks record and it lacks, under which the servers then
/// open further disks.
std::optional<ClusterRecord> find_further_ids(const MapEvidence& evidence, ClusterRecord cluster) {
  const auto recorded = evidence.find_common_record<ClusterRecord>(kClusterKey);
  if (!recorded) return std::nullopt;
  bool has_changed = std::exchange(cluster.id, recorded->id) != recorded->id;
  for (const Uuid id : recorded->interim_ids) {
    if (cluster.has_id(id)) continue;
    cluster.interim_ids.push_back(id);
    has_changed = true;
  }
  return has_changed ? std::optional(cluster) : std::nullopt;
}

/// Sends the servers the paths of their awaited disks, and returns true if one starts to open.
Task<bool> open_awaited_disks(RpcClientPool& connections, const DiskTable& table) {
  std::vector<Task<Result<EmptyResponse>>> calls;
  for (const DiskRecord* disk : table.list_awaited_disks()) {
    if (disk->uuid == Uuid() || disk->address.empty()) continue;
    calls.push_back(run_with_timeout(
        kOpeningTimeout, connections.get_client(disk->address)
                             .call(OpenRecordedDiskRequest{disk->server, disk->path, disk->uuid})));
  }
  if (calls.empty()) co_return false;
  const auto results = co_await wait_for_all(std::move(calls));
  co_return std::ranges::any_of(results, [](const auto& result) { return result.has_value(); });
}

ReconcileMapRequest::Response summarize_map(const MapState& state) {
  ReconcileMapRequest::Response response{.volume_count = state.get_volumes().size(),
                                         .incomplete_volumes = list_incomplete_volumes(state)};
  for (const auto& [id, disk] : state.get_disks()) {
    if (disk.is_lost()) continue;
    ++(disk.is_online() ? response.online_disk_count : response.offline_disk_count);
  }
  for (const auto& [key, event] : state.get_events()) {
    if (event.kind == kRecoveryNoteKind) response.notes.push_back(event.message);
  }
  if (auto note = describe_unreconciled_disks(state)) response.notes.push_back(*std::move(note));
  return response;
}

}  // namespace

RecoveryService::RecoveryService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &RecoveryService::back_up_map);
  server.add_method(*this, &RecoveryService::restore_map);
  server.add_method(*this, &RecoveryService::reconcile_map);
}

Task<Result<MapBackup>> RecoveryService::back_up_map(const BackupMapRequest& request) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  const Result<void> reconciled = controller_.check_reconciled();
  if (!reconciled) co_return make_error(ErrorCode::conflict, "{}", reconciled.error().message);
  const MapState& state = controller_.get_map();
  if (state.get_disks().empty()) {
    co_return make_error(ErrorCode::conflict,
                         "the map records no disk, so it is not worth a backup");
  }
  EVAC_CO_TRY(controller_.cache.check_confirmed());
  MapBackup backup{.cluster = *state.get_cluster(),
                   .settings = state.get_settings(),
                   .last_volume_id = state.get_last_volume_id(),
                   .revision = state.get_revision()};
  if (request.first_volume.value_or(VolumeId::none) == VolumeId::none) {
    for (const auto& [id, disk] : state.get_disks()) backup.disks.push_back(disk);
  }
  const auto select_record = [](const VolumeRecord& volume) {
    const bool is_saved =
        volume.state != VolumeState::creating && volume.state != VolumeState::deleting;
    return is_saved ? std::optional(volume) : std::nullopt;
  };
  fill_volume_page(request, state.get_volumes(), controller_.record_page_bytes, select_record,
                   backup);
  co_return backup;
}

Task<Result<void>> RecoveryService::adopt_cluster(ForeignDisk identity) {
  ClusterRecord cluster = *controller_.get_map().get_cluster();
  if (!cluster.is_recovering) {
    cluster.interim_ids.push_back(cluster.id);
    adoption_interval_ = {};
  }
  cluster.id = identity.cluster_id;
  cluster.extent_blocks = identity.extent_blocks;
  cluster.is_recovering = true;
  cluster.recovery_cause = "the map was lost";
  EVAC_CO_TRY(co_await commit_cluster(std::move(cluster)));
  adoption_interval_ = std::max(2 * adoption_interval_, kFirstAdoptionInterval);
  next_adoption_time_ = get_now() + adoption_interval_;
  co_return {};
}

Task<Result<void>> RecoveryService::commit_cluster(ClusterRecord cluster) {
  const MapState& state = controller_.get_map();
  Transaction transaction{{state.make_condition(kVolumeCounterKey)}};
  add_guarded_change(transaction, state, encode_record(kClusterKey, cluster));
  const auto revision = co_await controller_.cache.commit_unchecked(std::move(transaction));
  if (revision) co_return {};
  co_return make_error(ErrorCode::retry, "{}", revision.error().message);
}

Task<Result<EmptyResponse>> RecoveryService::restore_map(const RestoreMapRequest& request,
                                                         const RpcServer::Peer& peer) {
  const MapBackup& backup = request.backup;
  for (uint32_t number = 1; const DiskRecord& disk : backup.disks) {
    if (disk.id == DiskId{number++}) continue;
    co_return make_error(ErrorCode::invalid_argument, "the backup has no record before {}",
                         disk.id);
  }
  co_await sleep_for(kObservationTime);
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  if (!peer->is_connected) co_return make_error(ErrorCode::unavailable, "the sender disconnected");
  const MapState& state = controller_.get_map();
  const ClusterRecord cluster = *state.get_cluster();
  if (!cluster.is_recovering && (!is_unused(state) || cluster.id == backup.cluster.id)) {
    co_return make_error(ErrorCode::conflict,
                         "the map is in use; a backup is restored only after the map was lost or "
                         "rolled back, and before `evac map reconcile`");
  }
  const RecoveryMonitor::Census& census = controller_.recovery.get_census();
  Uuid expected_id = backup.cluster.id;
  if (cluster.is_recovering ? !controller_.recovery.list_waiting_disks().empty()
                            : !state.get_disks().empty()) {
    expected_id = cluster.id;
  }
  if (census.is_map_foreign) expected_id = census.foreign_cluster.cluster_id;
  if (backup.cluster.id != expected_id) {
    co_return make_error(ErrorCode::conflict,
                         "the backup is of cluster_id={}, but the disks belong to cluster_id={}",
                         backup.cluster.id, expected_id);
  }
  if (cluster.id != backup.cluster.id) {
    EVAC_CO_TRY(co_await adopt_cluster({backup.cluster.id, backup.cluster.extent_blocks}));
  }
  EVAC_CO_TRY(co_await store_backup(controller_.cache, backup));
  co_return EmptyResponse{};
}

Result<void> RecoveryService::check_missing_disks(const MapPlan& plan, size_t salvaged_disk_count,
                                                  TimePoint arrival_time) {
  // A disk whose path holds another one, or none that is readable, is not about to arrive.
  std::set<std::pair<std::string, std::string>> locations;
  std::vector<DiskRecord> waiting_disks = controller_.recovery.list_waiting_disks();
  for (const DiskRecord& disk : waiting_disks) locations.emplace(disk.server, disk.path);
  // A server that the records do not name says nothing about their age.
  std::set<std::string_view> recorded_servers;
  for (const DiskTable::Disk& disk : plan.table.get_disks()) {
    if (disk.record.presence != DiskPresence::removed && !disk.record.is_log_device) {
      recorded_servers.insert(disk.record.server);
    }
  }
  std::erase_if(waiting_disks,
                [&](const DiskRecord& disk) { return !recorded_servers.contains(disk.server); });
  const bool has_enough_servers = check_server_count(waiting_disks).has_value();
  const std::vector<const DiskRecord*> awaited = plan.table.list_awaited_disks();
  const bool may_arrive = std::ranges::any_of(awaited, [&](const DiskRecord* disk) {
    return !locations.contains({disk->server, disk->path});
  });
  // Three servers can hold all copies of a volume, which no present disk then knows.
  const bool are_needed = !has_enough_servers || plan.unconfirmed_extent_count > 0 ||
                          plan.unconfirmed_volume_count > 0 ||
                          plan.table.count_missing_servers() >= kReplicaCount;
  const TimePoint deadline = arrival_time + kArrivalTimeout;
  if (awaited.empty() || (!are_needed && (!may_arrive || get_now() >= deadline))) return {};
  Error error{
      ErrorCode::retry,
      fmt::format("waiting for {}. Start them, or repeat the command with --allow-incomplete, "
                  "after which {} extents return errors until their disks are back, and {} volumes "
                  "can have outdated names and fences",
                  describe_disks(awaited), plan.unconfirmed_extent_count,
                  plan.unconfirmed_volume_count)};
  if (salvaged_disk_count > 0) {
    error.message += fmt::format(
        ". {} running disks are salvaged, and count as missing until `evac disk accept-salvage`, "
        "which needs the rebuilt map",
        salvaged_disk_count);
  }
  refusal_ = {error, arrival_time, are_needed ? get_now() + kRefusalLifetime : deadline};
  return std::unexpected(error);
}

Task<Result<void>> RecoveryService::rebuild_map(bool allows_incomplete,
                                                const RpcServer::Peer& peer) {
  const MapState& state = controller_.get_map();
  const TimePoint arrival_time = controller_.recovery.get_arrival_time();
  if (refusal_ && !allows_incomplete && refusal_->arrival_time == arrival_time &&
      get_now() < refusal_->expiry_time) {
    co_return std::unexpected(refusal_->error);
  }
  const Revision cluster_revision = state.make_condition(kClusterKey).revision;
  std::vector<DiskRecord> disks = controller_.recovery.list_waiting_disks();
  std::erase_if(disks, [](const DiskRecord& disk) { return disk.uuid == Uuid(); });
  const auto wait_for_servers = [&] {
    return make_error(ErrorCode::retry, "waiting for the storage servers of cluster_id={} to start",
                      state.get_cluster()->id);
  };
  if (get_now() < arrival_time + kObservationTime) co_return wait_for_servers();

  const TimePoint start_time = get_now();
  const auto collect_evidence = [&] {
    return MapEvidence::collect_inventories(controller_.connections, state.get_cluster()->id, disks,
                                            controller_.recovery.rank_waiting_disks());
  };
  MapEvidence evidence = EVAC_CO_TRY(co_await collect_evidence());
  // A disk that was retired before it stored records holds extents of volumes deleted since.
  std::set<Uuid> retired_disks;
  for (const DiskRecord& disk : evidence.undescribed_disks) {
    if (evidence.disks.is_retired(disk.uuid)) retired_disks.insert(disk.uuid);
  }
  if (!retired_disks.empty()) {
    std::erase_if(disks, [&](const DiskRecord& disk) { return retired_disks.contains(disk.uuid); });
    evidence = EVAC_CO_TRY(co_await collect_evidence());
  }
  if (evidence.sources.empty() && !evidence.common_records.contains(kClusterKey)) {
    co_return wait_for_servers();
  }
  if (const auto cluster = find_further_ids(evidence, *state.get_cluster())) {
    // The evidence is outdated if another controller has completed the rebuild meanwhile.
    if (state.make_condition(kClusterKey).revision == cluster_revision) {
      EVAC_CO_TRY(co_await commit_cluster(*cluster));
    }
    co_return wait_for_servers();
  }
  if (const std::optional<MapBackup> backup = load_backup(state)) {
    evidence.add_backup(*backup);
  } else if (!evidence.undescribed_disks.empty() &&
             (!allows_incomplete || !evidence.common_records.contains(kClusterKey))) {
    co_return make_error(ErrorCode::conflict,
                         "{} disks, such as server={} path={}, have data but no records of the "
                         "map; run `evac map restore FILE` with the latest backup first",
                         evidence.undescribed_disks.size(), evidence.undescribed_disks[0].server,
                         evidence.undescribed_disks[0].path);
  }
  MapPlan plan = co_await plan_rebuild(evidence, *state.get_cluster());
  if (co_await open_awaited_disks(controller_.connections, plan.table))
    co_return wait_for_servers();
  if (!allows_incomplete)
    EVAC_CO_TRY(check_missing_disks(plan, evidence.salvaged_disk_count, arrival_time));
  EVAC_CO_TRY(check_server_count(controller_.recovery.list_waiting_disks()));
  // The plan lacks the disks that have arrived during the request.
  if (controller_.recovery.get_arrival_time() != arrival_time) co_return wait_for_servers();
  if (!peer->is_connected) co_return make_error(ErrorCode::unavailable, "the sender disconnected");
  log_message(LogLevel::info,
              "rebuilding the map: disk_count={} volume_count={} unconfirmed_extent_count={} "
              "planning_time={:.1f}s",
              evidence.sources.size(), plan.volumes.size(), plan.unconfirmed_extent_count,
              to_seconds(get_now() - start_time));
  co_return co_await commit_rebuild(controller_.cache, std::move(plan), cluster_revision);
}

Task<Result<void>> RecoveryService::complete_map(const std::vector<VolumeId>& accepted_ids) {
  const MapState& state = controller_.get_map();
  const std::set accepted_volumes(accepted_ids.begin(), accepted_ids.end());
  std::vector<DiskRecord> disks;
  for (const auto& [id, disk] : state.get_disks()) {
    if (disk.is_online()) disks.push_back(disk);
  }
  if (state.get_unconfirmed_extents().empty() && !has_surplus_entries(state) &&
      accepted_volumes.empty() && std::ranges::none_of(disks, &DiskRecord::is_unreconciled) &&
      controller_.recovery.get_census().unknown_extent_count == 0) {
    co_return {};
  }
  const auto keys = std::views::keys(state.get_volumes());
  const std::vector<VolumeId> initial_volumes(keys.begin(), keys.end());
  MapEvidence evidence = EVAC_CO_TRY(co_await MapEvidence::collect_inventories(
      controller_.connections, state.get_cluster()->id, std::move(disks)));
  EVAC_CO_TRY(co_await controller_.cache.catch_up_by_commit());
  // An inventory can precede a purge.
  for (const VolumeId id : initial_volumes) {
    if (state.find_volume(id) == nullptr) evidence.volumes.erase(id);
  }
  if (const std::optional<ExtentId> extent = find_unmerged_extent(evidence, state)) {
    co_return std::unexpected(controller_.cache.report_rollback(fmt::format(
        "a disk holds a copy of extent={} that the map does not account for", *extent)));
  }
  MapPlan plan = EVAC_CO_TRY(plan_completion(evidence, controller_.fleet, state, accepted_volumes));
  co_return co_await commit_completion(controller_.cache, std::move(plan));
}

Task<Result<ReconcileMapRequest::Response>> RecoveryService::reconcile_map(
    const ReconcileMapRequest& request, const RpcServer::Peer& peer) {
  const Semaphore::Permit permit = co_await reconciliation_.acquire();
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  const MapState& state = controller_.get_map();
  const auto get_progress = [&] {
    return std::max(state.make_condition(kSequenceKey).revision,
                    state.make_condition(kClusterKey).revision);
  };
  const Revision progress = get_progress();
  if (peer->is_connected) co_await sleep_for(kObservationTime);
  if (!peer->is_connected) co_return make_error(ErrorCode::unavailable, "the sender disconnected");
  EVAC_CO_TRY(co_await controller_.cache.catch_up());

  const RecoveryMonitor::Census census = controller_.recovery.get_census();
  const auto in_progress = make_error(ErrorCode::retry, "the map is being rebuilt");
  if (state.get_cluster()->is_recovering && get_progress() != progress) co_return in_progress;
  // An adoption is final, and a new cluster can have been given a used disk by mistake.
  if (census.is_map_foreign && !state.get_cluster()->is_recovering &&
      census.foreign_disk_count < std::min(state.get_disks().size(), kReplicaCount)) {
    co_return make_error(ErrorCode::retry,
                         "waiting for the storage servers of cluster_id={} to start",
                         census.foreign_cluster.cluster_id);
  }
  is_adoption_deferred_ = (is_adoption_deferred_ || census.is_map_foreign) &&
                          state.get_cluster()->is_recovering && get_now() < next_adoption_time_;
  if (is_adoption_deferred_) {
    co_return make_error(ErrorCode::retry, "waiting for the disks of cluster_id={} to open",
                         state.get_cluster()->id);
  }
  if (census.is_map_foreign || state.get_cluster()->is_recovering) {
    EVAC_CO_TRY(co_await (census.is_map_foreign ? adopt_cluster(census.foreign_cluster)
                                                : rebuild_map(request.allows_incomplete, peer)));
    co_return in_progress;
  }
  if (is_unused(state) && state.get_disks().size() < kReplicaCount) {
    co_return make_error(ErrorCode::retry, "waiting for the storage servers to start");
  }
  const auto is_starting = [&](const FleetDisk& disk) {
    return disk.record.is_online() && !controller_.fleet.is_responsive(disk);
  };
  if (std::ranges::any_of(controller_.fleet.get_disks(), is_starting)) {
    co_return make_error(ErrorCode::retry, "waiting for the disks to register");
  }
  // The running servers confirm the map within kHeartbeatTimeout. No volume opens before that.
  if (controller_.recovery.list_awaited_servers().empty()) {
    EVAC_CO_TRY(controller_.recovery.check_confirmed());
  }
  for (const VolumeId id : request.accepted_volumes) {
    const VolumeRecord* volume = state.find_volume(id);
    if (volume != nullptr) EVAC_CO_TRY(check_may_give_up_data(state, *volume, *peer));
  }
  EVAC_CO_TRY(co_await complete_map(request.accepted_volumes));
  for (const VolumeId id : request.accepted_volumes) {
    EVAC_CO_TRY(co_await confirm_stored_losses(controller_, id));
  }
  co_return summarize_map(state);
}

}  // namespace evac
