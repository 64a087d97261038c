#include "disk/health/smart_monitor.h"

#include <condition_variable>
#include <utility>

#include "base/log.h"
#include "disk/health/backing_device.h"
#include "disk/health/command_runner.h"
#include "disk/health/smartctl_json.h"

namespace evac {
namespace {

/// Updates `supports_farm_log` for the next call.
Result<HealthSample> read_sample(CommandRunner& runner, const std::string& path,
                                 const SmartMonitorOptions& options,
                                 const std::stop_token& stop_token, bool& supports_farm_log) {
  const std::string device = EVAC_TRY(find_backing_device(path));
  // --log=error supplies the SCSI error counters.
  std::vector<std::string> arguments = {
      options.smartctl_path, "--json",        "--info", "--health", "--attributes", "--log=error",
      "--nocheck=standby",   "--log=selftest"};
  if (std::exchange(supports_farm_log, false)) arguments.emplace_back("--log=farm");
  arguments.push_back(device);
  const std::string output = EVAC_TRY(
      runner.capture_output(arguments, options.timeout, kMaximumSmartctlBytes, stop_token));
  SmartctlReport report = EVAC_TRY(parse_smartctl_json(output));
  supports_farm_log = report.supports_farm_log;
  if (!report.sample.has_telemetry()) {
    return make_error(ErrorCode::unavailable, "smartctl returned no health data for device={}: {}",
                      device,
                      report.message.empty() ? "it reports no SMART counters" : report.message);
  }
  return std::move(report.sample);
}

}  // namespace

SmartMonitor::SmartMonitor(std::string device_or_file_path, SmartMonitorOptions options)
    : path_(std::move(device_or_file_path)),
      options_(std::move(options)),
      thread_([this](const std::stop_token& stop_token) { poll_device(stop_token); }) {}

HealthSample SmartMonitor::get_latest_sample() {
  const std::lock_guard lock(mutex_);
  sample_.time = std::chrono::system_clock::now();
  return sample_;
}

void SmartMonitor::poll_device(const std::stop_token& stop_token) {
  CommandRunner runner;
  std::condition_variable_any stop_condition;
  std::string logged_error;
  bool supports_farm_log = false;
  while (!stop_token.stop_requested()) {
    const Result<HealthSample> sample =
        read_sample(runner, path_, options_, stop_token, supports_farm_log);
    if (stop_token.stop_requested()) return;
    const std::string error = sample ? "" : sample.error().message;
    if (std::exchange(logged_error, error) != error && !sample) {
      log_message(LogLevel::warning, "disk health is unknown: path={} error={}", path_, error);
    }
    std::unique_lock lock(mutex_);
    sample_ = sample.value_or(HealthSample{.model = sample_.model, .firmware = sample_.firmware});
    stop_condition.wait_for(lock, stop_token, options_.interval, [] { return false; });
  }
}

}  // namespace evac
