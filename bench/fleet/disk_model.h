#pragma once

#include "fake/fake_shard.h"
#include "map/map_state.h"
#include "runtime/signal.h"

namespace evac::fleet {

/// What a disk under client load gives to copies, in bytes a second of virtual time.
struct DiskRates {
  /// Throttled writes: the rate at which the throttle holds client p99 at its limit.
  double throttled_write = 0;
  /// Reads and writes of all priorities together.
  double transfer = 0;
};

/// A fluid model of the copies of a whole fleet. Higher priorities take a disk first. The copies of
/// one priority get equal shares, and a share that a copy cannot use is lost.
class DiskModel final : public fake::DiskBackend {
 public:
  DiskModel(const MapState& map, size_t disk_count, uint64_t capacity_bytes, DiskRates rates);

  /// Advances the copies.
  Task<void> run();
  StoreUsage get_usage(DiskId disk) const override;
  Task<bool> copy_extent(const SynchronizeRequest& request, TimePoint deadline) override;
  double get_copied_bytes() const { return copied_bytes_; }

 private:
  struct Copy {
    DiskId source = DiskId::none;
    DiskId target = DiskId::none;
    IoPriority priority = IoPriority::evacuation;
    double remaining_bytes = 0;
    TimePoint abandon_time;
    Signal completed;
  };

  struct Disk {
    /// Bytes that it can still transfer in this step.
    double budget = 0;
    double share = 0;
    uint32_t transfer_count = 0;
    uint32_t write_count = 0;
    /// What the copies to it have yet to write.
    double missing_bytes = 0;
  };

  Disk& get_disk(DiskId id) { return disks_.at(std::to_underlying(id)); }
  void advance_copies(IoPriority priority, double step_seconds);

  const MapState& map_;
  uint64_t capacity_bytes_;
  DiskRates rates_;
  std::vector<Disk> disks_;
  boost::unordered_flat_map<std::pair<ExtentId, DiskId>, std::unique_ptr<Copy>> copies_;
  double copied_bytes_ = 0;
};

}  // namespace evac::fleet
