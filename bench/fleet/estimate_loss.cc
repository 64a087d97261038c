// Estimates the annual probability of losing an extent, with and without failure prediction; see
// docs/operations/sizing.md. Every simulated year has one storm, in which some disks fail within a
// window.
//
// An extent is lost if its three disks fail before one copy has been moved off them. Its first
// failure or flag queues it behind the other disks that wait, and its second moves it to the front.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/random.h"
#include "disk/health/risk.h"
#include "disk/health/synthetic_telemetry.h"

namespace evac::fleet {
namespace {

constexpr double kMinutesPerDay = 24 * 60;
constexpr double kObservedDays = 365;
constexpr size_t kDriveCount = 20000;

struct Options {
  uint64_t seed = 1;
  uint32_t year_count = 200000;
  double disk_count = 12000;
  double extent_count = 3725290;
  uint32_t storm_disk_count = 400;
  std::vector<double> window_hours = {1, 24, 168, 720};
  double move_minutes = 5;
  double storm_minutes = 60;
  double detection_limit = 0.6;
};

/// Returns the minutes from the production risk score's flag to the failure; 0 without a flag.
double simulate_warning(uint64_t seed) {
  const DriveLifetime drive(seed, kObservedDays);
  HealthHistory history;
  for (double days_left = kObservedDays; days_left > 0.01;
       days_left -= std::min(1.0, days_left / 4)) {
    const double day = kObservedDays - days_left;
    const WallTime time(from_seconds(60 * kMinutesPerDay * (day + 1)));
    update_history(history, drive.generate_sample(day, time), {});
    if (history.is_flagged) return days_left * kMinutesPerDay;
  }
  return 0;
}

/// Returns the warnings of many drives, of which at most `detection_limit` are not 0.
std::vector<double> simulate_warnings(const Options& options, Random& random) {
  std::vector<double> warnings(kDriveCount);
  double remaining_count = options.detection_limit * kDriveCount;
  for (double& warning : warnings) {
    if (remaining_count > 0) warning = simulate_warning(random());
    remaining_count -= warning > 0 ? 1 : 0;
  }
  return warnings;
}

struct StormDisk {
  /// When it is flagged or, without a warning, fails.
  double trigger_minute = 0;
  double failure_minute = 0;
  /// The time that the disks triggered so far still need.
  double backlog_minutes = 0;
};

std::vector<StormDisk> draw_storm(const Options& options, double window_minutes,
                                  const std::vector<double>& warnings, Random& random) {
  std::vector<StormDisk> disks(options.storm_disk_count);
  for (StormDisk& disk : disks) {
    disk.failure_minute = window_minutes * random.draw_fraction();
    disk.trigger_minute = disk.failure_minute - warnings[random.draw_below(warnings.size())];
  }
  std::ranges::sort(disks, {}, &StormDisk::trigger_minute);
  double idle_minute = disks.front().trigger_minute;
  for (StormDisk& disk : disks) {
    idle_minute = std::max(idle_minute, disk.trigger_minute) +
                  options.storm_minutes / options.storm_disk_count;
    disk.backlog_minutes = idle_minute - disk.trigger_minute;
  }
  return disks;
}

bool is_extent_lost(const Options& options, const std::vector<StormDisk>& disks, Random& random) {
  std::array<size_t, 3> indices{};
  while (std::ranges::adjacent_find(indices) != indices.end()) {
    for (size_t& index : indices) index = random.draw_below(disks.size());
    std::ranges::sort(indices);
  }
  // The queue is served in random order.
  const StormDisk& first = disks[indices[0]];
  const double wait = first.backlog_minutes * std::exponential_distribution()(random);
  const double safe_minute =
      std::min(first.trigger_minute + wait, disks[indices[1]].trigger_minute) +
      options.move_minutes;
  return std::ranges::all_of(
      indices, [&](size_t index) { return disks[index].failure_minute < safe_minute; });
}

uint32_t count_years_with_loss(const Options& options, double window_minutes,
                               const std::vector<double>& warnings, Random& random) {
  std::poisson_distribution<uint32_t> triple_count(
      options.extent_count * std::pow(options.storm_disk_count / options.disk_count, 3));
  uint32_t loss_count = 0;
  for (uint32_t year = 0; year < options.year_count; ++year) {
    const std::vector<StormDisk> disks = draw_storm(options, window_minutes, warnings, random);
    bool has_loss = false;
    for (uint32_t count = triple_count(random); count > 0 && !has_loss; --count) {
      has_loss = is_extent_lost(options, disks, random);
    }
    loss_count += has_loss ? 1 : 0;
  }
  return loss_count;
}

void print_estimates(const Options& options) {
  Random random(options.seed);
  const std::vector<double> warnings = simulate_warnings(options, random);
  const auto detected_count = std::ranges::count_if(warnings, [](double time) { return time > 0; });
  fmt::print("detected_share={:.3f} year_count={}\n",
             static_cast<double>(detected_count) / kDriveCount, options.year_count);
  for (const double hours : options.window_hours) {
    const uint32_t without_count = count_years_with_loss(options, 60 * hours, {0}, random);
    const uint32_t with_count = count_years_with_loss(options, 60 * hours, warnings, random);
    fmt::print("window_hours={} years_with_loss: without_prediction={} with_prediction={}\n", hours,
               without_count, with_count);
  }
}

}  // namespace
}  // namespace evac::fleet

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the simulation.
int main(int argument_count, char** arguments) {
  evac::fleet::Options options;
  CLI::App parser("Counts the simulated years in which a storm of disk failures loses an extent");
  parser.option_defaults()->always_capture_default();
  parser.add_option("--seed", options.seed);
  parser.add_option("--year-count", options.year_count);
  parser.add_option("--disk-count", options.disk_count)->check(CLI::PositiveNumber);
  parser.add_option("--extent-count", options.extent_count)->check(CLI::PositiveNumber);
  parser.add_option("--storm-disk-count", options.storm_disk_count)->check(CLI::Range(3, 100000));
  parser.add_option("--window-hours", options.window_hours, "Durations of the storm to compare");
  parser.add_option("--move-minutes", options.move_minutes, "Time to move the most urgent extents");
  parser.add_option("--storm-minutes", options.storm_minutes, "Time to drain the storm's disks");
  parser.add_option("--detection-limit", options.detection_limit, "Highest share with a warning");
  CLI11_PARSE(parser, argument_count, arguments);
  evac::fleet::print_estimates(options);
}
