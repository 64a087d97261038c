#pragma once

#include "client/volume_client.h"
#include "protocol/ownership_messages.h"
#include "simulation/scenario/copy_monitor.h"
#include "simulation/scenario/linearizability.h"
#include "simulation/scenario/outage_log.h"
#include "simulation/scenario/ownership_monitor.h"
#include "simulation/scenario/saturation_monitor.h"
#include "simulation/scenario/scenario_plan.h"

namespace evac::simulation {

/// True for the errors of a write to a full disk. That of a write that can take effect is
/// ErrorCode::io_error.
inline bool is_space_error(const Error& error) {
  return error.message.contains("the disk is full") &&
         (error.code == ErrorCode::io_error || error.code == ErrorCode::no_space);
}

/// A virtual machine, whose token is in its export name. It outlives the clients that serve it.
struct Guest {
  OwnershipMonitor::Cache& cache;
  SessionToken token;
  std::string host;
  /// The client that serves it, or did so last.
  size_t client_index = 0;
  /// Raised by each reconnection and migration, of which a later one cancels an earlier one.
  uint64_t move_count = 0;
  size_t active_write_count = 0;
  /// A migration waits for the writes in progress.
  size_t pause_count = 0;
  /// The `move_count` of the latest migration that has asked the source to flush, and of the latest
  /// one for which that has succeeded.
  uint64_t flush_request_count = 0;
  uint64_t flushed_move_count = 0;
};

struct TestVolume {
  VolumeRecord record;
  /// The client that should write an ordinary volume. Earlier writers close it, or continue until
  /// fenced.
  size_t writer_index = 0;
  bool is_deleted = false;
  /// The latest one.
  std::shared_ptr<Guest> guest;
  /// The history of each block.
  std::deque<std::deque<Operation>> histories;
};

/// The clients' requests and their recorded history.
class Workload {
 public:
  /// By volume and block.
  using ExtraReads = std::map<std::pair<VolumeId, size_t>, std::vector<Operation>>;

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
  /// Requests that start from now on must succeed, unless their writer is fenced, or a write
  /// exceeds SaturationMonitor::kIoTimeout beside a saturated disk.
  void require_success() { is_success_required_ = true; }
  SaturationMonitor& get_saturation_monitor() { return saturation_; }
  /// Returns the number of such writes.
  uint64_t get_saturation_timeout_count() const { return saturation_timeout_count_; }
  /// Starts no further random requests. Returns whether all earlier ones have ended.
  bool try_stopping();
  bool is_stopping() const { return is_stopping_; }
  /// Reads, writes and rereads every block through a new client.
  Task<void> verify_volumes(Network& network);

  void observe_commit();
  /// A fault of `host` starts. A fence need not wait for a client whose reports it interrupts.
  void record_fault(const std::string& host) {
    if (!host.starts_with("client") && !host.starts_with("controller")) return;
    report_recovery_time_ =
        simulator_.get_elapsed() + plan_.maximum_fault_duration + 2 * kReportLifetime;
  }
  /// The operator is about to give up the short set that holds the latest version of `address`.
  void permit_loss(BlockAddress address) {
    loss_times_[address] = simulator_.get_elapsed();
    ownership_.forget_operations(address);
  }
  OutageLog& get_outage_log() { return outages_; }
  BlockAddress get_address(const TestVolume& volume, size_t block) const;
  /// `extra_reads` must be linearizable together with the requests.
  Result<void> check_histories(ExtraReads extra_reads) const;
  uint64_t get_successful_count() const { return successful_count_; }
  /// Returns the number of migrations after which the guest has written.
  uint64_t get_migration_count() const { return migration_count_; }

 private:
  struct Client;
  struct Session;
  struct Request;
  using SessionResult = Result<std::shared_ptr<Session>>;

  // See workload_sessions.cc.
  Task<void> run_sessions(Client client);
  /// Closes `session` or sends an operator's request at random. Returns whether to replace it.
  Task<bool> maintain_session(const Client& client, Session& session);
  Task<SessionResult> start_session(const Client& client, bool was_refused);
  /// Does what an operator would, so that the client's next session can write.
  Task<Result<void>> transfer_ownership(const Client& client);
  /// Ends the writer's generation and keeps its activation.
  Task<Result<void>> raise_barrier(const Client& client);
  Task<Result<VolumeRecord>> query_record(const Client& client);
  Task<SessionResult> open_session(const Client& client, OwnershipMonitor::Cache& cache,
                                   OpenOptions options);
  Task<SessionResult> open_plain_session(const Client& client, bool is_read_only);
  Task<SessionResult> connect_guest(const Client& client, std::shared_ptr<Guest> guest);
  Task<SessionResult> migrate_guest(const Client& client, std::shared_ptr<Guest> guest);

  /// Runs on the source's client, if a migration waits for it.
  static Task<void> flush_migration_source(Session& session);

  Task<void> run_worker(const std::shared_ptr<Session>& latest_session, size_t client_index);
  Task<void> scan_volume(Session& session);
  Request draw_request(const TestVolume& volume, bool is_write);
  Task<Result<void>> execute_request(Session& session, Request request);
  void check_error(Session& session, const Request& request, const Error& error,
                   bool is_success_required);
  /// True if a disk that serves an extent of `request` is saturated.
  bool has_saturated_member(const TestVolume& volume, const Request& request) const;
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
  OwnershipMonitor ownership_{simulator_, map_};
  OutageLog outages_{simulator_};
  std::map<BlockAddress, Duration> loss_times_;
  size_t host_offset_ = simulator_.get_random().draw_below(2);
  Duration report_recovery_time_{};
  WriteId last_write_id_ = 0;
  uint64_t successful_count_ = 0;
  uint64_t migration_count_ = 0;
  size_t active_count_ = 0;
  SaturationMonitor saturation_{monitor_};
  uint64_t saturation_timeout_count_ = 0;
  bool is_success_required_ = false;
  bool is_stopping_ = false;
};

/// One client's access to one volume.
struct Workload::Client {
  VolumeClient& client;
  TestVolume& volume;
  size_t index = 0;
  std::string host;
};

/// One opening of a volume by one client.
struct Workload::Session {
  /// True if the connection's program has replaced it.
  bool is_replaced() const { return connection.cache.connection_number != connection.number; }
  /// A replaced connection still delivers delayed writes. After a migration, the source writes only
  /// once that must fail.
  bool may_write() const {
    if (is_closed || handle->is_read_only()) return false;
    return !guest || connection.ban.time != Duration::max() ||
           (guest->pause_count == 0 && guest->token == connection.token);
  }

  TestVolume& volume;
  OwnershipMonitor::Connection& connection;
  std::shared_ptr<Volume> handle;
  /// Null for a plain connection.
  std::shared_ptr<Guest> guest;
  /// Its open can have found no controller, which makes it a reader.
  bool can_lack_controllers = false;
  bool has_written = false;
  bool is_fenced = false;
  /// A write was refused after an earlier one had succeeded.
  bool is_writer_refused = false;
  bool is_closed = false;
};

}  // namespace evac::simulation
