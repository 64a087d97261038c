#pragma once

#include <memory>

#include "protocol/cluster_network.h"

namespace evac {

/// Copies the controllers' revoked serial numbers into the registry of `security`, on a thread of
/// its own. The process accepts no TLS connection until a controller has answered, so it needs no
/// copy of them across a restart. Does nothing without TLS.
class RevocationFollower {
 public:
  RevocationFollower(const TransportSecurity& security,
                     const std::vector<std::string>& controller_addresses);
  RevocationFollower(const RevocationFollower&) = delete;
  ~RevocationFollower();

 private:
  struct Poller;

  std::unique_ptr<Poller> poller_;
};

}  // namespace evac
