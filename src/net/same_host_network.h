#pragma once

#include "net/network.h"

namespace evac {

/// Connects processes of the same host and user through shared memory, and all others through
/// `inner`, which is also the fallback after any failure. A listener is additionally reachable at
/// an abstract Unix socket that is named after its address, so both sides must spell it alike. The
/// environment variable EVAC_SHARED_MEMORY=0 leaves only `inner`. Threads may share the network if
/// they may share `inner`.
class SameHostNetwork final : public Network {
 public:
  explicit SameHostNetwork(Network& inner);

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;

 private:
  Network& inner_;
  bool is_enabled_;
};

}  // namespace evac
