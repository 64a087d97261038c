#pragma once

#include "net/rpc/rpc_client.h"
#include "protocol/monitoring_messages.h"
#include "runtime/event_loop_thread.h"

namespace evac {

/// Tells every controller that this process runs, and which controllers answer it. It has its own
/// thread, so that load does not delay the reports.
class ProcessReporter {
 public:
  /// Threads must be able to share `network`, which must outlive this object.
  ProcessReporter(Network& network, const std::vector<std::string>& controller_addresses,
                  std::string name, bool is_gateway);
  ProcessReporter(const ProcessReporter&) = delete;
  ~ProcessReporter();

 private:
  Task<void> send_reports(Network& network, size_t controller_index);

  ReportProcessRequest report_;
  uint64_t return_count_ = 0;
  Signal controller_returned_;
  TaskScope tasks_;
  EventLoopThread thread_;
};

}  // namespace evac
