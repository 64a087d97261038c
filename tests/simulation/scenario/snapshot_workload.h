#pragma once

#include <set>

#include "protocol/snapshot_messages.h"
#include "simulation/scenario/workload.h"

namespace evac::simulation {

/// Creates, reads and deletes the snapshots of the workload's ordinary volumes, and checks their
/// contents; see "Snapshots" in docs/development/simulation.md.
class SnapshotWorkload {
 public:
  SnapshotWorkload(Simulator& simulator, const ScenarioPlan& plan, const MapState& map,
                   CopyMonitor& monitor, Workload& workload, std::vector<std::string> controllers)
      : simulator_(simulator),
        plan_(plan),
        map_(map),
        monitor_(monitor),
        workload_(workload),
        controllers_(std::move(controllers)) {}

  /// Gives the clients the time to write between each two of them.
  Task<Result<void>> create_initial_snapshots(Network& network);
  /// Creates and deletes snapshots until it is cancelled, and reads all of them after each fault.
  Task<void> run_operator(Network& network);
  /// The program of a client machine: random reads, also of snapshots that have been deleted.
  Task<void> run_reader(Network& network);
  void record_fault_end() { ++ended_fault_count_; }
  /// A snapshot that the map marks as damaged in only such extents is deleted instead of verified.
  void permit_loss(ExtentId extent) { permitted_losses_.insert(extent); }
  void observe_commit();

  /// Repeats the requests whose outcome is unknown, and replaces the oldest snapshot with a new
  /// one.
  Task<Result<void>> replace_snapshot(Network& network);
  /// Reads every block of every snapshot that has not been deleted.
  Task<Result<void>> verify_snapshots(Network& network);
  /// Returns the contents of each snapshot as reads of its volume during its creation.
  Workload::ExtraReads list_reads() const;
  uint64_t count_ready_snapshots() const;

 private:
  struct Snapshot {
    bool is_ready() const { return ready_time != Duration::max(); }
    bool is_expected() const { return is_ready() && !is_deleted && !volume.is_deleted; }
    /// True while it can occupy space.
    bool is_live() const { return !is_refused && !is_deletion_confirmed && !volume.is_deleted; }

    TestVolume& volume;
    CreateSnapshotRequest request;
    Duration start_time;
    /// The first result of a read of each block.
    std::vector<std::optional<BlockValue>> values;
    /// When the map first showed it as ready.
    Duration ready_time = Duration::max();
    Layer limit = Layer::base;
    bool is_refused = false;
    /// Its deletion has been requested.
    bool is_deleted = false;
    bool is_deletion_confirmed = false;
  };
  /// The snapshots that one client has opened, by name.
  struct Reader {
    VolumeClient client;
    std::map<std::string, std::shared_ptr<Volume>> handles;
  };

  Reader make_reader(Network& network, Duration io_timeout) const;
  Snapshot& add_snapshot(TestVolume& volume);
  Task<Result<void>> create_snapshot(ControllerClient& controllers, Snapshot& snapshot);
  Task<Result<void>> delete_snapshot(ControllerClient& controllers, Snapshot& snapshot);
  Task<void> run_random_action(ControllerClient& controllers);
  Task<void> verify_after_faults(Reader& reader);
  Task<Result<void>> read_all_snapshots(Reader& reader);
  Task<Result<std::shared_ptr<Volume>>> open_snapshot(Reader& reader, const Snapshot& snapshot);
  Task<Result<void>> read_blocks(Reader& reader, Snapshot& snapshot, size_t first_block,
                                 size_t block_count);
  /// A hole counts as a read of zeros.
  Task<Result<void>> query_holes(Reader& reader, Snapshot& snapshot);
  /// Checks that the changes since `base` omit no block with other contents.
  Task<Result<void>> query_changes(Reader& reader, Snapshot& snapshot, const Snapshot& base);
  void record_value(Snapshot& snapshot, size_t block, const BlockValue& value);
  std::vector<Snapshot*> list_snapshots(const std::function<bool(const Snapshot&)>& is_selected);

  Simulator& simulator_;
  const ScenarioPlan& plan_;
  const MapState& map_;
  CopyMonitor& monitor_;
  Workload& workload_;
  std::vector<std::string> controllers_;
  std::deque<Snapshot> snapshots_;
  uint64_t ended_fault_count_ = 0;
  std::set<ExtentId> permitted_losses_;
};

}  // namespace evac::simulation
