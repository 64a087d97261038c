#include "net/network.h"

#include <charconv>

namespace evac {

Task<Result<void>> write_all(Stream& stream, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const iovec buffer{const_cast<std::byte*>(bytes.data()), bytes.size()};
    bytes = bytes.subspan(EVAC_CO_TRY(co_await stream.write_some({&buffer, 1})));
  }
  co_return {};
}

Result<HostPort> parse_address(std::string_view address) {
  const size_t separator = address.rfind(':');
  if (separator != std::string_view::npos && separator != 0) {
    std::string_view host = address.substr(0, separator);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(address.begin() + separator + 1, address.end(), port);
    if (error == std::errc() && end == address.end() && port != 0) {
      return HostPort{std::string(host), port};
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    "address '{}' is not of the form host:port with a port in 1..65535", address);
}

std::string format_address(const HostPort& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace evac
