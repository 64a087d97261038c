#pragma once

#include <string>
#include <vector>

#include "net/tcp.h"

namespace evac::nbd {

/// An IPv4 address of this machine, in host byte order.
struct InterfaceAddress {
  uint32_t address = 0;
  uint32_t netmask = 0;
};

/// Returns the first of `addresses` whose subnet has `address` and further hosts, or else
/// `address`.
uint32_t select_primary_address(const std::vector<InterfaceAddress>& addresses, uint32_t address);

/// Returns the host under which the peer of `stream` owns volumes. A client of this machine has the
/// address to which it connects as its source, and a floating address names no machine. Such a
/// client gets the address that it will use once the floating one has moved.
std::string resolve_client_host(const TcpStream& stream);

}  // namespace evac::nbd
