#pragma once

#include <atomic>

#include "runtime/semaphore.h"
#include "runtime/task_scope.h"
#include "tools/loadgen/access_pattern.h"
#include "tools/loadgen/report_collector.h"
#include "tools/loadgen/target.h"
#include "tools/loadgen/verifier.h"

namespace evac::bench {

/// The statistics of an interval reach the collector at most this long after its end.
inline constexpr Duration kPublicationPeriod = 50ms;

struct RequestRecord {
  WallTime scheduled_time;
  Duration latency{};
  uint64_t offset = 0;
  bool is_read = false;
};

/// Sends the workload of one volume to its targets in turn, and verifies and times every request.
class VolumeDriver {
 public:
  /// Precondition: `targets` is not empty, and all have the same nonzero size.
  VolumeDriver(std::string name, std::vector<std::unique_ptr<Target>> targets,
               const Workload& workload, std::unique_ptr<Verifier> verifier,
               ReportCollector& collector);

  /// Runs until the workload ends or `is_stop_requested` is set.
  Task<void> run(const std::atomic<bool>& is_stop_requested);

  const std::string& get_name() const { return name_; }
  const Verifier& get_verifier() const { return *verifier_; }
  const std::deque<RequestRecord>& get_trace() const { return trace_; }

 private:
  struct Request {
    bool is_read = false;
    /// A write of the same unit follows.
    bool is_trim = false;
    uint64_t offset = 0;
    size_t length = 0;
    TimePoint scheduled_time;
  };

  Task<void> generate_requests(TimePoint end_time);
  Request draw_request(TimePoint scheduled_time);
  Task<void> run_request(Request request, Semaphore::Permit slot);
  Task<void> execute_request(Request request);
  /// Both return ErrorCode::corrupt only for wrong data.
  Task<Result<void>> read_unit(const Request& request, Target& target);
  Task<Result<void>> write_unit(const Request& request, Target& target);
  void record_result(const Request& request, TimePoint send_time, const Result<void>& result);
  /// Returns when `scope` is empty, `deadline` has passed or `is_stop_requested` is set.
  Task<void> publish_until_empty(TaskScope& scope, TimePoint deadline,
                                 const std::atomic<bool>* is_stop_requested);
  Statistics& get_current_statistics(TimePoint now);
  void publish_statistics();

  std::string name_;
  std::vector<std::unique_ptr<Target>> targets_;
  Workload workload_;
  std::unique_ptr<Verifier> verifier_;
  ReportCollector& collector_;
  uint64_t volume_size_;
  UnitSelection units_;
  AccessPattern pattern_;
  uint64_t generated_count_ = 0;
  size_t next_target_index_ = 0;
  TimePoint next_arrival_time_;
  WallTime interval_start_;
  Statistics statistics_;
  std::deque<RequestRecord> trace_;
  Semaphore slots_;
  TaskScope requests_;
};

}  // namespace evac::bench
