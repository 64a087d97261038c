#include "protocol/limit_shares.h"

#include <algorithm>
#include <vector>

#include "runtime/runtime.h"

namespace evac {
namespace {

double compute_fair_share(std::vector<double> other_demands) {
  std::ranges::sort(other_demands);
  double remainder = 1;
  auto client_count = static_cast<double>(other_demands.size() + 1);
  for (const double demand : other_demands) {
    if (demand >= remainder / client_count) break;
    remainder -= demand;
    --client_count;
  }
  return remainder / client_count;
}

/// Also replaces NaN.
double clamp_demand(double demand) { return demand > 0 ? std::min(demand, 1.0) : 0; }

}  // namespace

LimitFractions LimitShares::record_demand(uint64_t connection_number,
                                          const ShareLimitsRequest& request) {
  const TimePoint now = get_now();
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kDemandReportInterval;
    std::erase_if(demands_, [&](const auto& element) { return element.second.expiry_time <= now; });
  }
  demands_[{request.volume, connection_number}] = {
      {clamp_demand(request.demand.requests), clamp_demand(request.demand.bytes)},
      now + kDemandLifetime};
  std::vector<double> request_demands;
  std::vector<double> byte_demands;
  for (auto other = demands_.lower_bound({request.volume, 0});
       other != demands_.end() && other->first.first == request.volume; ++other) {
    if (other->first.second == connection_number) continue;
    request_demands.push_back(other->second.fractions.requests);
    byte_demands.push_back(other->second.fractions.bytes);
  }
  return {compute_fair_share(std::move(request_demands)),
          compute_fair_share(std::move(byte_demands))};
}

}  // namespace evac
