#pragma once

#include "protocol/admin_messages.h"
#include "simulation/scenario/testbed.h"

namespace evac::simulation {

/// What an operator does to the cluster, through the requests that the command line sends.
class OperatorActions {
 public:
  OperatorActions(Testbed& testbed, RpcClientPool& connections, ControllerClient& controllers)
      : testbed_(testbed),
        simulator_(testbed.simulator),
        connections_(connections),
        controllers_(controllers) {}

  /// Creates a volume and adds it to the workload.
  Task<Result<void>> create_volume(bool is_shared);
  /// Writes the plan's filler volume, until it is complete or the cluster is full.
  Task<Result<void>> fill_disks(Network& network);
  /// Runs random actions until it is cancelled. They may fail.
  Task<void> run_random_actions();
  /// Does one step of what a cluster needs from its operator to become healthy: resumes the
  /// evacuation, deletes the filler volume, repeats requests whose outcome is unknown, resolves
  /// the loss of a short set, and provides three racks that have a usable disk.
  Task<void> restore_cluster_health();

 private:
  /// The address of a shard and a path.
  using AddedDisk = std::pair<std::string, std::string>;

  Task<void> run_random_action();
  Task<void> add_disk_to_empty_rack(std::set<std::string> usable_racks);
  Task<void> change_disks(DiskAction action, std::vector<DiskId> disks);
  Task<void> set_evacuation_paused(bool is_paused);
  Task<void> add_disk(std::string address);
  Task<void> send_addition(AddedDisk disk);
  Task<void> delete_volume(TestVolume& volume);
  /// False also for a disk that a swap has moved to the slot of a flash device, where it is an SSD.
  bool is_data_disk(const DiskRecord& disk) const;
  DiskId draw_disk(const std::function<bool(const DiskRecord&)>& is_eligible);

  Testbed& testbed_;
  Simulator& simulator_;
  RpcClientPool& connections_;
  ControllerClient& controllers_;
  std::vector<AddedDisk> unconfirmed_disks_;
  VolumeId filler_volume_ = VolumeId::none;
  bool is_creating_volume_ = false;
  int volume_count_ = 0;
  int added_disk_count_ = 0;
};

}  // namespace evac::simulation
