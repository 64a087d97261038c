#include "protocol/limit_shares.h"

#include <algorithm>
#include <vector>

#include "runtime/runtime.h"

namespace evac {
namespace {

/// A backup ends even if its volume is always at the limit.
constexpr double kMinimumBackgroundShare = 0.1;

double compute_fair_share(std::vector<double> other_demands, double remainder) {
  std::ranges::sort(other_demands);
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
      now + kDemandLifetime,
      request.is_background};
  const auto compute_share = [&](double LimitFractions::* limit) {
    std::vector<double> class_demands;
    double other_class_demand = 0;
    for (auto other = demands_.lower_bound({request.volume, 0});
         other != demands_.end() && other->first.first == request.volume; ++other) {
      if (other->second.is_background != request.is_background) {
        other_class_demand += other->second.fractions.*limit;
      } else if (other->first.second != connection_number) {
        class_demands.push_back(other->second.fractions.*limit);
      }
    }
    const double minimum_share =
        request.is_background ? kMinimumBackgroundShare : 1 - kMinimumBackgroundShare;
    return compute_fair_share(std::move(class_demands),
                              std::max(1 - other_class_demand, minimum_share));
  };
  return {compute_share(&LimitFractions::requests), compute_share(&LimitFractions::bytes)};
}

}  // namespace evac
