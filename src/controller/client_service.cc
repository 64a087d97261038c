#include "controller/client_service.h"

#include "base/log.h"
#include "controller/placement.h"
#include "protocol/access.h"

namespace evac {
namespace {

/// An outdated map is safe to serve, but a controller with a current one should answer first.
constexpr Duration kOutdatedAnswerDelay = 250ms;
/// A disk that this controller finds healthy is replaced once a client has failed to reach it for
/// this long, which happens in a partial network partition.
constexpr Duration kUnreachableTimeout = 1500ms;
constexpr Duration kGenerationPropagationTimeout = 500ms;
/// Room for growth on the disk that takes an extent from a full one.
constexpr uint64_t kGrowthBytes = 4 * kBlockSize;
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
    : controller_(controller) {
  server.add_method(*this, &ClientService::open_volume);
  server.add_method(*this, &ClientService::attach_volume);
  server.add_method(*this, &ClientService::lookup_extents);
  server.add_method(*this, &ClientService::lookup_disks);
  server.add_method(*this, &ClientService::replace_replica);
  server.add_method(*this, &ClientService::report_latency);
  server.add_method(*this, &ClientService::list_volumes);
}

/// A volume that does not exist passes, so that its former client is told so.
Result<void> ClientService::authorize_volume(const RpcPeer& peer, VolumeId id) const {
  const VolumeRecord* volume = controller_.get_map().find_volume(id);
  return volume != nullptr ? check_volume_access(peer.identity, volume->name) : Result<void>();
}

Task<Result<void>> ClientService::wait_for_map(Revision minimum_revision) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(minimum_revision));
  if (!controller_.cache.is_fresh()) {
    co_await controller_.cache.get_change_signal().wait_for(kOutdatedAnswerDelay);
  }
  co_return {};
}

Task<Result<OpenVolumeRequest::Response>> ClientService::open_volume(
    const OpenVolumeRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_volume_access(peer->identity, request.name));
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

  // Not needed for safety: it makes the previous writer's next write fail on every extent.
  const TimePoint deadline = get_now() + kGenerationPropagationTimeout;
  const Fleet& fleet = controller_.fleet;
  for (size_t index = 0; has_previous_writer && index < fleet.get_disks().size(); ++index) {
    const FleetDisk& disk = fleet.get_disks()[index];
    while (fleet.is_responsive(disk) && disk.session->revision < revision && get_now() < deadline) {
      co_await sleep_for(1ms);
    }
  }
  co_return EmptyResponse{};
}

std::vector<DiskLocation> ClientService::locate_disks(const auto& disks) const {
  std::vector<DiskLocation> locations;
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
  boost::unordered_flat_set<DiskId> disks;
  for (uint32_t offset = 0; offset < std::min(count, LookupExtentsRequest::kMaximumCount);
       ++offset) {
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
  co_return collect_entries(request.first, request.count);
}

Task<Result<LookupDisksRequest::Response>> ClientService::lookup_disks(
    const LookupDisksRequest& request) {
  EVAC_CO_TRY(co_await wait_for_map(Revision::none));
  co_return LookupDisksRequest::Response{locate_disks(request.disks)};
}

Task<Result<ReplaceReplicaRequest::Response>> ClientService::replace_replica(
    const ReplaceReplicaRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await wait_for_map(request.minimum_revision));
  EVAC_CO_TRY(authorize_volume(*peer, request.extent.volume));
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(request.extent));
  if (observed.entry.epoch == request.epoch &&
      contains_disk(observed.entry.get_write_set(), request.disk)) {
    const Result<void> result = co_await start_replacement(request, observed);
    if (!result && result.error().code != ErrorCode::conflict) {
      co_return std::unexpected(result.error());
    }
  }
  co_return collect_entries(request.extent, 1);
}

Task<Result<void>> ClientService::start_replacement(const ReplaceReplicaRequest& request,
                                                    const ObservedEntry& observed) {
  const Fleet& fleet = controller_.fleet;
  const bool is_writable = fleet.is_writable(fleet.get_disk(request.disk));
  const bool is_refusing =
      request.cause == ErrorCode::no_space || request.cause == ErrorCode::io_error ||
      (request.cause != ErrorCode::timeout && request.failure_duration >= kUnreachableTimeout);
  if (is_writable && !is_refusing) co_return {};

  PlacementRequest placement{.size_bytes = kGrowthBytes, .excluded_disk = request.disk};
  if (request.cause == ErrorCode::no_space) {
    placement.space_class = SpaceClass::client;
    placement.size_bytes =
        std::min(EVAC_CO_TRY(co_await controller_.query_extent_size(request.extent, observed)) +
                     kGrowthBytes,
                 controller_.get_map().get_cluster()->get_extent_size());
  }
  const ReplicaSet target =
      Placement(fleet, controller_.get_map()).choose_write_set(observed.entry, placement);
  if (contains_disk(target, request.disk)) {
    co_return make_error(ErrorCode::no_space,
                         "no other server has a working disk with {} free bytes for the third copy",
                         placement.size_bytes);
  }
  log_message(LogLevel::debug, "replacing a replica for a client: extent={} disk={} cause={}",
              request.extent, request.disk, std::to_underlying(request.cause));
  co_return co_await controller_.committer.commit(
      {request.extent,
       observed.entry.start_transition(target, is_writable ? request.disk : DiskId::none)},
      true);
}

Task<Result<EmptyResponse>> ClientService::report_latency(const ReportLatencyRequest& request) {
  EVAC_CO_TRY(validate_histogram(request.reads));
  EVAC_CO_TRY(validate_histogram(request.writes));
  controller_.latency.record_report(request);
  co_return EmptyResponse{};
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
