#pragma once

#include "controller/services/owner_challenger.h"
#include "net/tls/certificate_registry.h"

namespace evac {

/// Serves the requests of writer sessions: it commits the transitions of map/ownership.h, and
/// decides when a writer or an owner counts as unreachable. See docs/design/takeover.md.
class OwnershipService {
 public:
  OwnershipService(ControllerState& controller, RpcServer& server,
                   const ControllerOptions& options);

  /// Counts the time for which the cluster serves.
  Task<void> count_serving_time();
  const SessionTable& get_sessions() const { return sessions_; }

 private:
  using EventBuilder = std::function<OwnershipEvent(const VolumeRecord&, SessionIdentity)>;

  Task<Result<OpenVolumeRequest::Response>> open_volume(const OpenVolumeRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<SessionResponse>> activate_session(const ActivateSessionRequest& request,
                                                 const RpcServer::Peer& peer);
  Task<Result<SessionResponse>> claim_volume(const ClaimVolumeRequest& request,
                                             const RpcServer::Peer& peer);
  Task<Result<SessionResponse>> raise_barrier(const RaiseBarrierRequest& request,
                                              const RpcServer::Peer& peer);
  Task<Result<SessionResponse>> release_volume(const ReleaseVolumeRequest& request,
                                               const RpcServer::Peer& peer);
  Task<Result<ReportSessionsRequest::Response>> report_sessions(
      const ReportSessionsRequest& request, const RpcServer::Peer& peer);

  /// Reports an overload, for which clients extend their timeouts, only while etcd commits.
  Task<Result<Semaphore::Permit>> admit_request();
  /// Applies the event that `make_event` returns for the current record, and commits the result.
  Task<Result<SessionResponse>> commit_event(const SessionHeader& header, const RpcPeer& peer,
                                             EventBuilder make_event);
  /// Like `commit_event`, without waiting for admission.
  Task<Result<SessionResponse>> commit_admitted_event(const SessionHeader& header,
                                                      const RpcPeer& peer, EventBuilder make_event);
  /// True if the result of `request` depends on whether the volume's writer is reachable.
  Task<Result<bool>> needs_challenge(const ActivateSessionRequest& request, const RpcPeer& peer);
  /// Waits until the replicas accept the writes of the claim at `revision`, and those of no former
  /// writer.
  Task<Result<void>> propagate_claim(const VolumeRecord& volume, Revision revision,
                                     const RpcPeer& peer);
  Task<void> record_confirmed_fence(VolumeId id, Uuid activation_id);
  Task<void> record_disconnection(VolumeId id, Uuid instance);
  bool has_owner_timed_out(VolumeId id) const;
  /// Evicts the owner of `observed`, unless any controller receives its report.
  Task<Result<void>> displace_owner(const VolumeRecord& observed, const std::string& client);
  void observe_volume(VolumeId id);

  ControllerState& controller_;
  OwnershipTimeouts timeouts_;
  ClientNames names_;
  SessionTable sessions_{names_};
  OwnerChallenger challenger_{controller_, sessions_, timeouts_.challenge_timeout};
  std::set<VolumeId> challenged_volumes_;
  /// The requests that wait for etcd, a few groups of them. The timeout is below the delay after
  /// which a client also asks another controller.
  AdmissionQueue volume_requests_{256, 80ms};
  TaskScope fence_updates_;
};

}  // namespace evac
