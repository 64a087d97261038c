#pragma once

#include "net/resolver.h"

namespace evac {

/// Returns the IP addresses of `list`, which may be null, as text.
std::vector<std::string> list_numeric_hosts(const AddressList& list);

/// Replaces the host of "HOST:PORT" by its first IP address. Blocks the thread.
Result<std::string> resolve_to_numeric_address(const std::string& address);

}  // namespace evac
