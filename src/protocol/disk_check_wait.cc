#include "protocol/disk_check_wait.h"

#include <map>

#include "protocol/admin_messages.h"
#include "protocol/upgrade_messages.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kControllerStatusTimeout = 2s;

/// Returns the messages of the health checks of all controllers that respond, by code.
Task<std::map<std::string, std::string>> collect_health_checks(ControllerClient& controllers) {
  std::map<std::string, std::string> messages;
  const auto query_controller = [&](RpcClient& controller) -> Task<void> {
    const auto status =
        co_await run_with_timeout(kControllerStatusTimeout, controller.call(GetStatusRequest{}));
    if (!status) co_return;
    for (const HealthCheck& check : status->checks) messages[check.code] = check.message;
  };
  TaskScope queries;
  for (RpcClient* controller : controllers.get_connections()) {
    queries.spawn(query_controller(*controller));
  }
  co_await queries.join();
  co_return messages;
}

}  // namespace

Task<Result<void>> wait_for_disk_checks(ControllerClient& controllers, Duration timeout) {
  for (const TimePoint start_time = get_now();; co_await sleep_for(kDiskCheckReportInterval)) {
    const auto messages = co_await collect_health_checks(controllers);
    const Duration elapsed = get_now() - start_time;
    if (const auto failed = messages.find("upgrade_check_failed"); failed != messages.end()) {
      co_return make_error(ErrorCode::conflict, "{}; --force continues without those disks",
                           failed->second);
    }
    if (const auto running = messages.find("upgrade_checks_running"); running != messages.end()) {
      if (elapsed < timeout) continue;
      co_return make_error(ErrorCode::timeout, "{}; --force does not wait for them",
                           running->second);
    }
    if (!messages.contains("upgrade_disks_absent") || elapsed >= kFirstDiskCheckTimeout)
      co_return {};
  }
}

}  // namespace evac
