#pragma once

#include <vector>

#include "protocol/controller_client.h"

namespace evac {

/// Tracks which changes of a client's connections each controller has received in a report.
class ReportProgress {
 public:
  explicit ReportProgress(ControllerClient& controllers)
      : controllers_(controllers), reported_counts_(controllers.get_connections().size()) {}

  /// Takes note that a connection has opened or closed.
  void record_change();
  uint64_t get_change_count() const { return change_count_; }
  /// Waits until the change count exceeds `change_count`, or until `deadline`.
  Task<void> wait_for_change(uint64_t change_count, TimePoint deadline);

  /// Takes note that the report which was made at `change_count` has ended.
  void record_report(size_t controller_index, uint64_t change_count);
  /// Waits briefly until every reachable controller has received all changes so far.
  Task<void> wait_for_reports();

 private:
  ControllerClient& controllers_;
  uint64_t change_count_ = 0;
  /// By index in `controllers_.get_connections()`.
  std::vector<uint64_t> reported_counts_;
  Signal changed_;
  Signal reported_;
};

}  // namespace evac
