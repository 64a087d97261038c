#include "controller/services/shard_service.h"

namespace evac {
namespace {

/// A snapshot of more extents takes over half a millisecond.
constexpr size_t kLargeSnapshotExtents = 2048;
/// Long enough for a shard to learn a later revision from another controller.
constexpr Duration kSnapshotAvoidanceTime = 2 * kHeartbeatInterval;
constexpr size_t kAddressesPerHeartbeat = 32;
/// From this backlog of pushes on, which 200 waiting shards cause, each gets them from one
/// controller.
constexpr Duration kSingleSourceBacklog = kHeartbeatInterval / 2;
/// A shard whose view is older gets the updates from every controller.
constexpr Duration kMaximumViewAge = 3 * kHeartbeatInterval;

size_t count_extents(const MapState& state, const HeartbeatRequest& request) {
  size_t extent_count = 0;
  for (const DiskReport& report : request.disks) {
    extent_count += state.get_disk_extents(report.disk).size();
  }
  return extent_count;
}

std::vector<DiskId> list_disks(const HeartbeatRequest& request) {
  std::vector<DiskId> disks(request.disks.size());
  std::ranges::transform(request.disks, disks.begin(), &DiskReport::disk);
  return disks;
}

Revision get_view_revision(const HeartbeatRequest& request) {
  return request.unloaded_disks.empty() ? request.revision : request.view_revision;
}

bool is_revoked(const MapState& state, const HeartbeatRequest& request, DiskId disk) {
  const DiskRecord* record = state.find_disk(disk);
  return record == nullptr || record->is_lost() || record->shard_instance != request.shard_instance;
}

std::vector<HeartbeatRequest::DiskAddress> list_addresses(const MapState& state, DiskId cursor) {
  std::vector<HeartbeatRequest::DiskAddress> addresses;
  for (auto disk = state.get_disks().upper_bound(cursor);
       disk != state.get_disks().end() && addresses.size() < kAddressesPerHeartbeat; ++disk) {
    addresses.push_back({disk->first, disk->second.address});
  }
  return addresses;
}

}  // namespace

ShardService::ShardService(ControllerState& controller, RpcServer& server,
                           size_t snapshot_page_size)
    : controller_(controller), snapshot_page_size_(snapshot_page_size) {
  server.add_handler<HeartbeatRequest>(
      [this](const HeartbeatRequest& request,
             const RpcServer::Peer& peer) -> Task<Result<HeartbeatRequest::Response>> {
        co_return EVAC_CO_TRY(co_await answer_heartbeat(request, peer)).complete_response();
      });
  server.add_method(*this, &ShardService::fetch_volume_records);
  controller.cache.add_listener([this](const MapState::Changes& /*changes*/) {
    recent_revisions_.emplace_back(get_now(), controller_.get_map().get_revision());
    while (recent_revisions_.size() > 1 &&
           recent_revisions_[1].first + kMaximumViewAge <= get_now()) {
      recent_revisions_.pop_front();
    }
  });
}

Task<Result<HeartbeatAnswer>> ShardService::answer_heartbeat(const HeartbeatRequest& request,
                                                             const RpcServer::Peer& peer) {
  MapCache& cache = controller_.cache;
  const TimePoint deadline = get_now() + kHeartbeatInterval;
  const std::shared_ptr<ShardSession> session = controller_.fleet.record_heartbeat(request, peer);
  RecoveryMonitor& recovery = controller_.recovery;
  recovery.record_heartbeat(request);
  if (!recovery.includes_view(request)) {
    if (!co_await cache.get_change_signal().wait_until(
            deadline, [&] { return recovery.includes_view(request); })) {
      // The diagnosis waits for etcd, and the shard sends no other heartbeat meanwhile.
      TaskScope extension;
      extension.spawn(controller_.fleet.extend_heartbeat(session));
      co_return std::unexpected(co_await recovery.diagnose_view(request));
    }
    controller_.fleet.record_heartbeat(request, peer);
  }
  recovery.record_confirmation(request);

  const bool is_before_log = request.revision < controller_.get_map().get_load_revision();
  if ((request.needs_snapshot || is_before_log) &&
      count_extents(controller_.get_map(), request) > kLargeSnapshotExtents) {
    if (!request.needs_snapshot && get_now() < cache.get_load_time() + kSnapshotAvoidanceTime) {
      co_return make_error(ErrorCode::retry, "the controller has just loaded the map");
    }
    const Semaphore::Permit permit = EVAC_CO_TRY(co_await snapshots_.admit_request());
    co_return make_update(request);
  }
  if (can_omit_update(request)) {
    co_await sleep_until(deadline);
    co_return HeartbeatAnswer{};
  }
  if (!request.needs_snapshot && !co_await wait_for_update(request, *session, deadline)) {
    co_return make_error(ErrorCode::retry, "the heartbeat was superseded");
  }
  co_return make_update(request);
}

Task<Result<std::vector<RecordCopy>>> ShardService::fetch_volume_records(
    const FetchVolumeRecordsRequest& request) {
  std::vector<RecordCopy> copies;
  for (size_t byte_count = 0; const std::string& key : request.keys) {
    const auto found =
        records_.share_volume_records({parse_volume_key(key).value_or(VolumeId::none)});
    copies.push_back(found.empty() ? RecordCopy{key} : *found.front());
    byte_count += key.size() + copies.back().value.size();
    if (byte_count >= controller_.record_page_bytes) break;
  }
  co_return copies;
}

bool ShardService::can_omit_update(const HeartbeatRequest& request) const {
  return request.has_other_source && !request.needs_snapshot &&
         request.awaited_revision <= request.revision &&
         controller_.replicas.get_map_push_backlog() >= kSingleSourceBacklog &&
         request.revision >= recent_revisions_.front().second;
}

Task<bool> ShardService::wait_for_update(const HeartbeatRequest& request, ShardSession& session,
                                         TimePoint deadline) {
  const uint64_t heartbeat_count = session.heartbeat_count;
  const MapState& state = controller_.get_map();
  if (request.awaited_revision > request.revision) {
    co_await controller_.cache.get_change_signal().wait_until(
        deadline, [&] { return state.get_revision() >= request.awaited_revision; });
    co_return session.heartbeat_count == heartbeat_count;
  }
  const auto has_changed = [&](const DiskReport& report) {
    return state.has_changed_extents(report.disk, request.revision);
  };
  if (std::ranges::any_of(request.disks, has_changed) ||
      state.has_changed_volumes(list_disks(request), request.revision) ||
      co_await session.map_changed.wait_until(deadline)) {
    if (session.heartbeat_count != heartbeat_count) co_return false;
    const TimePoint push_time = controller_.replicas.reserve_map_push(deadline);
    if (push_time > get_now()) co_await sleep_until(push_time);
  }
  co_return session.heartbeat_count == heartbeat_count;
}

Result<HeartbeatAnswer> ShardService::make_update(const HeartbeatRequest& request) const {
  // A recovery can have started during the long poll, and its deletions must reach no shard.
  if (!controller_.recovery.includes_view(request)) {
    return make_error(ErrorCode::retry, "the map was lost or rolled back");
  }
  const MapState& state = controller_.get_map();
  HeartbeatRequest::Response update{.revision = state.get_revision(),
                                    .settings = state.get_settings()};
  update.cluster = state.get_cluster();
  update.is_busy = controller_.replicas.is_busy_with_moves();
  if (request.address_cursor) update.addresses = list_addresses(state, *request.address_cursor);
  ExtentSet extents;
  size_t page_extent_count = 0;
  const auto choose_update_kind = [&](DiskId disk) {
    if (contains_disk(request.unloaded_disks, disk)) {
      page_extent_count += 1 + state.get_disk_extents(disk).size();
      const bool is_included =
          disk == request.unloaded_disks.front() || page_extent_count <= snapshot_page_size_;
      return is_included ? UpdateKind::snapshot : UpdateKind::deferred;
    }
    const bool has_changes =
        !(request.needs_snapshot && request.unloaded_disks.empty()) &&
        state.collect_changed_extents(disk, get_view_revision(request), extents);
    return has_changes ? UpdateKind::changes : UpdateKind::snapshot;
  };
  update.disks.reserve(request.disks.size());
  for (const DiskReport& report : request.disks) {
    DiskInstruction& instruction = update.disks.emplace_back(report.disk);
    instruction.is_revoked = is_revoked(state, request, report.disk);
    if (const DiskRecord* record = state.find_disk(report.disk)) {
      instruction.is_flagged = record->is_flagged();
      instruction.is_slow = record->is_slow;
      instruction.is_removed = record->presence == DiskPresence::removed;
    }
    instruction.update_kind = choose_update_kind(report.disk);
    if (instruction.update_kind != UpdateKind::snapshot) continue;
    const DiskExtents all = state.get_disk_extents(report.disk);
    extents.reserve(extents.size() + all.size());
    extents.insert(all.begin(), all.end());
  }
  const bool is_snapshot = update.has_snapshot();
  std::optional<Revision> base_revision;
  if (!is_snapshot ||
      std::ranges::count(update.disks, UpdateKind::changes, &DiskInstruction::update_kind) > 0) {
    base_revision = get_view_revision(request);
  }
  for (const ExtentId extent : list_accounted_extents(state, request)) extents.insert(extent);
  VolumeSet volumes(std::min(extents.size(), state.get_volumes().size()));
  update.extents.reserve(extents.size());
  state.visit_entries(extents, [&](ExtentId extent, const ExtentEntry* entry) {
    volumes.insert(extent.volume);
    update.extents.push_back({extent, entry != nullptr ? std::optional(*entry) : std::nullopt});
  });
  if (base_revision) state.collect_changed_volumes(list_disks(request), *base_revision, volumes);
  update.copies = records_.make_update(request, is_snapshot, base_revision);
  const auto add_name = [&](const VolumeRecord& volume) {
    update.volume_names.push_back({volume.id, volume.get_served_name()});
  };
  for (const VolumeId id : state.list_renamed_volumes(get_view_revision(request))) {
    add_name(*state.find_volume(id));
  }
  if (update.copies) {
    return HeartbeatAnswer{
        std::move(update), records_.share_volume_records(volumes),
        request.accepts_omitted_records ? controller_.record_page_bytes : SIZE_MAX};
  }
  update.timeline = state.find_timeline(update.revision);
  for (const VolumeId id : volumes) {
    if (const VolumeRecord* volume = state.find_volume(id)) {
      update.generations.push_back({id, volume->generation});
      add_name(*volume);
    }
  }
  return HeartbeatAnswer{std::move(update)};
}

}  // namespace evac
