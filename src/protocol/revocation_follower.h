#pragma once

#include <functional>
#include <memory>

#include "protocol/cluster_network.h"

namespace evac {

/// Exchanges revoked serial numbers with the controllers, on a thread of its own. The process
/// serves its TLS connections only for `timeout` after an answer of a controller with a current
/// map, or after the answers of most of the witnesses that such a controller has named.
class RevocationFollower {
 public:
  /// Adds serials to the registry of `security`, and succeeds once they are durable.
  using StoreSerials = std::function<Task<Result<void>>(std::vector<std::string>)>;

  /// Precondition: `security` has TLS. `name` is that of the process.
  RevocationFollower(const TransportSecurity& security,
                     const std::vector<std::string>& controller_addresses, std::string name,
                     Duration timeout, StoreSerials store_serials);
  RevocationFollower(const RevocationFollower&) = delete;
  ~RevocationFollower();

 private:
  struct Poller;

  std::unique_ptr<Poller> poller_;
};

}  // namespace evac
