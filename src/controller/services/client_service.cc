#include "controller/services/client_service.h"

#include "protocol/access.h"

namespace evac {
namespace {

constexpr Duration kGenerationPropagationTimeout = 500ms;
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
    : controller_(controller),
      lookups_(controller.cache.get_view(), server),
      replacer_(controller) {
  server.add_method(*this, &ClientService::open_volume);
  server.add_method(*this, &ClientService::attach_volume);
  server.add_method(*this, &ClientService::replace_replica);
  server.add_method(*this, &ClientService::report_latency);
  server.add_method(*this, &ClientService::list_volumes);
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
        EVAC_TRY(lookups_.authorize_volume(*peer, request.volume));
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

Task<Result<ReplaceReplicaRequest::Response>> ClientService::replace_replica(
    const ReplaceReplicaRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await lookups_.wait_for_map(request.minimum_revision));
  EVAC_CO_TRY(lookups_.authorize_volume(*peer, request.extent.volume));
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(request.extent));
  if (observed.entry.epoch == request.epoch &&
      contains_disk(observed.entry.get_write_set(), request.disk)) {
    const Result<void> result = co_await replacer_.start_replacement(request, observed);
    if (!result && result.error().code != ErrorCode::conflict) {
      co_return std::unexpected(result.error());
    }
  }
  co_return controller_.cache.get_view().collect_entries(request.extent, 1);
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
