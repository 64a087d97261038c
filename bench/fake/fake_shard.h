#pragma once

#include <string>
#include <vector>

#include "net/network.h"
#include "protocol/shard_messages.h"
#include "protocol/storage_messages.h"

/// Storage shards without data, for benchmarks of the controller at a size that no one machine can
/// store.
namespace evac::fake {

/// What stands in for the disks of one or more shards.
class DiskBackend {
 public:
  virtual ~DiskBackend() = default;

  /// Fills in the usage and the condition of `report.disk`.
  virtual void complete_report(DiskReport& report) const = 0;
  /// Starts or continues the copy to a new member. Returns false if it is incomplete at `deadline`.
  virtual Task<Result<bool>> copy_extent(const SynchronizeRequest& request, TimePoint deadline) = 0;
  /// Returns the bytes of the extent that a new member has not copied yet.
  virtual uint64_t get_missing_bytes(const ReplicaHeader& /*header*/) const { return 0; }
};

struct ShardOptions {
  std::string server;
  std::string rack;
  uint32_t shard_index = 0;
  std::string address;
  std::vector<std::string> controllers;
  /// One element for each disk.
  std::vector<std::string> firmwares;
  uint64_t capacity_bytes = 0;
  /// The shard sends heartbeats, but accepts no connection.
  bool is_firewalled = false;
  /// The shard keeps the records from which the map can be rebuilt.
  bool keeps_records = false;
  /// The size that the shard reports for every extent, if it is not the cluster's.
  std::optional<uint32_t> extent_blocks;
};

struct ShardCounters {
  /// Shards that have registered and received their snapshot.
  uint64_t started_count = 0;
  uint64_t heartbeat_count = 0;
  uint64_t snapshot_count = 0;
};

/// Returns the usage of a disk with the fill limits of the block store.
StoreUsage make_usage(uint64_t capacity_bytes, uint64_t used_bytes);

/// Registers, sends heartbeats to every controller as a real shard does, and answers the requests
/// of moves and sweeps once its view has their revision. Every extent is full. The ids of
/// the disks derive from the names in `options`. Returns only on a fatal error.
Task<Result<void>> run_shard(Network& network, DiskBackend& backend, ShardCounters& counters,
                             ShardOptions options);

}  // namespace evac::fake
