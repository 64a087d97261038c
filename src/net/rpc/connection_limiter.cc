#include "net/rpc/connection_limiter.h"

#include <sys/resource.h>

#include <atomic>

namespace evac {
namespace {

/// The event loop, the connections to controllers, and short-lived descriptors of one client.
constexpr size_t kOtherDescriptorCount = 8;
/// A write to a moving extent needs four.
constexpr size_t kMinimumLimit = 4;
constexpr Duration kIdleWaitTimeout = 100ms;
constexpr Duration kEnforcementInterval = 1s;

std::atomic<size_t> limiter_count = 0;

size_t get_connection_limit() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return compute_connection_limit(limit.rlim_cur, limiter_count);
}

}  // namespace

size_t compute_connection_limit(size_t descriptor_limit, size_t limiter_count) {
  return std::max(descriptor_limit / 3 * 2 / limiter_count, kOtherDescriptorCount + kMinimumLimit) -
         kOtherDescriptorCount;
}

ConnectionLimiter::ConnectionLimiter() {
  ++limiter_count;
  enforcement_.spawn(enforce_limit());
}

ConnectionLimiter::~ConnectionLimiter() { --limiter_count; }

Task<ConnectionLimiter::Permit> ConnectionLimiter::acquire_permit() {
  const Semaphore::Permit turn = co_await turn_.acquire();
  co_await became_available_.wait_until(get_now() + kIdleWaitTimeout, [&] {
    return close_idle_connections(get_connection_limit() - 1);
  });
  ++connection_count_;
  co_return Permit(this);
}

void ConnectionLimiter::mark_idle(IdleConnection& connection) {
  connection.unlink();
  idle_connections_.push_back(connection);
  became_available_.notify_all();
}

void ConnectionLimiter::close_connection(IdleConnection& connection) {
  connection.unlink();
  connection.close();
}

bool ConnectionLimiter::close_idle_connections(size_t maximum_count) {
  should_share_connections_ |= 2 * connection_count_ > maximum_count;
  while (connection_count_ > maximum_count && !idle_connections_.empty()) {
    close_connection(idle_connections_.front());
  }
  return connection_count_ <= maximum_count;
}

Task<void> ConnectionLimiter::enforce_limit() {
  while (true) {
    co_await sleep_for(kEnforcementInterval);
    for (auto next = idle_connections_.begin(); next != idle_connections_.end();) {
      if (IdleConnection& connection = *next++; connection.is_redundant()) {
        close_connection(connection);
      }
    }
    close_idle_connections(get_connection_limit());
  }
}

}  // namespace evac
