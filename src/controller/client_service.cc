#include "controller/client_service.h"

#include "protocol/access.h"

namespace evac {
namespace {

/// An outdated map is safe to serve, but a controller with a current one should answer first.
constexpr Duration kOutdatedAnswerDelay = 250ms;
constexpr Duration kGenerationPropagationTimeout = 500ms;
/// A lookup of more entries or disks costs more than its system calls.
constexpr size_t kSmallLookupSize = 16;
/// While the leader is busy with moves, it refuses a share of the lookups. A client stays with the
/// controller that answers instead, and loses one retry delay if there is none.
constexpr double kBusyRefusalShare = 0.25;
/// Above what one client thread completes between two reports.
constexpr uint64_t kMaximumReportedOperations = 1'000'000;

Result<void> validate_histogram(const LatencyHistogram& histogram) {
  uint64_t remaining_count = kMaximumReportedOperations;
  for (const uint64_t count : histogram.bucket_counts) {
    if (count > remaining_count) {
      return make_error(ErrorCode::invalid_argument, "a latency report exceeds {} operations",
                        kMaximumReportedOperations);
    }
    remaining_count -= count;
  }
  return {};
}

}  // namespace

ClientService::ClientService(ControllerState& controller, RpcServer& server)
    : controller_(controller), replacer_(controller) {
  server.add_method(*this, &ClientService::open_volume);
  server.add_method(*this, &ClientService::attach_volume);
  server.add_method(*this, &ClientService::lookup_extents);
  server.add_method(*this, &ClientService::lookup_disks);
  server.add_method(*this, &ClientService::replace_replica);
  server.add_method(*this, &ClientService::report_latency);
  server.add_method(*this, &ClientService::list_volumes);
  server.set_low_priority<OpenVolumeRequest>();
  server.set_low_priority<LookupExtentsRequest>();
  server.set_low_priority<LookupDisksRequest>();
  server.set_low_priority<ReportLatencyRequest>();
}

/// A volume that does not exist passes, so that its former client is told so.
Result<void> ClientService::authorize_volume(const RpcPeer& peer, VolumeId id) const {
  if (!peer.identity) return {};
  const VolumeRecord* volume = controller_.get_map().find_volume(id);
  return volume != nullptr ? check_volume_access(peer.identity, volume->name) : Result<void>();
}

Task<Result<void>> ClientService::wait_for_map(Revision minimum_revision) {
  const MapState& state = controller_.get_map();
  if (state.get_revision() < minimum_revision || !state.get_cluster()) {
    EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(minimum_revision));
  }
  if (!controller_.cache.is_fresh()) {
    co_await controller_.cache.get_change_signal().wait_for(kOutdatedAnswerDelay);
  }
  co_return {};
}

Task<Result<Semaphore::Permit>> ClientService::admit_lookup(size_t item_count) {
  if (controller_.is_busy_with_moves() && get_random().draw_bool(kBusyRefusalShare)) {
    co_return make_error(ErrorCode::retry, "the leader is busy with moves");
  }
  if (item_count <= kSmallLookupSize) co_return Semaphore::Permit();
  co_return co_await large_lookups_.admit_request();
}

Task<Result<OpenVolumeRequest::Response>> ClientService::open_volume(
    const OpenVolumeRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_volume_access(peer->identity, request.name));
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await volume_requests_.admit_request());
  const auto find_volume = [&](const MapState& state) -> Result<VolumeRecord> {
    EVAC_TRY(controller_.check_reconciled());
    const VolumeRecord* volume = state.find_volume(request.name);
    if (volume != nullptr && volume->state == VolumeState::ready) return *volume;
    return make_error(ErrorCode::not_found, "volume '{}' does not exist", request.name);
  };
  const Revision revision = EVAC_CO_TRY(co_await controller_.cache.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        if (!EVAC_TRY(find_volume(state)).is_shared) {
          transaction.changes.push_back(encode_record(kSequenceKey, get_random().draw_uuid()));
        }
        return {};
      }));
  const MapState& state = controller_.get_map();
  const VolumeRecord volume = EVAC_CO_TRY(find_volume(state));
  co_return OpenVolumeRequest::Response{
      *state.get_cluster(), volume,
      volume.is_shared ? Generation::none : Generation{std::to_underlying(revision)},
      state.get_revision()};
}

Task<Result<EmptyResponse>> ClientService::attach_volume(const AttachVolumeRequest& request,
                                                         const RpcServer::Peer& peer) {
  Semaphore::Permit permit = EVAC_CO_TRY(co_await volume_requests_.admit_request());
  bool has_previous_writer = false;
  const Revision revision = EVAC_CO_TRY(co_await controller_.cache.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        EVAC_TRY(authorize_volume(*peer, request.volume));
        const VolumeRecord* stored = state.find_volume(request.volume);
        if (stored == nullptr || stored->state != VolumeState::ready) {
          return make_error(ErrorCode::not_found, "volume={} was deleted", request.volume);
        }
        if (stored->is_shared ||
            std::to_underlying(request.generation) > std::to_underlying(state.get_revision())) {
          return make_error(ErrorCode::invalid_argument,
                            "generation={} was not allocated for volume '{}'", request.generation,
                            stored->name);
        }
        if (stored->generation > request.generation) {
          return make_error(ErrorCode::fenced,
                            "write refused: a later connection has attached to volume '{}' "
                            "(generation={} is below {}); reconnect to write",
                            stored->name, request.generation, stored->generation);
        }
        has_previous_writer = stored->generation != Generation::none;
        if (stored->generation == request.generation) return {};
        VolumeRecord volume = *stored;
        volume.generation = request.generation;
        add_guarded_change(transaction, state, encode_record(make_volume_key(volume.id), volume));
        return {};
      }));
  permit.reset();

  // Not needed for safety: it makes the previous writer's next write fail on every extent.
  const TimePoint deadline = get_now() + kGenerationPropagationTimeout;
  const Fleet& fleet = controller_.fleet;
  for (size_t index = 0; has_previous_writer && index < fleet.get_disks().size(); ++index) {
    const FleetDisk& disk = fleet.get_disks()[index];
    if (disk.session->revision >= revision) continue;
    co_await fleet.wait_for_view(disk.record.id, revision, deadline);
    if (get_now() >= deadline) break;
  }
  co_return EmptyResponse{};
}

std::vector<DiskLocation> ClientService::locate_disks(const auto& disks) const {
  std::vector<DiskLocation> locations;
  locations.reserve(disks.size());
  for (const DiskId disk : disks) {
    if (const DiskRecord* record = controller_.get_map().find_disk(disk)) {
      locations.push_back(
          {disk, record->address, record->presence, controller_.get_map().get_revision()});
    }
  }
  return locations;
}

Result<LookupExtentsRequest::Response> ClientService::collect_entries(ExtentId first,
                                                                      uint32_t count) const {
  const MapState& state = controller_.get_map();
  EVAC_TRY(controller_.observe_entry(first));
  LookupExtentsRequest::Response response{state.get_revision()};
  count = std::min(count, LookupExtentsRequest::kMaximumCount);
  response.entries.reserve(count);
  boost::unordered_flat_set<DiskId> disks(kReplicaCount * count);
  for (uint32_t offset = 0; offset < count; ++offset) {
    const ExtentEntry* entry = state.find_entry({first.volume, first.index + offset});
    if (entry == nullptr) break;
    response.entries.push_back(*entry);
    for (const DiskId disk : entry->get_members()) disks.insert(disk);
  }
  response.disks = locate_disks(disks);
  return response;
}

Task<Result<LookupExtentsRequest::Response>> ClientService::lookup_extents(
    const LookupExtentsRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await wait_for_map(request.minimum_revision));
  EVAC_CO_TRY(authorize_volume(*peer, request.first.volume));
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await admit_lookup(request.count));
  co_return collect_entries(request.first, request.count);
}

Task<Result<LookupDisksRequest::Response>> ClientService::lookup_disks(
    const LookupDisksRequest& request) {
  EVAC_CO_TRY(co_await wait_for_map(Revision::none));
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await admit_lookup(request.disks.size()));
  co_return LookupDisksRequest::Response{locate_disks(request.disks)};
}

Task<Result<ReplaceReplicaRequest::Response>> ClientService::replace_replica(
    const ReplaceReplicaRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await wait_for_map(request.minimum_revision));
  EVAC_CO_TRY(authorize_volume(*peer, request.extent.volume));
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(request.extent));
  if (observed.entry.epoch == request.epoch &&
      contains_disk(observed.entry.get_write_set(), request.disk)) {
    const Result<void> result = co_await replacer_.start_replacement(request, observed);
    if (!result && result.error().code != ErrorCode::conflict) {
      co_return std::unexpected(result.error());
    }
  }
  co_return collect_entries(request.extent, 1);
}

Task<Result<ReportLatencyRequest::Response>> ClientService::report_latency(
    const ReportLatencyRequest& request) {
  EVAC_CO_TRY(validate_histogram(request.reads));
  EVAC_CO_TRY(validate_histogram(request.writes));
  co_return ReportLatencyRequest::Response{controller_.latency.record_report(request)};
}

Task<Result<ListVolumesRequest::Response>> ClientService::list_volumes(
    const ListVolumesRequest& /*request*/, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  const MapState& state = controller_.get_map();
  ListVolumesRequest::Response response{*state.get_cluster(), {}, state.get_revision()};
  for (const auto& [id, volume] : state.get_volumes()) {
    if (volume.state == VolumeState::ready && check_volume_access(peer->identity, volume.name)) {
      response.volumes.push_back(volume);
    }
  }
  std::ranges::sort(response.volumes, {}, &VolumeRecord::name);
  co_return response;
}

}  // namespace evac
