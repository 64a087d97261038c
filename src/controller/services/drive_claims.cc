#include "controller/services/drive_claims.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace evac {

std::string DriveClaims::admit_request(const MapState& state, const CheckIdentityRequest& request) {
  if (!request.disk) return {};
  const TimePoint now = get_now();
  std::erase_if(claims_, [&](const Claim& claim) {
    const bool is_replaced =
        request.claim && claim.disk == request.disk && claim.server == request.shard.server;
    return is_replaced || claim.expiry_time <= now || state.find_disk(claim.disk) != nullptr;
  });
  for (const Claim& claim : claims_) {
    if (claim.server != request.shard.server &&
        (claim.disk == request.disk ||
         (request.claim && claim.drive_key == request.claim->drive_key))) {
      return claim.server;
    }
  }
  if (request.claim) {
    claims_.push_back(
        {request.shard.server, *request.disk, request.claim->drive_key,
         now + std::clamp(request.claim->duration, {}, DriveClaim::kMaximumDuration)});
  }
  return {};
}

}  // namespace evac
