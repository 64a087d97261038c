#pragma once

#include <netdb.h>

#include "net/network.h"

namespace evac {

using AddressList = std::shared_ptr<const addrinfo>;

/// Resolves "HOST:PORT" with the `flags` of getaddrinfo, and blocks the thread meanwhile.
Result<AddressList> resolve_address(const std::string& address, int flags);

/// Resolves "HOST:PORT" without blocking the thread. While the name service fails or is slow, the
/// result is the last one that this process has received.
Task<Result<AddressList>> look_up_address(std::string address);

}  // namespace evac
