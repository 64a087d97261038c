#include "server/disks/drive_claim.h"

#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kClaimCallTimeout = 1s;
constexpr uint64_t kMaximumClaimDelayMilliseconds = 200;

/// Returns a refusal of the claim. A controller that cannot answer does not prevent a new disk.
Task<Result<void>> send_claim(ControllerClient& controllers, const CheckIdentityRequest& request) {
  std::vector<Task<Result<CheckIdentityRequest::Response>>> calls;
  for (RpcClient* controller : controllers.get_connections())
    calls.push_back(run_with_timeout(kClaimCallTimeout, controller->call(request)));
  for (const auto& response : co_await wait_for_all(std::move(calls))) {
    if (!response || response->claiming_server.empty()) continue;
    co_return make_error(ErrorCode::retry, "server={} is formatting a drive with {}",
                         response->claiming_server, request.claim->drive_key);
  }
  co_return {};
}

}  // namespace

Task<Result<void>> claim_drive(ControllerClient& controllers, CheckIdentityRequest request,
                               Duration timeout) {
  for (const TimePoint deadline = get_now() + timeout;;) {
    const Result<void> result = co_await send_claim(controllers, request);
    if (result) co_return {};
    // Each of two servers can have come first at some controller.
    co_await release_drive_claim(controllers, request);
    if (get_now() >= deadline) co_return result;
    co_await sleep_for(
        std::chrono::milliseconds(get_random().draw_below(kMaximumClaimDelayMilliseconds)));
  }
}

Task<void> release_drive_claim(ControllerClient& controllers, CheckIdentityRequest request) {
  request.claim->duration = {};
  std::ignore = co_await send_claim(controllers, request);
}

Task<void> renew_drive_claim(ControllerClient& controllers, CheckIdentityRequest request) {
  while (true) {
    co_await sleep_for(DriveClaim::kMaximumDuration / 3);
    std::ignore = co_await send_claim(controllers, request);
  }
}

}  // namespace evac
