#include "net/resolver.h"

#include <map>

#include "base/fork_guard.h"
#include "base/immortal.h"
#include "runtime/event_loop.h"

namespace evac {
namespace {

/// Leaves most of a connection attempt's time for the previous result.
constexpr Duration kRefreshTimeout = 50ms;

/// The last successful resolution of each address. Thread-safe.
class AddressCache {
 public:
  void store_list(const std::string& address, AddressList list) {
    const ForkGuard guard;
    const std::scoped_lock lock(mutex_);
    lists_[address] = std::move(list);
  }

  AddressList find_list(const std::string& address) {
    const ForkGuard guard;
    const std::scoped_lock lock(mutex_);
    return lists_[address];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, AddressList> lists_;
};

}  // namespace

Result<AddressList> resolve_address(const std::string& address, int flags) {
  const HostPort parsed = EVAC_TRY(parse_address(address));
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status =
      ::getaddrinfo(parsed.host.c_str(), std::to_string(parsed.port).c_str(), &hints, &list);
  if (status != 0) {
    return make_error(ErrorCode::unavailable, "cannot resolve address={}: {}", address,
                      ::gai_strerror(status));
  }
  return AddressList(list, ::freeaddrinfo);
}

Task<Result<AddressList>> look_up_address(std::string address) {
  if (Result<AddressList> list = resolve_address(address, AI_NUMERICHOST)) co_return list;
  // Shared with the lookups, which can outlast the destruction of static objects.
  AddressCache* const cache = &get_immortal([] { return AddressCache(); });
  auto lookup = EventLoop::get_current().run_blocking([address, cache] {
    Result<AddressList> list = resolve_address(address, 0);
    if (list) cache->store_list(address, *list);
    return list;
  });
  const AddressList previous = cache->find_list(address);
  if (!previous) co_return co_await lookup;
  co_return (co_await run_with_timeout(kRefreshTimeout, std::move(lookup))).value_or(previous);
}

}  // namespace evac
