#pragma once

#include "protocol/client_messages.h"
#include "protocol/controller_client.h"

namespace evac {

/// Sends the latencies of block operations to the controllers, for their status and metrics.
class LatencyReporter {
 public:
  explicit LatencyReporter(ControllerClient& controllers) : controllers_(controllers) {}

  void record_read(Duration latency) { record(report_.reads, latency); }
  void record_write(Duration latency) { record(report_.writes, latency); }

 private:
  void record(LatencyHistogram& histogram, Duration latency);
  Task<void> send_report();

  ControllerClient& controllers_;
  ReportLatencyRequest report_;
  bool is_report_scheduled_ = false;
  TimePoint pause_end_;
  TaskScope tasks_;
};

}  // namespace evac
