#pragma once

#include "simulation/scenario/snapshot_workload.h"

namespace evac::simulation {

/// Everything that one seed's run consists of, apart from the tasks that drive it.
struct Testbed {
  explicit Testbed(uint64_t seed);

  void observe_commit(const std::vector<KeyValue>& changes, Revision revision);
  /// An interrupted opening can have replayed a ring, whose host the next one no longer names.
  void record_possible_replays(const DiskSlot& slot);
  /// Returns null unless the disk in `slot` is registered.
  const DiskRecord* find_record(const DiskSlot& slot) const;
  Machine& get_server(const DiskSlot& slot) { return cluster.get_servers()[slot.server_index]; }

  Simulator simulator;
  ScenarioPlan plan;
  NetworkFabric fabric;
  MapDatabase database;
  MapState map;
  CopyMonitor monitor;
  /// Notified at the instant of every commit to the map.
  ProcessSignal map_changed;
  /// Notified at every cutover, with the disks that it has removed from the extent.
  ProcessSignal cutover_committed;
  DiskList former_members;
  /// The disk that can still have injected corruption or bad sectors which nothing has read.
  DiskId damaged_disk = DiskId::none;
  /// The identity of each image that a store has opened. Used for lookups only.
  std::map<std::shared_ptr<MemoryDisk>, Uuid> image_uuids;
  SimulatedCluster cluster;
  Workload workload;
  SnapshotWorkload snapshots;
  std::deque<Machine> clients;
};

}  // namespace evac::simulation
