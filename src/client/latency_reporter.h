#pragma once

#include <map>

#include "protocol/client_messages.h"
#include "protocol/controller_client.h"

namespace evac {

enum class RequestKind : uint8_t { read, write };

/// Sends the traffic and the latencies of volume requests to the controllers, for their status and
/// metrics.
class LatencyReporter {
 public:
  explicit LatencyReporter(ControllerClient& controllers) : controllers_(controllers) {}

  /// Runs `request`, which transfers `byte_count` bytes, and reports it as waiting until it ends.
  template <typename T>
  Task<Result<T>> measure_request(VolumeId volume, RequestKind kind, uint64_t byte_count,
                                  Task<Result<T>> request) {
    PendingRequest pending{{}, volume, kind, byte_count, get_now()};
    pending_requests_.push_back(pending);
    schedule_report();
    Result<T> result = co_await request;
    record_request(volume, kind, get_now() - pending.start_time,
                   result ? std::optional(byte_count) : std::nullopt);
    co_return result;
  }

  /// `byte_count` is absent if the request failed.
  void record_request(VolumeId volume, RequestKind kind, Duration latency,
                      std::optional<uint64_t> byte_count);

 private:
  struct PendingRequest : ListHook {
    VolumeId volume;
    RequestKind kind;
    uint64_t byte_count;
    TimePoint start_time;
  };

  void schedule_report();
  RequestReport& get_report(VolumeId volume, RequestKind kind);
  ReportLatencyRequest take_report();
  Task<void> send_report();

  ControllerClient& controllers_;
  /// Its `volumes` are in `volumes_` until it is sent.
  ReportLatencyRequest report_;
  std::map<VolumeId, VolumeReport> volumes_;
  /// Oldest first.
  IntrusiveList<PendingRequest> pending_requests_;
  bool is_report_scheduled_ = false;
  TimePoint pause_end_;
  TaskScope tasks_;
};

}  // namespace evac
