#pragma once

#include <functional>
#include <memory>

#include "protocol/cluster_network.h"

namespace evac {

/// Exchanges revoked serial numbers with the controllers, on a thread of its own. The process
/// accepts no TLS connection until a controller with a current map has answered, because it can
/// have missed a revocation while it was stopped.
class RevocationFollower {
 public:
  /// Adds serials to the registry of `security`, and succeeds once they are durable.
  using StoreSerials = std::function<Task<Result<void>>(std::vector<std::string>)>;

  /// Precondition: `security` has TLS. `name` is that of the process.
  RevocationFollower(const TransportSecurity& security,
                     const std::vector<std::string>& controller_addresses, std::string name,
                     StoreSerials store_serials);
  RevocationFollower(const RevocationFollower&) = delete;
  ~RevocationFollower();

 private:
  struct Poller;

  std::unique_ptr<Poller> poller_;
};

}  // namespace evac
