#include "controller/services/ownership_service.h"

#include "base/log.h"
#include "controller/map/volume_update.h"
#include "controller/services/fence_wait.h"
#include "map/host_caches.h"
#include "map/owner_aliases.h"
#include "map/volume_layout.h"
#include "protocol/access.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr Duration kTickInterval = 500ms;
constexpr Duration kReleaseCheckInterval = 50ms;
/// Every client that reaches a new controller has sent it a report within this time.
constexpr Duration kFirstReportTimeout = kSessionReportInterval + 250ms;
constexpr Duration kGenerationPropagationTimeout = 2 * kRevisionDeliveryTimeout;
/// The time in which a controller that hears from an owner withdraws a challenge.
constexpr Duration kChallengeTimeout = 1s;

/// Returns whether `request` supersedes an unconfirmed writer that can have written since the open.
bool needs_confirmation(const AttachVolumeRequest& request, const VolumeRecord& volume) {
  return request.confirmed_generation && *request.confirmed_generation < volume.generation &&
         (!request.observed_owner.empty() || (volume.generation != request.observed_generation &&
                                              volume.generation != request.generation));
}

/// Like RpcServer::add_method, and adds the revoked serials that the sender lacks to the response.
template <typename Response, typename Request>
void add_method_with_revocations(
    RpcServer& server, const CertificateRegistry* certificates, OwnershipService* service,
    Task<Result<Response>> (OwnershipService::*method)(const Request&, const RpcServer::Peer&)) {
  server.add_handler<Request>(
      [=](const Request& request, const RpcServer::Peer& peer) -> Task<Result<Response>> {
        Result<Response> response = co_await (service->*method)(request, peer);
        if (response && certificates != nullptr && request.revocation_digest &&
            request.revocation_digest != certificates->get_revocation_digest()) {
          response->revoked_serials = certificates->list_revoked_serials();
        }
        co_return response;
      });
}

}  // namespace

OwnershipService::OwnershipService(ControllerState& controller, RpcServer& server,
                                   const ControllerOptions& options)
    : controller_(controller), sessions_(options) {
  const CertificateRegistry* certificates = options.certificates.get();
  add_method_with_revocations(server, certificates, this, &OwnershipService::open_volume);
  server.add_method(*this, &OwnershipService::attach_volume);
  server.add_method(*this, &OwnershipService::release_volume);
  server.add_method(*this, &OwnershipService::mark_settled);
  server.add_method(*this, &OwnershipService::update_host_cache);
  add_method_with_revocations(server, certificates, this, &OwnershipService::report_sessions);
  controller.cache.add_listener([this](const MapState::Changes& changes) {
    if (!start_time_) {
      start_time_ = get_now();
      last_volume_at_start_ = controller_.get_map().get_last_volume_id();
    }
    for (const VolumeId id : changes.volumes) observe_volume(id);
  });
}

Task<void> OwnershipService::count_serving_time() {
  const Fleet& fleet = controller_.fleet;
  while (true) {
    const TimePoint start_time = get_now();
    co_await sleep_for(kTickInterval);
    const bool is_serving =
        controller_.get_map().get_cluster() && controller_.cache.is_fresh() &&
        controller_.check_reconciled() &&
        std::ranges::any_of(fleet.get_disks(), std::bind_front(&Fleet::is_responsive, &fleet));
    // A pause of this process hardly counts.
    const Duration elapsed = std::min(get_now() - start_time, 2 * kTickInterval);
    if (is_serving) sessions_.advance_time(controller_.get_map(), elapsed);
  }
}

Task<Result<OpenVolumeRequest::Response>> OwnershipService::open_volume(
    const OpenVolumeRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_volume_access(peer->identity, request.name));
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await volume_requests_.admit_request());
  const auto find_volume = [&](const MapState& state) -> Result<VolumeRecord> {
    EVAC_TRY(controller_.check_reconciled());
    EVAC_TRY(controller_.recovery.check_confirmed());
    const VolumeRecord* volume = state.find_volume(request.name);
    if (volume == nullptr || volume->state != VolumeState::ready) {
      return make_error(ErrorCode::not_found, "volume '{}' does not exist", request.name);
    }
    if (volume->is_layout_unknown) {
      return make_error(ErrorCode::not_found,
                        "no disk records the stripes of volume '{}'; start the missing servers and "
                        "run `evac map reconcile`",
                        request.name);
    }
    return *volume;
  };
  const bool is_reader = request.is_read_only || is_read_only(peer->identity);
  const auto needs_generation = [&](const VolumeRecord& volume) {
    return !volume.is_shared && !is_reader;
  };
  const Revision revision = EVAC_CO_TRY(co_await controller_.cache.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        VolumeRecord volume = EVAC_TRY(find_volume(state));
        if (!needs_generation(volume)) return {};
        transaction.changes.push_back(encode_record(kSequenceKey, get_random().draw_uuid()));
        const std::string previous_encoding = encode_value(volume);
        if (request.cache_id != HostCacheId::none) {
          record_host_open(volume, request.cache_id, request.open_id,
                           request.held_generation == volume.generation);
        }
        if (encode_value(volume) != previous_encoding)
          add_volume_change(transaction, state, volume);
        return {};
      }));
  const MapState& state = controller_.get_map();
  const VolumeRecord volume = EVAC_CO_TRY(find_volume(state));
  co_return OpenVolumeRequest::Response{
      *state.get_cluster(),
      volume,
      needs_generation(volume) ? Generation{std::to_underlying(revision)} : Generation::none,
      state.get_revision(),
      is_reader,
      sessions_.resolve_owner_name(volume, *peer, request.client, {})};
}

Task<Result<AttachVolumeRequest::Response>> OwnershipService::attach_volume(
    const AttachVolumeRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(controller_.recovery.check_confirmed());
  Semaphore::Permit permit = EVAC_CO_TRY(co_await volume_requests_.admit_request());
  std::string client;
  const OwnershipClaim claim{request.generation, request.observed_generation,
                             request.observed_owner, request.was_fenced};
  VolumeRecord previous;
  bool needs_fence = false;
  AttachVolumeRequest::Response response;
  const auto grant_claim = [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
    EVAC_TRY(check_volume_access(peer->identity, volume.name));
    const MapState& state = controller_.get_map();
    if (volume.is_shared || claim.generation == Generation::none ||
        std::to_underlying(claim.generation) > std::to_underlying(state.get_revision())) {
      return make_error(ErrorCode::invalid_argument,
                        "generation={} was not allocated for volume '{}'", claim.generation,
                        volume.name);
    }
    previous = volume;
    client = sessions_.resolve_owner_name(volume, *peer, request.client, request.hosts);
    response = {.is_held = request.held_generation != Generation::none};
    if (response.is_held) {
      if (request.held_generation == volume.generation) return {};
      return make_error(ErrorCode::fenced, "generation={} is below {}", request.held_generation,
                        volume.generation);
    }
    EVAC_TRY(take_ownership(volume, client, claim));
    if (needs_confirmation(request, previous)) {
      volume = previous;
      response.unconfirmed_generation = volume.generation;
      return {};
    }
    record_owner_aliases(volume, sessions_.list_aliases(*peer, request.client, request.hosts));
    if (request.cache_id != HostCacheId::none) {
      advance_host_cache(volume, request.cache_id);
    }
    if (!previous.has_owner() && previous.former_owner != client) {
      transaction.changes.push_back(encode_event(
          "owned", DiskId::none, fmt::format("{} took volume '{}'", client, volume.name)));
    }
    needs_fence = volume.has_unconfirmed_fence;
    response.owner = client;
    response.is_settled = volume.is_settled();
    response.unfinished_generation = volume.unfinished_generation;
    response.earlier_unfinished_generation = volume.earlier_unfinished_generation;
    return {};
  };
  const Result<Revision> revision =
      co_await update_volume(controller_.cache, request.volume, grant_claim);
  permit.reset();
  if (!revision) {
    if (revision.error().code == ErrorCode::fenced && previous.has_owner() &&
        previous.owner != client && std::ranges::count(previous.fenced_owners, client) == 0 &&
        is_owner_silent(previous.id) && co_await displace_owner(previous, client)) {
      co_return make_error(ErrorCode::fenced,
                           "write refused: volume '{}' was owned by {}, which is unreachable and "
                           "has now been fenced; reconnect to write",
                           previous.name, previous.owner);
    }
    co_return std::unexpected(revision.error());
  }

  if (response.unconfirmed_generation != Generation::none) co_return response;

  // The previous writer's next write is then refused, instead of having an unknown outcome.
  const TimePoint deadline = get_now() + kGenerationPropagationTimeout;
  const Fleet& fleet = controller_.fleet;
  // Replicas take the generation of a restricted client only from the map.
  const bool needs_propagation = needs_fence || is_restricted(peer->identity);
  for (size_t index = 0; needs_propagation && index < fleet.get_disks().size(); ++index) {
    const FleetDisk& disk = fleet.get_disks()[index];
    if (disk.session->revision >= *revision) continue;
    co_await fleet.wait_for_view(disk.record.id, *revision, deadline);
    if (get_now() >= deadline) break;
  }
  if (!needs_fence) co_return response;
  if (const Result<void> fence = co_await confirm_fence(controller_, request.volume, *revision);
      !fence) {
    log_message(LogLevel::warning, "the first write of client={} to volume '{}' waits: {}", client,
                previous.name, fence.error().message);
    co_return std::unexpected(fence.error());
  }
  fence_updates_.spawn(record_confirmed_fence(request.volume, claim.generation));
  co_return response;
}

Task<void> OwnershipService::record_confirmed_fence(VolumeId id, Generation generation) {
  // After a failure, the next writer confirms the fence again.
  std::ignore = co_await update_volume(controller_.cache, id,
                                       [&](VolumeRecord& volume, Transaction&) -> Result<void> {
                                         if (volume.generation == generation)
                                           volume.has_unconfirmed_fence = false;
                                         return {};
                                       });
}

Task<Result<EmptyResponse>> OwnershipService::release_volume(const ReleaseVolumeRequest& request,
                                                             const RpcServer::Peer& peer) {
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await volume_requests_.admit_request());
  VolumeRecord pending;
  std::set<Uuid> instances;
  EVAC_CO_TRY(co_await update_volume(
      controller_.cache, request.volume, [&](VolumeRecord& volume, Transaction&) -> Result<void> {
        EVAC_TRY(check_volume_access(peer->identity, volume.name));
        instances.clear();
        const bool is_owner = close_writer(volume, request.generation, request.has_failed_write,
                                           request.has_unanswered_write) ||
                              volume.owner == sessions_.resolve_owner_name(
                                                  volume, *peer, request.client, request.hosts);
        for (const Generation claim : request.unanswered_claims) {
          withdraw_claim(volume, claim);
        }
        if (is_owner && request.is_completed &&
            request.generation == volume.unfinished_generation) {
          sessions_.record_completed_writer(volume.id, request.generation);
        }
        if (!is_owner || !is_release_pending(volume)) return {};
        pending = volume;
        instances = sessions_.find_owner_instances(volume, request);
        if (!instances.empty()) return {};
        EVAC_TRY(check_reports_complete(volume.id));
        release_ownership(volume, volume.generation);
        return {};
      }));
  if (!instances.empty()) {
    release_checks_.spawn(recheck_release(std::move(pending), request, std::move(instances)));
  }
  co_return EmptyResponse{};
}

Task<void> OwnershipService::recheck_release(VolumeRecord pending, ReleaseVolumeRequest request,
                                             std::set<Uuid> instances) {
  const Duration end_time = sessions_.get_time() + kReportLifetime;
  const auto is_interrupted = [&](Uuid instance) {
    return sessions_.is_owner_interrupted(pending, instance);
  };
  while (!instances.empty()) {
    if (sessions_.get_time() > end_time) co_return;
    co_await sleep_for(kReleaseCheckInterval);
    if (std::ranges::any_of(instances, is_interrupted)) co_return;
    instances = sessions_.find_owner_instances(pending, request);
  }
  const auto complete_release = [&](VolumeRecord& volume, Transaction&) -> Result<void> {
    EVAC_TRY(check_reports_complete(volume.id));
    if (sessions_.find_owner_instances(pending, request).empty()) {
      release_ownership(volume, pending.generation);
    }
    return {};
  };
  while (true) {
    const auto revision = co_await update_volume(controller_.cache, pending.id, complete_release);
    if (revision || !is_transient(revision.error().code)) break;
    co_await sleep_for(kTickInterval);
  }
}

Task<Result<EmptyResponse>> OwnershipService::update_host_cache(
    const UpdateHostCacheRequest& request, const RpcServer::Peer& peer) {
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await volume_requests_.admit_request());
  const bool has_written = request.writer_generation != Generation::none;
  EVAC_CO_TRY(co_await update_volume(
      controller_.cache, request.volume, [&](VolumeRecord& volume, Transaction&) -> Result<void> {
        EVAC_TRY(check_volume_access(peer->identity, volume.name));
        if (request.is_closed) {
          remove_host_cache(volume, request.cache_id,
                            has_written ? std::nullopt : std::optional(request.open_id));
        } else if (request.uncompared_generation != Generation::none) {
          add_host_cache(volume,
                         {request.cache_id, request.uncompared_generation, request.open_id});
        } else {
          confirm_host_cache(volume, request.cache_id,
                             std::min(request.writer_generation, volume.generation));
          clear_provisional_open(volume, request.open_id);
        }
        return {};
      }));
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> OwnershipService::mark_settled(const MarkSettledRequest& request,
                                                           const RpcServer::Peer& peer) {
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await volume_requests_.admit_request());
  EVAC_CO_TRY(co_await update_volume(
      controller_.cache, request.volume, [&](VolumeRecord& volume, Transaction&) -> Result<void> {
        EVAC_TRY(check_volume_access(peer->identity, volume.name));
        const ClusterRecord& cluster = *controller_.get_map().get_cluster();
        if (volume.generation == request.generation &&
            VolumeLayout(cluster, volume).count_extents(volume.size_bytes) <=
                request.extent_count) {
          volume.settled_generation = request.generation;
        }
        return {};
      }));
  co_return EmptyResponse{};
}

Task<Result<ReportSessionsRequest::Response>> OwnershipService::report_sessions(
    const ReportSessionsRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(Revision::none));
  EVAC_CO_TRY(controller_.check_reconciled());
  const MapState& state = controller_.get_map();
  sessions_.record_report(state, peer, request);
  ReportSessionsRequest::Response response{
      {}, state.get_revision(), sessions_.resolve_sender_host(*peer)};
  response.controller_name = sessions_.get_controller_name();
  for (const SessionReport& session : request.sessions) {
    const VolumeRecord* volume = state.find_volume(session.volume);
    response.statuses.push_back(
        volume != nullptr && volume->state == VolumeState::ready &&
                check_volume_access(peer->identity, volume->name)
            ? SessionStatus{false, volume->generation, volume->settled_generation, volume->owner,
                            volume->name, volume->size_bytes, volume->former_owner,
                            volume->preceding_generation,
                            sessions_.get_completed_generation(volume->id), volume->fenced_owners,
                            volume->unfinished_generation, volume->host_caches,
                            volume->host_cache_history}
            : SessionStatus{.is_deleted = true});
  }
  co_return response;
}

Result<void> OwnershipService::check_reports_complete(VolumeId id) const {
  if (id > last_volume_at_start_ || get_now() > *start_time_ + kFirstReportTimeout) return {};
  return make_error(ErrorCode::retry, "the controller has not heard from all clients yet");
}

bool OwnershipService::is_owner_silent(VolumeId id) const {
  // The owner can have been reachable until its next report was due.
  return sessions_.get_owner_silence(id) > kOwnerTimeout + kSessionReportInterval;
}

Task<Result<void>> OwnershipService::displace_owner(VolumeRecord observed, std::string client) {
  const auto check_unchanged = [&](const VolumeRecord& volume) -> Result<void> {
    if (volume.generation == observed.generation && volume.owner == observed.owner &&
        is_owner_silent(volume.id)) {
      return {};
    }
    return make_error(ErrorCode::conflict, "the owner of volume={} is not silent", volume.id);
  };
  EVAC_CO_TRY(co_await update_volume(controller_.cache, observed.id,
                                     [&](VolumeRecord& volume, Transaction&) {
                                       ++volume.challenge_count;
                                       return check_unchanged(volume);
                                     }));
  co_await sleep_for(kChallengeTimeout);
  EVAC_CO_TRY(co_await update_volume(
      controller_.cache, observed.id,
      [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
        if (std::ranges::count(volume.fenced_owners, observed.owner) > 0) return {};
        EVAC_TRY(check_unchanged(volume));
        evict_owner(volume, controller_.get_map().get_revision());
        transaction.changes.push_back(
            encode_event("fenced", DiskId::none,
                         fmt::format("{} displaced the unreachable owner {} from volume '{}'",
                                     client, observed.owner, volume.name)));
        return {};
      }));
  co_return {};
}

void OwnershipService::observe_volume(VolumeId id) {
  const VolumeRecord* volume = controller_.get_map().find_volume(id);
  if (volume == nullptr || !volume->has_owner()) return sessions_.forget_volume(id);
  sessions_.observe_owner(*volume);
  if (volume->challenge_count > 0 && sessions_.has_owner_report(id)) {
    withdrawals_.spawn(withdraw_challenge(id));
  }
}

Task<void> OwnershipService::withdraw_challenge(VolumeId id) {
  // After a failure the owner is displaced, which is safe.
  std::ignore = co_await update_volume(controller_.cache, id,
                                       [](VolumeRecord& volume, Transaction&) -> Result<void> {
                                         volume.challenge_count = 0;
                                         return {};
                                       });
}

}  // namespace evac
