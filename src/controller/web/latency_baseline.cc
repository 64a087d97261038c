#include "controller/web/latency_baseline.h"

namespace evac {

void LatencyBaseline::add_status(TimePoint time, const ClusterStatus& status) {
  const bool has_moves = status.moves_active > 0 ||
                         cutover_count_.value_or(status.cutovers_total) != status.cutovers_total;
  cutover_count_ = status.cutovers_total;
  if (has_moves) next_sample_time_ = time + kLatencyWindow;
  if (time < next_sample_time_) return;
  for (const auto& [samples, p99] :
       {std::pair(&reads_, status.read_p99), std::pair(&writes_, status.write_p99)}) {
    if (p99 == 0s) continue;
    next_sample_time_ = time + kLatencyWindow;
    samples->push_back(p99);
    if (samples->size() > kSampleCount) samples->pop_front();
  }
}

Duration LatencyBaseline::find_median(std::deque<Duration> samples) {
  std::ranges::sort(samples);
  return samples.empty() ? Duration(0) : samples[(samples.size() - 1) / 2];
}

}  // namespace evac
