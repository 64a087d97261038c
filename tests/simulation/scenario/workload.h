#pragma once

#include "client/volume_client.h"
#include "protocol/ownership_messages.h"
#include "simulation/scenario/copy_monitor.h"
#include "simulation/scenario/linearizability.h"
#include "simulation/scenario/ownership_monitor.h"
#include "simulation/scenario/scenario_plan.h"

namespace evac::simulation {

struct TestVolume {
  VolumeRecord record;
  /// The client that should write an ordinary volume. Earlier writers close it, or continue until
  /// fenced.
  size_t writer_index = 0;
  bool is_deleted = false;
  /// The history of each block.
  std::deque<std::deque<Operation>> histories;
};

/// The clients' requests and their recorded history.
class Workload {
 public:
  Workload(Simulator& simulator, const ScenarioPlan& plan, const MapState& map,
           CopyMonitor& monitor, std::vector<std::string> controllers)
      : simulator_(simulator),
        plan_(plan),
        map_(map),
        monitor_(monitor),
        controllers_(std::move(controllers)) {}

  void add_volume(const VolumeRecord& record);
  std::deque<TestVolume>& get_volumes() { return volumes_; }

  /// The program of a client machine: random requests to every volume.
  Task<void> run_client(Network& network, size_t client_index);
  /// Requests that start from now on must succeed, unless their writer is fenced.
  void require_success() { is_success_required_ = true; }
  /// Starts no further random requests. Returns whether all earlier ones have ended.
  bool try_stopping();
  /// Reads, writes and rereads every block through a new client.
  Task<void> verify_volumes(Network& network);

  void observe_commit();
  /// A fault of `host` starts. A fence need not wait for a client whose reports it interrupts.
  void record_fault(const std::string& host) {
    if (!host.starts_with("client") && !host.starts_with("controller")) return;
    report_recovery_time_ =
        simulator_.get_elapsed() + plan_.maximum_fault_duration + 2 * kReportLifetime;
  }
  Result<void> check_histories() const;
  uint64_t get_successful_count() const { return successful_count_; }

 private:
  struct Session;
  struct Request;

  Task<void> run_session(VolumeClient& client, TestVolume& volume, size_t client_index);
  /// Does what an operator would, so that the next session of `host` can write.
  Task<Result<void>> transfer_ownership(VolumeClient& client, VolumeId id, std::string host);
  Task<Result<void>> open_session(VolumeClient& client, Session& session);
  Task<void> run_worker(const std::shared_ptr<Session>& latest_session, size_t client_index);
  Task<void> scan_volume(Session& session);
  Request draw_request(const TestVolume& volume, bool is_write);
  Task<Result<void>> execute_request(Session& session, Request request);
  BlockAddress get_address(const TestVolume& volume, size_t block) const;
  void check_error(Session& session, const Request& request, const Error& error,
                   bool is_success_required);
  Task<Result<void>> execute_read(Session& session, uint64_t offset, uint64_t length,
                                  std::span<Operation* const> operations);
  Task<Result<void>> execute_write(Session& session, uint64_t offset, uint64_t length,
                                   std::span<Operation* const> operations, bool is_trim);

  Simulator& simulator_;
  const ScenarioPlan& plan_;
  const MapState& map_;
  CopyMonitor& monitor_;
  std::vector<std::string> controllers_;
  std::deque<TestVolume> volumes_;
  OwnershipMonitor ownership_{simulator_, map_, monitor_};
  size_t host_offset_ = simulator_.get_random().draw_below(2);
  Duration report_recovery_time_{};
  WriteId last_write_id_ = 0;
  uint64_t successful_count_ = 0;
  size_t active_count_ = 0;
  bool is_success_required_ = false;
  bool is_stopping_ = false;
};

}  // namespace evac::simulation
