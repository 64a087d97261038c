#pragma once

#include <deque>
#include <map>

#include "simulation/scenario/copy_monitor.h"
#include "simulation/scenario/linearizability.h"

namespace evac::simulation {

/// Checks the clients' successful operations against the owners that the map has recorded:
/// - Only the owner writes, and only if nobody else has been the owner since it connected.
/// - No write that starts after `volume fence` has returned succeeds on a fenced connection.
/// - A block that the owner has read changes only by the writes of its generation. Since a read
///   before its first write, the block has changed only by the writes of its host.
class OwnershipMonitor {
 public:
  struct Connection {
    VolumeId volume = VolumeId::none;
    std::string host;
    /// The index of the volume's state when the open completed.
    size_t open_index = 0;
    /// The lower of the generations at the start of the open, and in its result.
    Generation observed_generation = Generation::none;
    /// At the open, the host was fenced or another one was the owner.
    bool is_excluded = false;
    /// The generation with which the connection has written, and since when.
    Generation generation = Generation::none;
    Duration owner_time = Duration::max();
    std::map<BlockAddress, std::vector<Operation>> reads;
  };

  OwnershipMonitor(Simulator& simulator, const MapState& map, const CopyMonitor& copies)
      : simulator_(simulator), map_(map), copies_(copies) {}

  void observe_commit();
  void record_open_start(Connection& connection) const;
  /// `record` is what the open has returned, which is outdated if it reached no controller.
  void record_open(Connection& connection, const VolumeRecord& record) const;
  /// `volume fence` has succeeded for the connections of `generation`.
  void record_fence(VolumeId volume, Generation generation);

  /// `operation` has just succeeded. `history` has all operations on its block.
  void check_operation(Connection& connection, BlockAddress address, Operation operation,
                       const std::deque<Operation>& history);
  /// True if the map has given a cause to refuse a write of `connection`.
  bool can_be_refused(const Connection& connection) const;
  /// True if `volume fence` has returned since `start_time` for the generation of `connection`.
  bool has_fence_returned(const Connection& connection, bool is_shared, Duration start_time) const;

 private:
  struct State {
    std::string owner;
    Generation generation = Generation::none;
    Duration start_time{};
    Duration fence_time = Duration::max();
  };

  void check_write(Connection& connection, BlockAddress address, const Operation& write);
  void check_read(Connection& connection, BlockAddress address, const Operation& read,
                  const std::deque<Operation>& history);
  /// True if `write` may take effect after the read `earlier` of the owner's `connection`.
  bool is_permitted_change(const Connection& connection, BlockAddress address,
                           const Operation& earlier, const Operation& write) const;

  Simulator& simulator_;
  const MapState& map_;
  const CopyMonitor& copies_;
  /// Oldest first.
  std::map<VolumeId, std::vector<State>> states_;
};

}  // namespace evac::simulation
