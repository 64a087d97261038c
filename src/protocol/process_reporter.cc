#include "protocol/process_reporter.h"

namespace evac {
namespace {

/// A controller whose main thread hangs still sends keepalives.
constexpr Duration kResponseTimeout = 10s;
constexpr Duration kRetryDelay = kProcessReportInterval / 4;

}  // namespace

ProcessReporter::ProcessReporter(Network& network,
                                 const std::vector<std::string>& controller_addresses,
                                 std::string name, bool is_gateway)
    : report_{std::move(name), is_gateway} {
  for (const std::string& address : controller_addresses) report_.controllers.push_back({address});
  thread_.call([&] {
    for (size_t index = 0; index < controller_addresses.size(); ++index) {
      tasks_.spawn(send_reports(network, index));
    }
  });
}

ProcessReporter::~ProcessReporter() {
  thread_.call([this] { tasks_.cancel_all(); });
}

Task<void> ProcessReporter::send_reports(Network& network, size_t controller_index) {
  ControllerContact& contact = report_.controllers[controller_index];
  RpcClient controller(network, contact.address);
  for (TimePoint outage_start;;) {
    // A report that arrives proves the contact with its receiver.
    ReportProcessRequest report = report_;
    report.controllers[controller_index].error.clear();
    report.controllers[controller_index].outage_duration = {};
    const uint64_t other_return_count = return_count_;
    const auto identity = co_await run_with_timeout(kResponseTimeout, controller.call(report));
    // A refusal also proves the contact.
    if (identity || (!is_transient(identity.error().code) && !controller.is_down())) {
      if (identity) contact.identity = *identity;
      contact.outage_duration = {};
      const bool is_outdated = return_count_ != other_return_count;
      if (!std::exchange(contact.error, {}).empty()) {
        ++return_count_;
        controller_returned_.notify_all();
      }
      if (!is_outdated) co_await controller_returned_.wait_for(kProcessReportInterval);
      continue;
    }
    if (contact.error.empty()) outage_start = get_now();
    contact.error = identity.error().message;
    contact.outage_duration = get_now() - outage_start;
    co_await sleep_for(kRetryDelay);
  }
}

}  // namespace evac
