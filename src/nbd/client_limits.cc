#include "nbd/client_limits.h"

#include <sys/resource.h>

#include "runtime/runtime.h"

namespace evac::nbd {
namespace {

constexpr Duration kRatePollInterval = 50ms;

size_t get_connection_limit() {
  rlimit descriptors{};
  EVAC_CHECK(::getrlimit(RLIMIT_NOFILE, &descriptors) == 0);
  return std::min<size_t>(ClientLimits::kMaximumConnectionCount, descriptors.rlim_cur / 4);
}

}  // namespace

ClientLimits::ConnectionPermit::~ConnectionPermit() {
  const std::lock_guard lock(limits.mutex_);
  Usage& usage = limits.usage_[name];
  --usage.connection_count;
  if (has_full_reservation) --usage.full_reservation_count;
}

Result<std::unique_ptr<ClientLimits::ConnectionPermit>> ClientLimits::admit_connection(
    const std::string& name) {
  const size_t limit = get_connection_limit();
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
