#include "protocol/disk_check_wait.h"
#include "protocol/upgrade_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

struct UpgradeOptions {
  bool is_forced = false;
  Duration timeout = 2min;
};

Task<Result<MapFormatResponse>> commit_upgrade(ControllerClient& controllers,
                                               UpgradeOptions options) {
  if (!options.is_forced) EVAC_CO_TRY(co_await wait_for_disk_checks(controllers, options.timeout));
  co_return co_await controllers.call(FinishUpgradeRequest{options.is_forced}, options.timeout);
}

Result<void> finish_upgrade(Invocation& invocation, ClusterSession& session,
                            const UpgradeOptions& options) {
  // Reports an unreachable cluster after the short default timeout.
  EVAC_TRY(session.call_controller(GetStatusRequest{}));
  const auto response = session.get_loop().run(commit_upgrade(session.get_controllers(), options));
  if (!response) {
    return make_error(response.error().code, "cannot finish the upgrade: {}",
                      response.error().message);
  }
  print_result(invocation, {{"format_version", response->format_version}},
               fmt::format("The cluster uses format {}. Each disk serves once it is migrated; see "
                           "`evac status --wait`",
                           response->format_version));
  return {};
}

}  // namespace

void register_upgrade_commands(Command root) {
  const auto options = std::make_shared<UpgradeOptions>();
  root.add_group("upgrade", "Complete an upgrade from an earlier format")
      .add_command(
          "finish",
          "Migrate the data to this release's format and start to serve it; cannot be undone",
          {"evac upgrade finish"}, make_cluster_action(finish_upgrade, options))
      .add_flag("--force", "Continue although the check of a disk is running or has failed",
                options->is_forced)
      .add_option({"--timeout", "DURATION", "How long to wait for the disk checks (default: 2m)"},
                  options->timeout, parse_positive_duration);
}

}  // namespace evac
