#pragma once

#include <mutex>
#include <stop_token>
#include <string>
#include <thread>

#include "base/time.h"
#include "map/health_sample.h"

namespace evac {

struct SmartMonitorOptions {
  /// Searched for in PATH unless it contains a slash.
  std::string smartctl_path = "smartctl";
  Duration interval = 10min;
  Duration timeout = 60s;
};

/// Reads the telemetry of a real disk by running `smartctl --json` periodically on a background
/// thread. A disk in standby is not spun up. Not for use in the deterministic simulation.
class SmartMonitor {
 public:
  /// `device_or_file_path` is a device, or a file on a file system that has one backing disk.
  explicit SmartMonitor(std::string device_or_file_path, SmartMonitorOptions options = {});

  /// Returns the result of the last run, stamped with the current time. It has no telemetry before
  /// the first run ends and after a run that failed. Thread-safe; never waits for smartctl.
  HealthSample get_latest_sample();

 private:
  void poll_device(const std::stop_token& stop_token);

  const std::string path_;
  const SmartMonitorOptions options_;
  std::mutex mutex_;
  HealthSample sample_;
  /// Declared last, so that it is joined before the other members are destroyed.
  std::jthread thread_;
};

}  // namespace evac
