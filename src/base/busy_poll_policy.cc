#include "base/busy_poll_policy.h"

#include <sys/resource.h>

#include <utility>

namespace evac {
namespace {

constexpr Duration kSampleInterval = 20ms;
/// Kernel threads preempt even the only thread of a core now and then.
constexpr int64_t kToleratedPreemptionCount = 2;

}  // namespace

bool ContentionDetector::is_contended(TimePoint now) {
  if (now < sample_time_ + kSampleInterval) return is_contended_;
  sample_time_ = now;
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const int64_t previous_count = std::exchange(preemption_count_, usage.ru_nivcsw);
  is_contended_ = preemption_count_ - previous_count > kToleratedPreemptionCount;
  return is_contended_;
}

}  // namespace evac
