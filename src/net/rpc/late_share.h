#pragma once

#include "runtime/runtime.h"

namespace evac {

/// A sequential test of whether a machine is late for more than half of the time. It takes samples
/// only from a late ping until they refute that, so a healthy machine gets hardly any.
class LateShare {
 public:
  /// Does nothing while a test is running.
  void start_test();
  bool is_testing() const { return get_score() > 0s; }
  /// Returns the time until the next sample. It varies, because stalls can be periodic.
  static Duration draw_sample_delay();
  /// Returns true if a sample is due, which the caller must then take.
  bool start_sample();
  /// `round_trip` is that of a ping which was in flight at the time of `start_sample`.
  void record_sample(Duration round_trip);

  /// True once half of the evidence for `is_confirmed` exists.
  bool is_probable() const;
  bool is_confirmed() const;

 private:
  Duration get_score() const;

  /// The sampled time in which the machine was late, minus that in which it was not.
  Duration score_{};
  TimePoint start_time_;
  TimePoint sample_time_;
};

}  // namespace evac
