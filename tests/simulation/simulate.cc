// Runs a range of simulation seeds; see docs/development/simulation.md.

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <map>
#include <string>
#include <thread>

#include "base/log.h"
#include "base/result.h"
#include "simulation/scenario/scenario.h"

namespace evac::simulation {
namespace {

constexpr unsigned kMaximumJobCount = 1024;
/// Ends a worker that loops without ever suspending.
constexpr unsigned kSeedTimeoutSeconds = 600;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = std::min(std::thread::hardware_concurrency(), 8U);
  uint64_t maximum_failures = 20;
  bool checks_determinism = false;
  bool is_verbose = false;
  /// The seeds that show an open bug, each with a substring of its failure message.
  std::map<uint64_t, std::string> expected_failures;
};

/// Shared between the worker processes. Workers are processes so that an abort ends only one seed.
struct Progress {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> passed_count;
  std::atomic<uint64_t> failed_count;
  std::atomic<uint64_t> saturated_count;
  std::atomic<uint64_t> request_count;
  std::atomic<uint64_t> cutover_count;
  std::atomic<uint64_t> floor_count;
  std::atomic<uint64_t> migration_count;
  std::atomic<uint64_t> snapshot_count;
  std::atomic<uint64_t> virtual_milliseconds;
  std::array<std::atomic<uint64_t>, kMaximumJobCount> running_seeds;
};

void report_failed_seed(Progress& progress, uint64_t seed, std::string_view message) {
  ++progress.failed_count;
  fmt::print("FAILED seed={} {}\n", seed, message);
  std::fflush(stdout);
}

void check_expected_failure(Progress& progress, uint64_t seed, std::string_view expected_message,
                            const ScenarioResult& result) {
  if (!result.failure || !result.failure->contains(expected_message)) {
    return report_failed_seed(progress, seed,
                              fmt::format("expected a failure with \"{}\", but the result is: {}",
                                          expected_message, result.failure.value_or("passed")));
  }
  fmt::print("XFAIL seed={} {}\n", seed, *result.failure);
  std::fflush(stdout);
}

void run_seed(const Options& options, Progress& progress, uint64_t seed) {
  ScenarioResult result = run_scenario(seed);
  if (options.checks_determinism && run_scenario(seed).trace_hash != result.trace_hash) {
    result.failure = "a second run has another trace hash";
  }
  if (options.seed_count == 1) fmt::print("seed={} trace_hash={:016x}\n", seed, result.trace_hash);
  if (result.saturation_timeout_count > 0) {
    fmt::print("SATURATED seed={} timeout_count={}\n", seed, result.saturation_timeout_count);
    std::fflush(stdout);
    ++progress.saturated_count;
  }
  progress.request_count += result.request_count;
  progress.cutover_count += result.cutover_count;
  progress.floor_count += result.floor_count;
  progress.migration_count += result.migration_count;
  progress.snapshot_count += result.snapshot_count;
  progress.virtual_milliseconds += result.virtual_milliseconds;
  if (const auto expected = options.expected_failures.find(seed);
      expected != options.expected_failures.end()) {
    check_expected_failure(progress, seed, expected->second, result);
  } else if (!result.failure) {
    ++progress.passed_count;
  } else {
    report_failed_seed(progress, seed, *result.failure);
  }
}

pid_t start_worker(const Options& options, Progress& progress, unsigned job) {
  const pid_t worker = ::fork();
  EVAC_CHECK(worker >= 0);
  if (worker != 0) return worker;
  while (progress.failed_count < options.maximum_failures) {
    const uint64_t index = progress.started_count++;
    if (index >= options.seed_count) break;
    progress.running_seeds[job] = options.first_seed + index;
    ::alarm(kSeedTimeoutSeconds);
    run_seed(options, progress, options.first_seed + index);
  }
  std::exit(0);
}

void print_summary(const Progress& progress) {
  rusage usage{};
  ::getrusage(RUSAGE_CHILDREN, &usage);
  fmt::print(
      "passed={} failed={} requests={} cutovers={} floors={} migrations={} snapshots={} "
      "virtual_seconds={} cpu_seconds={}\n",
      progress.passed_count.load(), progress.failed_count.load(), progress.request_count.load(),
      progress.cutover_count.load(), progress.floor_count.load(), progress.migration_count.load(),
      progress.snapshot_count.load(), progress.virtual_milliseconds / 1000,
      usage.ru_utime.tv_sec + usage.ru_stime.tv_sec);
}

int run_seeds(const Options& options) {
  void* memory =
      ::mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  EVAC_CHECK(memory != MAP_FAILED);
  Progress& progress = *new (memory) Progress{};
  std::map<pid_t, unsigned> jobs;
  for (unsigned job = 0; job < std::min<uint64_t>(options.job_count, options.seed_count); ++job) {
    jobs[start_worker(options, progress, job)] = job;
  }
  while (!jobs.empty()) {
    int status = 0;
    const unsigned job = jobs.extract(::wait(&status)).mapped();
    if (status == 0) continue;
    report_failed_seed(progress, progress.running_seeds[job],
                       fmt::format("the worker ended with wait_status={}", status));
    jobs[start_worker(options, progress, job)] = job;
  }
  print_summary(progress);
  const uint64_t maximum_saturated_count = 3 + options.seed_count / 100;
  if (progress.saturated_count > maximum_saturated_count) {
    fmt::print("FAILED: {} seeds had write timeouts beside a saturated disk, expected at most {}\n",
               progress.saturated_count.load(), maximum_saturated_count);
    return 1;
  }
  return progress.failed_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace evac::simulation

// NOLINTNEXTLINE(bugprone-exception-escape): only invalid option definitions throw.
int main(int argc, char** argv) {
  evac::simulation::Options options;
  CLI::App app("Runs the production code under simulated faults, once for each seed.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "First seed");
  app.add_option("--count", options.seed_count, "Number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Worker processes")
      ->check(CLI::Range(1U, evac::simulation::kMaximumJobCount));
  app.add_option("--max-failures", options.maximum_failures, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--expect-failure", options.expected_failures,
                 "A seed that must fail, and a substring of its failure message");
  app.add_flag("--check-determinism", options.checks_determinism,
               "Run each seed twice and compare the trace hashes");
  app.add_flag("--verbose", options.is_verbose, "Log every request, fault and map change");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  evac::configure_log("simulate", options.is_verbose ? evac::LogLevel::debug : evac::LogLevel::off);
  return evac::simulation::run_seeds(options);
}
