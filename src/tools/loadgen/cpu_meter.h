#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace evac::bench {

struct MeasuredProcess {
  std::string role;
  pid_t pid = 0;
};

/// Measures the CPU time that processes of this machine use after its construction.
class CpuMeter {
 public:
  explicit CpuMeter(const std::vector<MeasuredProcess>& processes);

  /// Returns the totals by role. A process that has exited counts up to the previous call.
  std::map<std::string, Duration> sample_times();

 private:
  struct Meter {
    MeasuredProcess process;
    Duration first_time{};
    Duration last_time{};
  };

  std::vector<Meter> meters_;
};

}  // namespace evac::bench
