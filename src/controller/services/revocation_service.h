#pragma once

#include "controller/controller.h"
#include "controller/controller_state.h"
#include "protocol/certificate_messages.h"

namespace evac {

/// Records revoked certificates in the map, enforces them, and passes them on to storage servers
/// and gateways.
class RevocationService {
 public:
  RevocationService(ControllerState& controller, RpcServer& server,
                    const ControllerOptions& options);

 private:
  struct Follower {
    std::optional<uint64_t> digest;
    TimePoint request_time;
  };

  Task<Result<WatchRevocationsRequest::Response>> watch_revocations(
      const WatchRevocationsRequest& request, const RpcServer::Peer& peer);
  Task<Result<RevokeCertificatesRequest::Response>> revoke_certificates(
      const RevokeCertificatesRequest& request, const RpcServer::Peer& peer);
  Task<Result<ListCertificatesRequest::Response>> list_certificates(
      const ListCertificatesRequest& request);

  Result<void> check_tls() const;
  /// Refuses a request that would lock out its sender, the last controller or a running server.
  Result<void> check_lockout(const RevokeCertificatesRequest& request, const RpcPeer& peer) const;
  void apply_changes(const MapState::Changes& changes);
  Task<void> store_revocations();
  std::vector<std::string> list_unconfirmed_names() const;

  ControllerState& controller_;
  const ControllerOptions& options_;
  /// By serial.
  std::map<std::string, CertificateSummary> revoked_;
  /// By certificate name.
  std::map<std::string, Follower> followers_;
  Signal follower_changed_;
  TaskScope tasks_;
};

/// Makes `registry` and a file in `directory` hold the revoked serials of both. The file covers the
/// time before the map is loaded, and a loss of the map.
Task<Result<void>> merge_revocation_file(StateDirectory& directory, CertificateRegistry& registry);

}  // namespace evac
