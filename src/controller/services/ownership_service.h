#pragma once

#include "controller/controller_state.h"
#include "controller/services/session_table.h"
#include "net/tls/certificate_registry.h"

namespace evac {

/// An owner from which no controller has heard for this long can be displaced.
inline constexpr Duration kOwnerTimeout = 60s;

/// Serves the clients that open, own and release volumes; see "Ownership" in docs/protocol.md.
class OwnershipService {
 public:
  OwnershipService(ControllerState& controller, RpcServer& server,
                   const ControllerOptions& options);

  /// Counts the time for which the cluster serves.
  Task<void> count_serving_time();
  const SessionTable& get_sessions() const { return sessions_; }

 private:
  Task<Result<OpenVolumeRequest::Response>> open_volume(const OpenVolumeRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<AttachVolumeRequest::Response>> attach_volume(const AttachVolumeRequest& request,
                                                            const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> release_volume(const ReleaseVolumeRequest& request,
                                             const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> update_host_cache(const UpdateHostCacheRequest& request,
                                                const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> mark_settled(const MarkSettledRequest& request,
                                           const RpcServer::Peer& peer);
  Task<Result<ReportSessionsRequest::Response>> report_sessions(
      const ReportSessionsRequest& request, const RpcServer::Peer& peer);

  /// No writer below `generation` can get an acknowledgement any more.
  Task<void> record_confirmed_fence(VolumeId id, Generation generation);

  /// The reports that deferred a release can be outdated. Completes the release if they are
  /// withdrawn or expire within their lifetime, unless one of the connections is interrupted.
  Task<void> recheck_release(VolumeRecord pending, ReleaseVolumeRequest request,
                             std::set<Uuid> instances);

  /// Returns a retry hint while a connection that is older than this controller may not have been
  /// reported to it. The client then asks another controller.
  Result<void> check_reports_complete(VolumeId id) const;

  bool is_owner_silent(VolumeId id) const;
  /// Evicts the owner of `observed`, unless another controller has heard from it.
  Task<Result<void>> displace_owner(VolumeRecord observed, std::string client);
  void observe_volume(VolumeId id);
  Task<void> withdraw_challenge(VolumeId id);

  ControllerState& controller_;
  SessionTable sessions_;
  /// When this controller first had the map, and the last volume at that time.
  std::optional<TimePoint> start_time_;
  VolumeId last_volume_at_start_ = VolumeId::none;
  /// The requests that commit to etcd. The timeout is below the delay after which a client also
  /// asks another controller.
  AdmissionQueue volume_requests_{16, 80ms};
  TaskScope withdrawals_;
  TaskScope release_checks_;
  TaskScope fence_updates_;
};

}  // namespace evac
