#include "net/resolver.h"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <atomic>

#include "runtime/event_loop.h"

namespace {

enum class NameService : uint8_t { working, failing, hanging };
std::atomic<NameService> name_service = NameService::working;

}  // namespace

/// Replaces the function of the C library, and serves the host "mock.test".
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** list) {
  if (host == std::string_view("mock.test") && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    name_service.wait(NameService::hanging);
    if (name_service == NameService::failing) return EAI_AGAIN;
    host = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"))(host, port,
                                                                                     hints, list);
}

namespace evac::resolver_test {
namespace {

TEST(ResolverTest, KeepsTheLastResultWhileTheNameServiceHangsOrFails) {
  EventLoop loop;
  const AddressList known = loop.run(look_up_address("mock.test:1")).value();
  for (const NameService state : {NameService::hanging, NameService::failing}) {
    name_service = state;
    name_service.notify_all();
    EXPECT_EQ(loop.run(look_up_address("mock.test:1")).value(), known);
  }
  EXPECT_EQ(loop.run(look_up_address("mock.test:2")).error().code, ErrorCode::unavailable);
}

}  // namespace
}  // namespace evac::resolver_test
