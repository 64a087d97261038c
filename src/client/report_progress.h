#pragma once

#include <vector>

#include "protocol/controller_client.h"
#include "protocol/ownership_messages.h"

namespace evac {

/// Tracks which changes of a client's connections each controller has received in a report.
class ReportProgress {
 public:
  explicit ReportProgress(ControllerClient& controllers)
      : controllers_(controllers), reports_(controllers.get_connections().size()) {}

  /// Takes note that a connection has opened or closed.
  void record_change();
  uint64_t get_change_count() const { return change_count_; }
  /// Waits until the change count exceeds `change_count`, or until `deadline`.
  Task<void> wait_for_change(uint64_t change_count, TimePoint deadline);

  /// Takes note that the report which was made at `change_count` has ended.
  void record_report(size_t controller_index, uint64_t change_count, TimePoint send_time,
                     const Result<ReportSessionsRequest::Response>& response);
  /// See ActivateSessionRequest::are_controllers_upgraded.
  bool are_controllers_upgraded() const;
  /// True if a controller that is not stale has responded to a report within kReportLifetime.
  bool has_recent_response() const { return get_now() < response_expiry_time_; }
  /// True if every controller has refused the latest report for a revoked certificate.
  bool is_certificate_revoked() const;
  /// True if every controller has a valid report of the present connections, so that a fence waits
  /// until this client knows of it.
  bool are_reports_current() const;
  /// Waits briefly until every reachable controller has received all changes so far.
  Task<void> wait_for_reports();

 private:
  struct Report {
    uint64_t change_count = 0;
    TimePoint expiry_time = TimePoint::min();
    /// See RpcClient::get_failure_count. A fence ignores a report whose connection has ended.
    uint64_t failure_count = 0;
    /// As of the latest response.
    bool is_upgraded = false;
    bool is_certificate_revoked = false;
  };

  ControllerClient& controllers_;
  uint64_t change_count_ = 0;
  /// By index in `controllers_.get_connections()`.
  std::vector<Report> reports_;
  TimePoint response_expiry_time_ = TimePoint::min();
  Signal changed_;
  Signal reported_;
};

}  // namespace evac
