#include "net/source_host.h"

#include <sys/socket.h>

#include <array>
#include <fstream>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "net/resolver.h"

namespace evac {

Task<std::string> look_up_source_host(std::string address) {
  const AddressList list = (co_await look_up_address(std::move(address))).value_or(nullptr);
  for (const addrinfo* candidate = list.get(); candidate; candidate = candidate->ai_next) {
    // Connecting a datagram socket only selects its route.
    const FileDescriptor socket(::socket(candidate->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    sockaddr_storage storage{};
    socklen_t size = sizeof storage;
    auto* const source = reinterpret_cast<sockaddr*>(&storage);
    std::array<char, NI_MAXHOST> text{};
    if (::connect(socket.get(), candidate->ai_addr, candidate->ai_addrlen) == 0 &&
        ::getsockname(socket.get(), source, &size) == 0 &&
        ::getnameinfo(source, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
      co_return text.data();
    }
  }
  co_return "";
}

uint64_t read_machine_id() {
  std::string id;
  std::ifstream("/etc/machine-id") >> id;
  if (id.empty() || id == "uninitialized") return 0;
  id += "evacstore";
  return compute_hash(std::as_bytes(std::span(id)));
}

}  // namespace evac
