#include "tools/loadgen/cpu_meter.h"

#include <algorithm>
#include <ctime>

namespace evac::bench {
namespace {

/// Returns zero if the process does not exist.
Duration read_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return {};
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

}  // namespace

CpuMeter::CpuMeter(const std::vector<MeasuredProcess>& processes) {
  for (const MeasuredProcess& process : processes) {
    const Duration time = read_cpu_time(process.pid);
    meters_.push_back({.process = process, .first_time = time, .last_time = time});
  }
}

std::map<std::string, Duration> CpuMeter::sample_times() {
  std::map<std::string, Duration> times;
  for (Meter& meter : meters_) {
    meter.last_time = std::max(meter.last_time, read_cpu_time(meter.process.pid));
    times[meter.process.role] += meter.last_time - meter.first_time;
  }
  return times;
}

}  // namespace evac::bench
