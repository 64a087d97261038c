#include "protocol/upgrade_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

Result<void> finish_upgrade(Invocation& invocation, ClusterSession& session) {
  const auto response = session.call_controller(FinishUpgradeRequest{});
  if (!response) {
    const bool is_method_unknown = response.error().code == ErrorCode::invalid_argument;
    return make_error(
        response.error().code, "cannot finish the upgrade: {}",
        is_method_unknown ? "a controller runs an older release" : response.error().message);
  }
  print_result(invocation, {{"format_version", response->format_version}},
               fmt::format("The cluster uses format {}", response->format_version));
  return {};
}

}  // namespace

void register_upgrade_commands(Command root) {
  root.add_group("upgrade", "Complete a rolling upgrade")
      .add_command("finish",
                   "Switch to this release's format, and refuse older programs from then on",
                   {"evac upgrade finish"}, make_cluster_action(finish_upgrade));
}

}  // namespace evac
