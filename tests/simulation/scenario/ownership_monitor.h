#pragma once

#include <deque>
#include <map>

#include "map/map_state.h"
#include "simulation/scenario/copy_monitor.h"
#include "simulation/scenario/linearizability.h"

namespace evac::simulation {

/// Checks the clients' successful operations against the rules of writer sessions:
/// - Only a host that the map has recorded as the owner writes.
/// - A cache writes no more after `volume fence`, after another cache has written since its own
///   first open, or after it has seen a block change that none of its writes explains.
/// - The last writer that the map records sees no such change.
/// - A connection writes no more once a later connection of its cache has written.
class OwnershipMonitor {
 public:
  /// No write that starts after `time` may succeed.
  struct WriteBan {
    Duration time = Duration::max();
    std::string cause;
  };

  /// What one program knows about a volume, across its reconnections and live migrations.
  struct Cache {
    VolumeId volume = VolumeId::none;
    /// The indices of the volume's states between which the cache's token was made.
    size_t first_state_index = 0;
    std::optional<size_t> last_state_index;
    /// The program's connection. The others' results do not reach it. Zero if it has none.
    uint64_t connection_number = 0;
    Duration first_open_end = Duration::max();
    /// The host of the first connection, unless that was the destination of a migration.
    std::string boot_host;
    WriteBan ban;
    /// The successful reads and writes.
    std::map<BlockAddress, std::vector<Operation>> operations;
  };

  struct Connection {
    /// Ascends from 1 in the order in which the opens complete.
    uint64_t number = 0;
    Cache& cache;
    std::string host;
    SessionToken token;
    /// The indices of the volume's states at the start and at the end of the open.
    size_t first_state_index = 0;
    size_t last_state_index = 0;
    /// The destination of a migration, which had not claimed the volume at the open.
    bool is_standby = false;
    Duration first_write_end = Duration::max();
    WriteBan ban;
  };

  OwnershipMonitor(Simulator& simulator, const MapState& map) : simulator_(simulator), map_(map) {}

  void observe_commit();
  size_t get_state_index(VolumeId volume) const { return states_.at(volume).size() - 1; }
  /// Precedes the request that makes the cache's token.
  Cache& add_cache(VolumeId volume);
  /// An open that started at `first_state_index` has completed. `generation` is what it has
  /// returned, which is outdated if it reached no controller.
  Connection& add_connection(Cache& cache, std::string host, SessionToken token,
                             size_t first_state_index, Generation generation);
  /// `volume fence` has succeeded for the connections of `generation`.
  void record_fence(VolumeId volume, Generation generation);
  /// The next read of `address` can differ from the earlier ones.
  void forget_operations(BlockAddress address) {
    for (Cache& cache : caches_) cache.operations.erase(address);
  }

  /// `operation` has just succeeded. `history` has all operations on its block.
  void check_operation(Connection& connection, BlockAddress address, const Operation& operation,
                       const std::deque<Operation>& history);
  /// True if the map has given a cause to refuse a write of `connection`.
  bool can_be_refused(const Connection& connection) const;
  /// True if another activation, or for a standby another such open, has followed `connection`.
  bool can_be_disconnected(const Connection& connection) const;
  /// True if `volume fence` has returned since `start_time` for a connection that could write.
  bool has_fence_returned(const Connection& connection, Duration start_time) const;

 private:
  struct State {
    VolumeRecord record;
    Duration fence_time = Duration::max();
  };

  bool is_shared(VolumeId volume) const { return states_.at(volume).back().record.is_shared; }
  Duration get_fence_time(const Cache& cache) const;
  /// True if the guest of `connection` has had a connection since its last write whose host was
  /// fenced, or was excluded by another owner. That refusal is permanent.
  bool has_excluded_predecessor(const Connection& connection) const;
  void check_write(Connection& connection, const Operation& write);
  void ban_other_writers(const Connection& writer, const Operation& write);
  void check_read(Cache& cache, BlockAddress address, const Operation& read,
                  const std::deque<Operation>& history);
  /// True if `write` may take effect after `earlier`, without outdating the latter's cache.
  bool is_permitted_change(const Operation& earlier, const Operation& write) const;

  Simulator& simulator_;
  const MapState& map_;
  /// Oldest first.
  std::map<VolumeId, std::vector<State>> states_;
  std::deque<Cache> caches_;
  std::deque<Connection> connections_;
};

}  // namespace evac::simulation
