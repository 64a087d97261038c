#include "protocol/access.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

Result<void> list_processes(Invocation& invocation, ClusterSession& session) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"ROLE", "NAME", "ADDRESS", "STATE"}};
  for (const ProcessSummary& process : EVAC_TRY(session.call_controller(ListProcessesRequest{}))) {
    document.push_back({{"role", process.role},
                        {"name", process.name},
                        {"address", process.address},
                        {"up", process.is_up()},
                        {"error", process.is_up() ? Json() : Json(process.error)}});
    rows.push_back({process.role, process.name, process.address,
                    process.is_up() ? "up" : "down: " + process.error});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> forget_process(Invocation& invocation, ClusterSession& session,
                            const std::string& name) {
  const auto is_match = [&](const ProcessSummary& process) {
    return process.role == kGatewayRole && process.name == name;
  };
  if (std::ranges::none_of(EVAC_TRY(session.call_controller(ListProcessesRequest{})), is_match)) {
    return make_error(ErrorCode::not_found, "'{}' is not a gateway in `evac process list`", name);
  }
  EVAC_TRY(session.call_controller(ForgetProcessRequest{name}));
  print_result(invocation, {{"name", name}}, fmt::format("Forgot gateway {}", name));
  return {};
}

}  // namespace

void register_process_commands(Command root) {
  Command group = root.add_group("process", "List the controllers, etcd members and gateways");
  group.add_command("list", "Show which of them are up", {"evac process list"},
                    make_cluster_action(list_processes));
  const auto name = std::make_shared<std::string>();
  group
      .add_command("forget", "Remove a retired gateway from the list and the health checks",
                   {"evac process forget gateway-1"}, make_cluster_action(forget_process, name))
      .add_option({"NAME", "", "Name of a stopped gateway", Presence::required}, *name, parse_text);
}

}  // namespace evac
