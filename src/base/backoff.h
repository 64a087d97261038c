#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace evac {

/// Exponentially growing delays between retries.
class Backoff {
 public:
  struct Growth {
    Duration maximum_delay;
    int factor = 2;
  };

  explicit Backoff(Duration first_delay) : delay_(first_delay) {}

  /// Returns the delay before the next retry, and applies `growth` to the one after it.
  Duration take_delay(Growth growth) {
    return std::exchange(delay_, std::min(growth.factor * delay_, growth.maximum_delay));
  }

 private:
  Duration delay_;
};

}  // namespace evac
