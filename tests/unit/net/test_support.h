#pragma once

#include <functional>

#include "net/tcp.h"

namespace evac {

/// Returns a loopback address with an unused port below the ephemeral range. Needs an EventLoop.
inline std::string find_free_address() {
  constexpr unsigned kFirstPort = 11000;
  constexpr unsigned kPortCount = 1000;
  static unsigned offset = get_random().draw_below(kPortCount);
  while (true) {
    std::string address = fmt::format("127.0.0.1:{}", kFirstPort + offset++ % kPortCount);
    if (TcpNetwork().listen(address)) return address;
  }
}

inline void run_for(EventLoop& loop, Duration duration) {
  const auto sleep = [&]() -> Task<void> { co_await sleep_for(duration); };
  loop.run(sleep());
}

/// Runs `loop` until `predicate` holds. Returns false after a minute.
inline bool run_until(EventLoop& loop, const std::function<bool()>& predicate) {
  for (const TimePoint deadline = get_now() + 1min; get_now() < deadline; run_for(loop, 5ms)) {
    if (predicate()) return true;
  }
  return false;
}

}  // namespace evac
