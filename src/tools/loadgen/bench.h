#pragma once

#include <atomic>
#include <functional>

#include "client/volume_client.h"
#include "tools/loadgen/cpu_meter.h"
#include "tools/loadgen/report.h"
#include "tools/loadgen/verifier.h"
#include "tools/loadgen/workload.h"

namespace evac::bench {

struct BenchVolume {
  std::string name;
  /// One NBD connection for each; without any, the volume is opened with the client library.
  std::vector<std::string> uris;
  /// Empty for the whole volume.
  std::vector<OffsetRange> ranges;
};

struct BenchOptions {
  /// Not empty, and with distinct names.
  std::vector<BenchVolume> volumes;
  VolumeClientOptions client;
  /// Its rate is the total of all volumes.
  Workload workload;
  VerificationOptions verification;
  /// Each volume is driven by one thread. 0 selects one per volume, up to half of the cores.
  size_t thread_count = 0;
  /// Of the time series; whole milliseconds.
  Duration interval = 1s;
  /// Optional; carries the acknowledged writes from one invocation to the next.
  std::filesystem::path state_path;
  /// The CSV file of all successful requests; empty for none.
  std::string trace_path;
  /// Processes whose CPU time is reported besides that of this one.
  std::vector<MeasuredProcess> processes;
  /// Optional; called on the calling thread with each finished interval and its duration.
  std::function<void(const Statistics&, Duration)> report_progress;
};

Result<void> validate_options(const BenchOptions& options);

/// Blocks until the workload ends or `is_stop_requested` is set. Failed requests and wrong data are
/// part of the report; an error means that the run could not start.
Result<Report> run_bench(Network& network, const BenchOptions& options,
                         const std::atomic<bool>& is_stop_requested);

}  // namespace evac::bench
