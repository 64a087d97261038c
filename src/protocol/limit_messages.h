#pragma once

#include "base/ids.h"
#include "base/time.h"
#include "protocol/method.h"

namespace evac {

inline constexpr Duration kDemandReportInterval = 250ms;

/// Parts of a volume's two limits, each from 0 to 1.
struct LimitFractions {
  double requests = 0;
  double bytes = 0;
};

/// A client thread that uses a limited volume sends this to every controller at each interval.
/// Returns the parts of the limits that the sender may use.
struct ShareLimitsRequest {
  static constexpr Method kMethod = Method::share_limits;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = LimitFractions;

  VolumeId volume = VolumeId::none;
  /// What the sender has used in the last interval, or 1 if its share was too small.
  LimitFractions demand;
  /// The sender has only read snapshots, as a backup does, so it yields to the other clients.
  bool is_background = false;
};

}  // namespace evac
