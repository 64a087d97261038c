// Runs a storm on a fleet in virtual time, with the production controller; see
// docs/operations/sizing.md.

#include <CLI/CLI.hpp>

#include "fleet/fleet_setup.h"
#include "fleet/storm.h"

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the simulation.
int main(int argument_count, char** arguments) {
  uint64_t seed = 1;
  evac::fleet::FleetOptions fleet;
  evac::fleet::StormOptions storm;
  CLI::App parser("Flags and destroys disks of a simulated fleet with the production controller");
  parser.option_defaults()->always_capture_default();
  const auto add_positive = [&](const char* name, auto& value, const char* description) {
    parser.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  const auto add_non_negative = [&](const char* name, auto& value, const char* description) {
    parser.add_option(name, value, description)->check(CLI::NonNegativeNumber);
  };
  parser.add_option("--seed", seed);
  parser.add_option("--server-count", fleet.server_count, "20 disks each, 15 in a rack")
      ->check(CLI::Range(60, 10000));
  add_positive("--data-petabytes", fleet.data_petabytes, "Before replication");
  add_positive("--disk-terabytes", fleet.disk_terabytes, "Capacity of each disk");
  parser.add_option("--extent-gibibytes", fleet.extent_gibibytes, "Extent size of all volumes")
      ->check(CLI::IsMember({1, 2, 4, 8, 16}));
  add_positive("--firmware-count", fleet.firmware_count, "Firmware batches of equal size");
  parser
      .add_option("--growth", fleet.growth, "What fills one batch that is added after the others")
      ->check(CLI::IsMember({"none", "rebalancing", "volumes"}));
  parser.add_option("--save-placement", fleet.save_path, "File for the placement before the storm");
  parser.add_option("--load-placement", fleet.load_path, "Starts from a saved placement instead")
      ->check(CLI::ExistingFile);
  add_non_negative("--flagged-count", storm.flagged_count, "Disks that are flagged at their onset");
  add_non_negative("--unflagged-count", storm.unflagged_count, "Disks that die without a flag");
  add_non_negative("--independent-count", storm.independent_count,
                   "Other disks that die during the onsets");
  parser.add_option("--disk-order", storm.disk_order, "Any disks, one batch, or three racks")
      ->check(CLI::IsMember({"random", "firmware", "racks"}));
  add_non_negative("--onset-minutes", storm.onset_minutes, "Time over which the onsets are spread");
  add_non_negative("--death-minutes", storm.death_minutes,
                   "Mean of the exponential time from onset to death, cut off at three times the "
                   "mean; without it no disk dies");
  parser
      .add_option("--hang-share", storm.hang_share,
                  "Share of deaths that begin as a hang of 15 minutes")
      ->check(CLI::Range(0.0, 1.0));
  add_non_negative("--end-minutes", storm.end_minutes, "Ends the run early");
  add_positive("--copy-megabytes", storm.copy_megabytes,
               "MB/s that a disk writes for copies while it reads as much");
  add_positive("--critical-megabytes", storm.critical_megabytes,
               "MB/s that a disk transfers for copies that preempt clients");
  add_positive("--link-megabytes", storm.link_megabytes,
               "MB/s of copies in each direction of a server's link");
  add_positive("--speedup", storm.speedup,
               "Speeds up the disks and scales the reported times, which overstates the "
               "controller's delays by this factor");
  CLI11_PARSE(parser, argument_count, arguments);

  evac::configure_log("fleet", evac::LogLevel::warning);
  evac::fleet::ModelCluster cluster(seed);
  const evac::Result<void> setup = set_up_fleet(cluster, fleet);
  const auto result = setup ? run_storm(cluster, storm, seed) : std::unexpected(setup.error());
  fmt::print(result ? stdout : stderr, "{}\n", result ? result->dump() : result.error().message);
  return result ? 0 : 1;
}
