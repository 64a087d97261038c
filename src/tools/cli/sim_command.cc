#include "protocol/storage_messages.h"
#include "runtime/semaphore.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

/// The TLS handshakes with all shards of a large cluster would exceed the connect timeout.
constexpr size_t kMaximumConcurrentInjections = 256;

struct SimOptions {
  std::vector<std::string> disk_ids;
  FaultInjection faults;
  std::optional<Duration> hang_duration;
  std::optional<Duration> hang_period;
};

Task<Result<void>> inject_disk_faults(ClusterSession& session, DiskRecord disk,
                                      FaultInjection faults, Semaphore& turns) {
  if (disk.is_lost()) co_return {};  // A dead disk stays dead, whatever is injected.
  const Semaphore::Permit turn = co_await turns.acquire();
  const auto response =
      co_await session.call_shard(disk.address, InjectFaultsRequest{disk.id, faults, disk.path});
  if (response) co_return {};
  co_return make_error(response.error().code, "cannot change the faults of {} on server {}: {}",
                       disk.id, disk.server, response.error().message);
}

/// Changes the disks concurrently, so that one stopped server does not affect the other disks.
/// Without `disk_ids`, changes every disk.
Result<void> inject_faults(Invocation& invocation, ClusterSession& session,
                           const SimOptions& options) {
  Semaphore turns(kMaximumConcurrentInjections);
  std::vector<Task<Result<void>>> injections;
  Json changed_ids = Json::array();
  const std::vector<DiskSummary> disks =
      options.disk_ids.empty()
          ? EVAC_TRY(session.call_controller(ListDisksRequest{.includes_log_devices = true})).disks
          : EVAC_TRY(session.find_disks(options.disk_ids));
  for (const DiskSummary& disk : disks) {
    injections.push_back(inject_disk_faults(session, disk.record, options.faults, turns));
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

Result<void> inject_hang(Invocation& invocation, ClusterSession& session,
                         const SimOptions& options) {
  if (options.hang_duration == 0s || options.hang_period == 0s) {
    return invocation.make_usage_error("--for and --every must be above 0s");
  }
  if (options.hang_period && !options.hang_duration) {
    return invocation.make_usage_error("--every needs --for");
  }
  const Hang hang{options.hang_duration.value_or(0s), options.hang_period.value_or(0s)};
  if (const Result<void> valid = validate_hang(hang); !valid) {
    return invocation.make_usage_error(valid.error().message);
  }
  return inject_faults(invocation, session, {options.disk_ids, {.hang = hang}});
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
  add_command("hang", "Complete no I/O, until `sim heal` or in recurring pauses",
              {"evac sim hang disk-1", "evac sim hang disk-1 --for 8s --every 30s"}, inject_hang,
              options)
      .add_option({"--for", "DURATION", "Length of a pause (default: until `sim heal`)"},
                  options->hang_duration, parse_duration)
      .add_option({"--every", "DURATION", "Time from the start of one pause to the next"},
                  options->hang_period, parse_duration);
  const auto sector_options = create_options({.bad_sectors = BadSectors()});
  BadSectors& sectors = *sector_options->faults.bad_sectors;
  add_command("bad-sectors", "Make sectors of 4 KiB fail slowly when read, until they are written",
              {"evac sim bad-sectors disk-1 --count 4"}, inject_faults, sector_options)
      .add_option({"--count", "N", "Number of sectors (default: 1)"}, sectors.count,
                  make_integer_parser(1, BadSectors::kMaximumCount))
      .add_option({"--offset", "SIZE", "Start of consecutive sectors (default: random positions)"},
                  sectors.offset, parse_size)
      .add_option({"--delay", "DURATION", "Time that a read takes to fail (default: 7s)"},
                  sectors.delay, parse_duration);
  Command timing = group.add_group("timing", "Suspend or resume the disk model on all disks");
  timing.add_command(
      "off", "Suspend the service time, to fill disks quickly", {"evac sim timing off"},
      make_cluster_action(inject_faults, create_options({.is_timing_suspended = true})));
  timing.add_command(
      "on", "Resume the service time", {"evac sim timing on"},
      make_cluster_action(inject_faults, create_options({.is_timing_suspended = false})));
  add_command("heal", "End injected faults and bad telemetry; a dead disk stays dead",
              {"evac sim heal disk-1"}, inject_faults, create_options({.heal = true}));
}

}  // namespace evac
