#pragma once

#include "simulation/scenario/process_faults.h"

namespace evac::simulation {

/// Faults that destroy or damage data. The promises cover one at a time, so each task ends only
/// when the cluster has recovered from it, and the caller runs only one.
class DiskFaults {
 public:
  DiskFaults(Testbed& testbed, ProcessFaults& process_faults, ControllerClient& controllers)
      : testbed_(testbed),
        simulator_(testbed.simulator),
        process_faults_(process_faults),
        controllers_(controllers) {}

  Task<void> kill_disk();
  Task<void> kill_two_disks();
  Task<void> empty_disk();
  Task<void> roll_back_disk();
  /// Exchanges the disks of two slots, which may be in different servers.
  Task<void> swap_disks();
  /// The operator marks one or two disks of powered-off servers as failed, and they return
  /// nevertheless.
  Task<void> confirm_disk_failure();
  Task<void> fail_disk_requests();
  Task<void> corrupt_disk();

 private:
  /// A disk, and its map record when the fault began.
  struct Target {
    DiskSlot* slot;
    DiskRecord record;
  };

  void record_data_loss(const Target& target);
  /// See CopyMonitor::record_log_fault.
  void record_log_fault(const Target& target, bool is_altered = false);
  /// Restarts the server without the device, which appears around the end of its disks' wait.
  Task<void> delay_flash_device(const Target& target);
  /// Stops the clients when a write reaches its first disk. That disk is rolled back, and later
  /// returns with the write.
  Task<void> roll_back_temporarily();
  Task<void> exchange_image(Target target, MemoryDisk& other_image);
  /// Chooses up to `count` different, registered disks that are alive.
  std::vector<Target> draw_targets(size_t count);
  Task<void> kill_targets(std::vector<Target> targets);
  /// Stops the server, calls `change_disk`, and restarts the server a while later.
  Task<void> restart_server(const Target& target, std::function<void()> change_disk);
  Task<void> hold_confirmed_failure(const Target& target);
  Task<void> hold_injection(const Target& target, FaultInjection injection);
  Task<void> wait_until_recorded(const Target& target, bool is_permanent);
  Task<void> wait_until_healthy();

  Testbed& testbed_;
  Simulator& simulator_;
  ProcessFaults& process_faults_;
  ControllerClient& controllers_;
};

}  // namespace evac::simulation
