#include "protocol/storage_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

struct SimOptions {
  std::vector<std::string> disk_ids;
  FaultInjection faults;
};

Task<Result<void>> inject_disk_faults(ClusterSession& session, DiskRecord disk,
                                      FaultInjection faults) {
  if (disk.is_lost()) co_return {};  // A dead disk stays dead, whatever is injected.
  const auto response =
      co_await session.call_shard(disk.address, InjectFaultsRequest{disk.id, faults});
  if (response) co_return {};
  co_return make_error(response.error().code, "cannot change the faults of {} on server {}: {}",
                       disk.id, disk.server, response.error().message);
}

/// Changes all disks concurrently, so that one stopped server does not affect the other disks.
Result<void> inject_faults(Invocation& invocation, ClusterSession& session,
                           const SimOptions& options) {
  std::vector<Task<Result<void>>> injections;
  Json changed_ids = Json::array();
  for (const DiskSummary& disk : EVAC_TRY(session.find_disks(options.disk_ids))) {
    injections.push_back(inject_disk_faults(session, disk.record, options.faults));
    changed_ids.push_back(fmt::format("{}", disk.record.id));
  }
  for (const Result<void>& result : session.get_loop().run(wait_for_all(std::move(injections)))) {
    if (!result) return result;
  }
  print_result(invocation, {{"disks", changed_ids}}, "");
  return {};
}

Result<void> inject_errors(Invocation& invocation, ClusterSession& session,
                           const SimOptions& options) {
  const FaultInjection& faults = options.faults;
  if (!faults.read_error_rate && !faults.write_error_rate && !faults.corruption_rate) {
    return invocation.make_usage_error(
        "expected at least one of --read-rate, --write-rate and --corrupt-rate");
  }
  return inject_faults(invocation, session, options);
}

}  // namespace

void register_sim_commands(Command root) {
  Command group = root.add_group("sim", "Inject faults into simulated disks");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::vector<std::string>& examples, auto function,
                               const std::shared_ptr<SimOptions>& options) {
    return group.add_command(name, description, examples, make_cluster_action(function, options))
        .add_list(make_disk_list_option(), options->disk_ids);
  };
  const auto create_options = [](const FaultInjection& faults) {
    return std::make_shared<SimOptions>(SimOptions{.faults = faults});
  };

  add_command("degrade", "Make the telemetry show a failing drive", {"evac sim degrade disk-1"},
              inject_faults, create_options({.degrade = true}));
  add_command("fail", "Destroy disks: every I/O fails and the contents are gone",
              {"evac sim fail disk-1"}, inject_faults, create_options({.fail = true}));
  const auto options = create_options({});
  FaultInjection& faults = options->faults;
  add_command("errors", "Set the probability of I/O errors and silent corruption",
              {"evac sim errors disk-1 disk-2 --read-rate 0.01 --corrupt-rate 0.001"},
              inject_errors, options)
      .add_option({"--read-rate", "P", "Probability that a read fails"}, faults.read_error_rate,
                  parse_fraction)
      .add_option({"--write-rate", "P", "Probability that a write fails"}, faults.write_error_rate,
                  parse_fraction)
      .add_option({"--corrupt-rate", "P", "Probability that a read or write damages its bytes"},
                  faults.corruption_rate, parse_fraction);
  add_command("slow", "Add latency to every I/O", {"evac sim slow disk-1 --latency 200ms"},
              inject_faults, options)
      .add_option({"--latency", "DURATION", "Added latency; 0ms removes it", Presence::required},
                  faults.latency, parse_duration);
  add_command("heal", "End injected errors, latency and bad telemetry; a dead disk stays dead",
              {"evac sim heal disk-1"}, inject_faults, create_options({.heal = true}));
}

}  // namespace evac
