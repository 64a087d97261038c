#pragma once

#include <map>
#include <string_view>

#include "base/time.h"
#include "net/rpc/rpc_server.h"

/// What the holder of a certificate may do; see docs/operations/security.md. A peer without an
/// identity was admitted by a listener without TLS, and may do everything.
namespace evac {

inline constexpr const char* kStorageRole = "storage";
inline constexpr const char* kControllerRole = "controller";
inline constexpr const char* kGatewayRole = "gateway";
inline constexpr const char* kOperatorRole = "operator";
inline constexpr const char* kMonitorRole = "monitor";
inline constexpr const char* kScorerRole = "scorer";
inline constexpr const char* kClientRole = "client";
inline constexpr const char* kReaderRole = "reader";
inline constexpr const char* kProvisionerRole = "provisioner";

/// A method that the policy does not list is reserved for operators.
Result<void> check_method_access(const RpcPeer& peer, uint16_t method);

/// Like check_method_access, at the controller whose certificate has `certificate_name`. Its HTTP
/// server connects with that certificate, and has the rights of a scorer on this controller only.
Result<void> check_controller_access(const RpcPeer& peer, uint16_t method,
                                     std::string_view certificate_name);

inline bool is_read_only(const std::optional<PeerIdentity>& identity) {
  return identity && identity->role == kReaderRole;
}

inline bool is_provisioner(const std::optional<PeerIdentity>& identity) {
  return identity && identity->role == kProvisionerRole;
}

/// An operator certificate can make intact drives count as lost, by revoking their servers. Only a
/// controller's credentials pass, because they can change the map anyway.
inline bool may_give_up_locked_data(const RpcPeer& peer) {
  return !peer.identity || peer.identity->role == kControllerRole;
}

/// True if `identity` reaches only the volumes that it names.
inline bool is_restricted(const std::optional<PeerIdentity>& identity) {
  return (identity && identity->role == kClientRole) || is_read_only(identity) ||
         is_provisioner(identity);
}

/// The error does not contain `volume_name`, which the peer may not know.
Result<void> check_volume_access(const std::optional<PeerIdentity>& identity,
                                 std::string_view volume_name);

/// Limits, for each client name, the rate of the requests that can commit to the map.
class CommitRateLimiter {
 public:
  static constexpr int kRequestsPerSecond = 200;
  static constexpr int kBurstSize = 2000;

  /// Returns a retry hint if `peer` has exceeded the rate.
  Result<void> admit_request(const RpcPeer& peer, uint16_t method);
  /// False if `client_name` has exceeded the rate.
  bool try_take_token(const std::string& client_name);

 private:
  /// The time at which each client's token bucket is full again.
  std::map<std::string, TimePoint> refill_times_;
};

}  // namespace evac
