#pragma once

#include "tools/loadgen/target.h"

namespace evac::bench {

/// Connects with libnbd, blocking the thread during the handshake. The connection then runs on the
/// current EventLoop. It does not reconnect: once it is lost, every request fails.
Result<std::unique_ptr<Target>> connect_nbd_target(const std::string& uri);

/// Returns the path of an NBD URI without the leading slash.
Result<std::string> parse_export_name(const std::string& uri);

}  // namespace evac::bench
