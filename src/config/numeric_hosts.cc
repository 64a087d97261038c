#include "config/numeric_hosts.h"

#include <array>

namespace evac {

std::vector<std::string> list_numeric_hosts(const AddressList& list) {
  std::vector<std::string> hosts;
  for (const addrinfo* entry = list.get(); entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    EVAC_CHECK(::getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr,
                             0, NI_NUMERICHOST) == 0);
    hosts.emplace_back(text.data());
  }
  return hosts;
}

Result<std::string> resolve_to_numeric_address(const std::string& address) {
  const AddressList list = EVAC_TRY(resolve_address(address, 0));
  return format_address({list_numeric_hosts(list).front(), EVAC_TRY(parse_address(address)).port});
}

}  // namespace evac
