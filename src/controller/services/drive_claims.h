#pragma once

#include <vector>

#include "map/map_state.h"
#include "protocol/disk_messages.h"

namespace evac {

/// The DriveClaims that this controller has granted. A server asks all controllers.
class DriveClaims {
 public:
  /// Returns another server that has claimed the request's disk or drive. Otherwise records the
  /// request's claim, if any, and returns an empty name.
  std::string admit_request(const MapState& state, const CheckIdentityRequest& request);

 private:
  struct Claim {
    std::string server;
    Uuid disk;
    std::string drive_key;
    TimePoint expiry_time;
  };

  std::vector<Claim> claims_;
};

}  // namespace evac
