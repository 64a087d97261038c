#pragma once

#include <optional>

#include "base/time.h"

namespace evac {

/// A change to the faults of a simulated disk. Absent fields keep their value.
struct FaultInjection {
  bool degrade = false;
  bool fail = false;
  bool heal = false;
  std::optional<double> read_error_rate;
  std::optional<double> write_error_rate;
  std::optional<double> corruption_rate;
  std::optional<Duration> latency;
};

}  // namespace evac
