#pragma once

#include <map>

#include "protocol/limit_messages.h"

namespace evac {

/// Divides the limits of each volume among its clients, by max-min fairness. Background clients
/// divide what the others leave, and at least a tenth.
class LimitShares {
 public:
  /// A client that has sent no demand for this long needs no share.
  static constexpr Duration kDemandLifetime = 4 * kDemandReportInterval;

  /// Returns the share that `connection_number` would get if its demand were unlimited.
  LimitFractions record_demand(uint64_t connection_number, const ShareLimitsRequest& request);

 private:
  struct Demand {
    LimitFractions fractions;
    TimePoint expiry_time;
    bool is_background = false;
  };

  /// By volume and connection.
  std::map<std::pair<VolumeId, uint64_t>, Demand> demands_;
  TimePoint cleanup_time_;
};

}  // namespace evac
