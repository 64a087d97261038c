#include "client/report_progress.h"

#include <ranges>

namespace evac {
namespace {

constexpr Duration kReportTimeout = 250ms;
/// OpenSSL's text for the alert of the peer. An expired certificate has another, and can be
/// renewed.
constexpr std::string_view kRevocationAlert = "alert certificate revoked";

}  // namespace

void ReportProgress::record_change() {
  ++change_count_;
  changed_.notify_all();
}

Task<void> ReportProgress::wait_for_change(uint64_t change_count, TimePoint deadline) {
  co_await changed_.wait_until(deadline, [&] { return change_count_ > change_count; });
}

void ReportProgress::record_report(size_t controller_index, uint64_t change_count,
                                   TimePoint send_time,
                                   const Result<ReportSessionsRequest::Response>& response) {
  Report& report = reports_[controller_index];
  report = {change_count, response ? send_time + kReportLifetime : TimePoint::min(),
            controllers_.get_connections()[controller_index]->get_failure_count(),
            response ? response->is_upgraded : report.is_upgraded,
            !response && response.error().message.contains(kRevocationAlert)};
  if (response && !response->is_stale) {
    response_expiry_time_ = std::max(response_expiry_time_, report.expiry_time);
  }
  reported_.notify_all();
}

bool ReportProgress::are_controllers_upgraded() const {
  return std::ranges::all_of(reports_, &Report::is_upgraded);
}

bool ReportProgress::is_certificate_revoked() const {
  return std::ranges::all_of(reports_, &Report::is_certificate_revoked);
}

bool ReportProgress::are_reports_current() const {
  const TimePoint now = get_now();
  return std::ranges::all_of(std::views::iota(size_t{0}, reports_.size()), [&](size_t index) {
    const Report& report = reports_[index];
    return report.change_count == change_count_ && now < report.expiry_time &&
           report.failure_count == controllers_.get_connections()[index]->get_failure_count();
  });
}

Task<void> ReportProgress::wait_for_reports() {
  const uint64_t change_count = change_count_;
  const auto is_complete = [&](size_t index) {
    const RpcClient& controller = *controllers_.get_connections()[index];
    return reports_[index].change_count >= change_count || controller.is_down();
  };
  co_await reported_.wait_until(get_now() + kReportTimeout, [&] {
    return std::ranges::all_of(std::views::iota(size_t{0}, reports_.size()), is_complete);
  });
}

}  // namespace evac
