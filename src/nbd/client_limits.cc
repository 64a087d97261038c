#include "nbd/client_limits.h"

#include <sys/resource.h>

#include "runtime/runtime.h"

namespace evac::nbd {
namespace {

constexpr Duration kRatePollInterval = 50ms;

size_t get_descriptor_limit() {
  rlimit descriptors{};
  EVAC_CHECK(::getrlimit(RLIMIT_NOFILE, &descriptors) == 0);
  return descriptors.rlim_cur;
}

}  // namespace

ClientLimits::ConnectionPermit::~ConnectionPermit() {
  const std::lock_guard lock(limits.mutex_);
  Usage& usage = limits.usage_[name];
  if (has_full_reservation) --usage.full_reservation_count;
  if (--usage.connection_count == 0) limits.usage_.erase(name);
}

Result<std::unique_ptr<ClientLimits::ConnectionPermit>> ClientLimits::admit_connection(
    const std::string& name) {
  return acquire_permit("the certificate of name=" + name, kMaximumConnectionCount);
}

Result<std::unique_ptr<ClientLimits::ConnectionPermit>> ClientLimits::admit_handshake(
    const std::string& host) {
  return acquire_permit("the handshakes of host=" + host, kMaximumHandshakeCount);
}

Result<std::unique_ptr<ClientLimits::ConnectionPermit>> ClientLimits::acquire_permit(
    const std::string& name, size_t maximum_count) {
  const size_t limit = std::min(maximum_count, get_descriptor_limit() / 4);
  const std::lock_guard lock(mutex_);
  Usage& usage = usage_[name];
  if (usage.connection_count >= limit) {
    return make_error(
        ErrorCode::overloaded,
        "the certificate of name={} has the maximum of {} connections to this gateway", name,
        limit);
  }
  ++usage.connection_count;
  const bool has_full_reservation = usage.full_reservation_count < kFullReservationCount;
  if (has_full_reservation) ++usage.full_reservation_count;
  return std::make_unique<ConnectionPermit>(*this, name, has_full_reservation);
}

Task<void> ClientLimits::wait_for_request_rate(std::string name) {
  const auto try_take_token = [&] {
    const std::lock_guard lock(mutex_);
    return rate_limiter_.try_take_token(name);
  };
  while (!try_take_token()) co_await sleep_for(kRatePollInterval);
}

}  // namespace evac::nbd
