#include "controller/services/ownership_service.h"

#include "base/log.h"
#include "controller/map/volume_update.h"
#include "controller/services/fence_wait.h"
#include "map/snapshots.h"
#include "protocol/access.h"
#include "protocol/heartbeat_timing.h"
#include "protocol/session_concealment.h"

namespace evac {
namespace {

constexpr Duration kServingTickInterval = 500ms;
constexpr Duration kClaimPropagationTimeout = 2 * kRevisionDeliveryTimeout;

Result<void> validate_session_header(const SessionHeader& header, const VolumeRecord& volume) {
  if (volume.is_shared) {
    return make_error(ErrorCode::invalid_argument, "shared volume '{}' has no writer sessions",
                      volume.name);
  }
  // Everybody knows kMigratedWriterToken, and only attachments, which do not migrate, have it.
  if (header.token.id != TokenId::none && header.activation_id != Uuid() &&
      std::ranges::count(header.token.predecessors, kMigratedWriterToken) == 0 &&
      header.token.predecessors.size() <= kMaximumPredecessorCount) {
    return {};
  }
  return make_error(
      ErrorCode::invalid_argument, "invalid session: token={} activation={} predecessor_count={}",
      std::to_underlying(header.token.id), header.activation_id, header.token.predecessors.size());
}

bool has_claim(const VolumeRecord& volume, Uuid activation_id) {
  return volume.sessions.writer && has_activation(volume, activation_id);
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
    : controller_(controller), timeouts_(options.ownership_timeouts), names_(options) {
  const CertificateRegistry* certificates = options.certificates.get();
  add_method_with_revocations(server, certificates, this, &OwnershipService::open_volume);
  server.add_method(*this, &OwnershipService::activate_session);
  server.add_method(*this, &OwnershipService::claim_volume);
  server.add_method(*this, &OwnershipService::raise_barrier);
  server.add_method(*this, &OwnershipService::release_volume);
  add_method_with_revocations(server, certificates, this, &OwnershipService::report_sessions);
  controller.cache.add_listener([this](const MapState::Changes& changes) {
    for (const VolumeId id : changes.volumes) observe_volume(id);
  });
}

Task<void> OwnershipService::count_serving_time() {
  const Fleet& fleet = controller_.fleet;
  while (true) {
    const TimePoint start_time = get_now();
    co_await sleep_for(kServingTickInterval);
    const bool is_serving =
        controller_.get_map().get_cluster() && controller_.cache.is_fresh() &&
        controller_.check_reconciled() &&
        std::ranges::any_of(fleet.get_disks(), std::bind_front(&Fleet::is_responsive, &fleet));
    if (!is_serving) continue;
    const TimePoint now = get_now();
    // A pause of this process hardly counts.
    const auto disconnected_writers = sessions_.advance_time(
        controller_.get_map(), std::min(now - start_time, 2 * kServingTickInterval));
    for (const auto& [id, instance] : disconnected_writers) {
      fence_updates_.spawn(record_disconnection(id, instance));
    }
    // That has renewed the reports of polled clients.
    for (const VolumeId id : auto(challenged_volumes_)) {
      const VolumeRecord* volume = controller_.get_map().find_volume(id);
      if (volume != nullptr) challenger_.answer_challenge(*volume, now);
    }
  }
}

Task<void> OwnershipService::record_disconnection(VolumeId id, Uuid instance) {
  const auto apply_event = [&](VolumeRecord& volume, Transaction&) -> Result<void> {
    apply_ownership_event(volume, ProcessDisconnectionEvent{instance},
                          controller_.get_map().get_revision());
    return {};
  };
  while (true) {
    const Result<Revision> result =
        co_await update_volume(controller_.volume_committer, id, apply_event);
    if (result || !is_transient(result.error().code)) co_return;
    co_await sleep_for(kServingTickInterval);
  }
}

Task<Result<Semaphore::Permit>> OwnershipService::admit_request() {
  Result<Semaphore::Permit> permit = co_await volume_requests_.admit_request();
  if (permit || controller_.cache.is_fresh()) co_return permit;
  co_return make_error(ErrorCode::retry, "the controller's requests wait for etcd; is it up?");
}

Task<Result<OpenVolumeRequest::Response>> OwnershipService::open_volume(
    const OpenVolumeRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_volume_access(peer->identity, request.name));
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await admit_request());
  EVAC_CO_TRY(co_await controller_.volume_committer.catch_up());
  EVAC_CO_TRY(controller_.check_reconciled());
  EVAC_CO_TRY(controller_.recovery.check_confirmed());
  const MapState& state = controller_.get_map();
  const bool is_read_only_open = request.is_read_only || is_read_only(peer->identity);
  const VolumeRecord* volume = state.find_volume(request.name);
  if (volume != nullptr && volume->is_shared && !is_read_only_open &&
      find_pending_deletion(*volume)) {
    EVAC_CO_TRY(co_await update_volume(controller_.volume_committer, volume->id,
                                       [&](VolumeRecord& record, Transaction&) -> Result<void> {
                                         apply_ownership_event(record, SharedOpenEvent{},
                                                               state.get_revision());
                                         return {};
                                       }));
    volume = state.find_volume(request.name);
  }
  if (volume == nullptr || volume->state != VolumeState::ready) {
    co_return make_error(ErrorCode::not_found, "volume '{}' does not exist", request.name);
  }
  if (volume->is_layout_unknown) {
    co_return make_error(ErrorCode::not_found,
                         "no disk records the stripes of volume '{}'; start the missing servers "
                         "and run `evac map reconcile`",
                         request.name);
  }
  co_return OpenVolumeRequest::Response{
      *state.get_cluster(), conceal_sessions(*volume, peer->identity), state.get_revision(),
      is_read_only_open, names_.resolve_owner_name(*volume, *peer, request.client, {})};
}

Task<Result<SessionResponse>> OwnershipService::commit_event(const SessionHeader& header,
                                                             const RpcPeer& peer,
                                                             EventBuilder make_event) {
  const Semaphore::Permit permit = EVAC_CO_TRY(co_await admit_request());
  co_return co_await commit_admitted_event(header, peer, std::move(make_event));
}

Task<Result<SessionResponse>> OwnershipService::commit_admitted_event(const SessionHeader& header,
                                                                      const RpcPeer& peer,
                                                                      EventBuilder make_event) {
  SessionResponse response;
  const auto apply_event = [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
    EVAC_TRY(controller_.recovery.check_confirmed());
    EVAC_TRY(check_volume_access(peer.identity, volume.name));
    EVAC_TRY(validate_session_header(header, volume));
    const std::string client = names_.resolve_owner_name(volume, peer, header.client, header.hosts);
    const bool was_latest_owner = volume.owner == client || volume.sessions.last_owner == client;
    const bool had_claim = has_claim(volume, header.activation_id);
    response.decision = apply_ownership_event(
        volume, make_event(volume, {header.token, header.activation_id, client}),
        controller_.get_map().get_revision());
    if (!had_claim && has_claim(volume, header.activation_id)) {
      record_owner_addresses(volume, names_.list_addresses(peer, header.client, header.hosts));
    }
    if (volume.owner == client && !was_latest_owner) {
      transaction.changes.push_back(encode_event(
          "owned", DiskId::none, fmt::format("{} took volume '{}'", client, volume.name)));
    }
    response.volume = conceal_sessions(volume, peer.identity);
    return {};
  };
  response.revision =
      EVAC_CO_TRY(co_await update_volume(controller_.volume_committer, header.volume, apply_event));
  co_return response;
}

Task<Result<SessionResponse>> OwnershipService::activate_session(
    const ActivateSessionRequest& request, const RpcServer::Peer& peer) {
  Revision expired_challenge = Revision::none;
  Semaphore::Permit permit = EVAC_CO_TRY(co_await admit_request());
  if (EVAC_CO_TRY(co_await needs_challenge(request, *peer))) {
    permit.reset();
    expired_challenge = EVAC_CO_TRY(co_await challenger_.run_challenge(request.header.volume));
  }
  // A refusal now would make the client repeat the challenge.
  co_return co_await commit_admitted_event(
      request.header, *peer,
      [&](const VolumeRecord& volume, SessionIdentity session) -> OwnershipEvent {
        const bool has_expired =
            expired_challenge != Revision::none && volume.sessions.challenge == expired_challenge;
        const bool is_disconnected =
            volume.sessions.writer &&
            sessions_.get_writer_presence(volume) == WriterPresence::disconnected;
        const ClusterRecord& cluster = *controller_.get_map().get_cluster();
        const bool are_controllers_upgraded =
            request.are_controllers_upgraded ||
            (cluster.is_created_after_0_4 && cluster.revision_base == Revision::none);
        return ActivateEvent{std::move(session),      request.observed_generation,
                             request.is_new_token,    has_expired || is_disconnected,
                             request.writer,          request.first_activation_id,
                             are_controllers_upgraded};
      });
}

Task<Result<bool>> OwnershipService::needs_challenge(const ActivateSessionRequest& request,
                                                     const RpcPeer& peer) {
  const SessionHeader& header = request.header;
  EVAC_CO_TRY(co_await controller_.volume_committer.catch_up());
  const VolumeRecord volume = EVAC_CO_TRY(find_ready_volume(controller_.get_map(), header.volume));
  EVAC_CO_TRY(check_volume_access(peer.identity, volume.name));
  const SessionIdentity session{
      header.token, header.activation_id,
      names_.resolve_owner_name(volume, peer, header.client, header.hosts)};
  // Another host cannot claim the volume, so its open waits for nothing.
  const bool is_owner = session.client == volume.owner;
  co_return is_owner&& has_other_writer(volume, session) &&
      (request.is_new_token || is_eligible(volume, header.token)) &&
      sessions_.get_writer_presence(volume) == WriterPresence::unknown;
}

Task<Result<SessionResponse>> OwnershipService::claim_volume(const ClaimVolumeRequest& request,
                                                             const RpcServer::Peer& peer) {
  std::string client;
  SessionResponse response = EVAC_CO_TRY(co_await commit_event(
      request.header, *peer, [&](const VolumeRecord&, SessionIdentity session) -> OwnershipEvent {
        client = session.client;
        return ClaimEvent{std::move(session), request.writer, request.is_standby,
                          request.standby_generation, request.is_persistent_token};
      }));
  const VolumeRecord& volume = response.volume;
  if (response.decision.outcome == SessionOutcome::granted) {
    EVAC_CO_TRY(co_await propagate_claim(volume, response.revision, *peer));
  } else if (volume.has_owner() && volume.owner != client && !is_fenced_client(volume, client) &&
             has_owner_timed_out(volume.id) && co_await displace_owner(volume, client)) {
    response.decision.refusal = fmt::format(
        "write refused: volume '{}' was owned by {}, which is unreachable and has now been fenced; "
        "reconnect to write",
        volume.name, volume.owner);
  }
  co_return response;
}

Task<Result<void>> OwnershipService::propagate_claim(const VolumeRecord& volume, Revision revision,
                                                     const RpcPeer& peer) {
  // The previous writer's next write is then refused, instead of having an unknown outcome.
  // Replicas take the claim of a restricted client only from the map.
  if (volume.fences.is_unconfirmed || is_restricted(peer.identity)) {
    co_await wait_for_members(controller_, volume.id, revision,
                              get_now() + kClaimPropagationTimeout);
  }
  if (!volume.fences.is_unconfirmed) co_return {};
  const Result<void> fence = co_await confirm_fence(controller_, volume.id, revision);
  if (fence) {
    fence_updates_.spawn(record_confirmed_fence(volume.id, volume.sessions.last_writer_activation));
  } else {
    log_message(LogLevel::warning, "the first write of client={} to volume '{}' waits: {}",
                volume.owner, volume.name, fence.error().message);
  }
  co_return fence;
}

Task<void> OwnershipService::record_confirmed_fence(VolumeId id, Uuid activation_id) {
  // After a failure, the next writer confirms the fence again.
  std::ignore = co_await update_volume(controller_.volume_committer, id,
                                       [&](VolumeRecord& volume, Transaction&) -> Result<void> {
                                         if (has_activation(volume, activation_id))
                                           volume.fences.is_unconfirmed = false;
                                         return {};
                                       });
}

Task<Result<SessionResponse>> OwnershipService::raise_barrier(const RaiseBarrierRequest& request,
                                                              const RpcServer::Peer& peer) {
  const SessionResponse response = EVAC_CO_TRY(co_await commit_event(
      request.header, *peer,
      [&request](const VolumeRecord&, SessionIdentity session) -> OwnershipEvent {
        return BarrierEvent{std::move(session), request.generation};
      }));
  if (request.awaits_read_quorums) {
    EVAC_CO_TRY(
        co_await confirm_fence(controller_, request.header.volume, response.revision, kMajority));
  }
  co_return response;
}

Task<Result<SessionResponse>> OwnershipService::release_volume(const ReleaseVolumeRequest& request,
                                                               const RpcServer::Peer& peer) {
  return commit_event(request.header, *peer,
                      [&request](const VolumeRecord&, SessionIdentity session) -> OwnershipEvent {
                        return ReleaseEvent{std::move(session), request.has_unknown_write,
                                            request.is_reader};
                      });
}

Task<Result<ReportSessionsRequest::Response>> OwnershipService::report_sessions(
    const ReportSessionsRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(Revision::none));
  EVAC_CO_TRY(controller_.check_reconciled());
  const MapState& state = controller_.get_map();
  const TimePoint report_time = get_now();
  EVAC_CO_TRY(sessions_.record_report(state, peer, request));
  ReportSessionsRequest::Response response{.revision = state.get_revision(),
                                           .sender_host = names_.resolve_sender_host(*peer),
                                           .controller_name = names_.get_controller_name(),
                                           .is_upgraded = true,
                                           .is_stale = !controller_.cache.is_fresh()};
  for (const SessionReport& session : request.sessions) {
    const VolumeRecord* volume = state.find_volume(session.volume);
    std::optional<VolumeRecord>& record = response.volumes.emplace_back();
    if (volume != nullptr && volume->state == VolumeState::ready &&
        check_volume_access(peer->identity, volume->name)) {
      record = conceal_sessions(omit_snapshot_details(*volume), peer->identity);
      challenger_.answer_challenge(*volume, report_time);
    }
  }
  co_return response;
}

bool OwnershipService::has_owner_timed_out(VolumeId id) const {
  const VolumeRecord* volume = controller_.get_map().find_volume(id);
  // An idle polled process does not reconnect after a restart of the controllers.
  if (volume != nullptr && volume->sessions.writer && volume->sessions.writer->is_polled &&
      sessions_.get_writer_presence(*volume) != WriterPresence::disconnected) {
    return false;
  }
  return sessions_.get_owner_absence(id) > timeouts_.owner_timeout;
}

Task<Result<void>> OwnershipService::displace_owner(const VolumeRecord& observed,
                                                    const std::string& client) {
  const Revision challenge = EVAC_CO_TRY(co_await challenger_.run_challenge(observed.id));
  EVAC_CO_TRY(co_await update_volume(
      controller_.volume_committer, observed.id,
      [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
        if (is_fenced_client(volume, observed.owner)) return {};
        if (challenge == Revision::none || volume.sessions.challenge != challenge ||
            volume.owner != observed.owner || !has_owner_timed_out(volume.id)) {
          return make_error(ErrorCode::conflict, "the owner of volume={} is reachable", volume.id);
        }
        apply_ownership_event(volume, EvictEvent{}, controller_.get_map().get_revision());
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
  challenged_volumes_.erase(id);
  if (volume == nullptr || !volume->has_owner()) return sessions_.forget_volume(id);
  sessions_.observe_owner(*volume);
  if (volume->sessions.challenge != Revision::none) challenged_volumes_.insert(id);
}

}  // namespace evac
