#pragma once

#include "controller/controller.h"
#include "controller/controller_state.h"
#include "controller/fleet/process_monitor.h"
#include "controller/services/revocation_witnesses.h"
#include "protocol/certificate_messages.h"
#include "protocol/key_messages.h"

namespace evac {

/// Records revoked certificates in the map, enforces them, and passes them on to storage servers
/// and gateways.
class RevocationService {
 public:
  RevocationService(ControllerState& controller, RpcServer& server,
                    const ControllerOptions& options, const ProcessMonitor& processes);

  /// ErrorCode::retry for an operator's command while the map may have replaced one that revoked
  /// `peer`, and fewer than kReplicaCount storage servers have sent their revocations.
  Result<void> check_operator(const RpcPeer& peer, uint16_t method) const;
  /// ErrorCode::retry if this controller may lack a revocation that the sender knows.
  Task<Result<void>> check_key_source(const ExchangeKeysRequest& request);
  /// ErrorCode::retry if the sender may lack a revocation that this controller knows.
  Result<void> check_key_receiver(const ExchangeKeysRequest& request, const RpcPeer& peer) const;

 private:
  struct Follower {
    std::optional<uint64_t> digest;
    TimePoint request_time;
    std::vector<ControllerDigest> controllers;
  };

  Task<Result<WatchRevocationsRequest::Response>> watch_revocations(
      const WatchRevocationsRequest& request, const RpcServer::Peer& peer);
  Task<Result<ListRevokedSerialsRequest::Response>> list_revoked_serials(
      const ListRevokedSerialsRequest& request);
  Task<Result<RevokeCertificatesRequest::Response>> revoke_certificates(
      const RevokeCertificatesRequest& request, const RpcServer::Peer& peer);
  Task<Result<ListCertificatesRequest::Response>> list_certificates(
      const ListCertificatesRequest& request);

  Result<void> check_tls() const;
  /// Refuses a request that would lock out its sender, the last controller or a running server.
  Result<void> check_lockout(const RevokeCertificatesRequest& request, const RpcPeer& peer) const;
  void apply_changes(const MapState::Changes& changes);
  Task<void> store_revocations(std::vector<std::string> serials = {});
  /// Writes the revoked serials that the map lacks to etcd, whose members can have lost them too.
  Task<void> publish_missing_serials();
  /// False if the map may have replaced a lost one. Fails if etcd does not confirm the map.
  Task<Result<bool>> is_map_authoritative();
  /// Records the `serials` that `server` names, and returns those that another one names too.
  std::vector<std::string> corroborate_serials(const std::string& server,
                                               const std::vector<std::string>& serials);
  std::vector<std::string> list_unconfirmed_names(const RevokeCertificatesRequest& request) const;

  ControllerState& controller_;
  const ControllerOptions& options_;
  const ProcessMonitor& processes_;
  /// By serial.
  std::map<std::string, CertificateSummary> revoked_;
  /// By role and process name.
  std::map<std::pair<std::string, std::string>, Follower> followers_;
  /// The certificate names of the storage servers that have sent their revocations.
  std::set<std::string> reporting_servers_;
  /// By certificate name: the unknown serials of a storage server's latest request without etcd.
  std::map<std::string, std::set<std::string>> named_serials_;
  RevocationWitnessCache witness_cache_;
  TaskScope tasks_;
};

}  // namespace evac
