#pragma once

#include "fake/fake_shard.h"
#include "map/map_state.h"
#include "simulation/environment/simulator.h"

namespace evac::fleet {

/// What client load leaves to copies, in bytes a second of virtual time.
struct CopyRates {
  /// Reads and writes of one disk together.
  double disk = 0;
  /// The same for copies that preempt clients.
  double critical_disk = 0;
  /// Each direction of one server's link.
  double link = 0;
};

enum class DiskCondition : uint8_t { working, hung, stopped, dead };

/// A fluid model of the space and the copies of a whole fleet, whose extents are all full. Higher
/// priorities take a disk or link first, and the copies of one priority get equal shares.
class DiskModel final : public fake::DiskBackend {
 public:
  /// That of the cluster, and the default of set_extent_size.
  static constexpr uint64_t kExtentSize = kGiB;
  /// Called when a disk admits a copy above the limit of planned moves.
  using ReserveObserver = std::function<void(ExtentId, DiskId)>;

  DiskModel(simulation::Simulator& simulator, const MapState& map);

  /// Precondition: no extent exists yet.
  void set_extent_size(uint64_t size_bytes) { extent_size_ = size_bytes; }
  uint64_t get_extent_size() const { return extent_size_; }
  uint32_t get_extent_blocks() const { return extent_size_ / kBlockSize; }
  void set_rates(const CopyRates& rates) { rates_ = rates; }
  void set_reserve_observer(ReserveObserver observer) { reserve_observer_ = std::move(observer); }
  void set_condition(DiskId disk, DiskCondition condition) { get_disk(disk).condition = condition; }
  DiskCondition get_condition(DiskId disk) const { return get_disk(disk).condition; }
  void add_disk(const DiskRecord& record);
  /// `before` is null for a new extent.
  void change_entry(ExtentId extent, const ExtentEntry* before, const ExtentEntry& after);

  /// Returns how many more extents the disk can be assigned within the limit of `space_class`.
  int64_t count_free_extents(DiskId disk, SpaceClass space_class) const;
  /// Returns the number of whole copies on disks that are neither hung nor dead.
  size_t count_intact_copies(ExtentId extent) const;
  double get_copied_bytes() const { return copied_bytes_; }

  void complete_report(DiskReport& report) const override;
  Task<Result<bool>> copy_extent(const SynchronizeRequest& request, TimePoint deadline) override;
  uint64_t get_missing_bytes(const ReplicaHeader& header) const override;

 private:
  /// The time of a disk, or one direction of a link, in the present step.
  struct Resource {
    double remaining_seconds = 0;
    uint32_t user_count = 0;
  };

  struct Disk {
    DiskCondition condition = DiskCondition::working;
    size_t server_index = 0;
    StoreUsage usage;
    /// What the admitted copies to it have yet to write.
    uint64_t reserved_bytes = 0;
    Resource time;
  };

  /// A member that is not in `current`.
  struct Copy {
    ExtentId extent;
    DiskId target = DiskId::none;
    uint64_t remaining_bytes = 0;
    DiskId source = DiskId::none;
    IoPriority priority = IoPriority::evacuation;
    bool is_admitted = false;
    Duration abandon_time{};
    simulation::ProcessSignal completed;
  };

  Disk& get_disk(DiskId id) { return disks_.at(std::to_underlying(id)); }
  const Disk& get_disk(DiskId id) const { return disks_.at(std::to_underlying(id)); }
  bool is_working(DiskId id) const { return get_condition(id) == DiskCondition::working; }
  Result<void> admit_copy(const std::shared_ptr<Copy>& copy, const SynchronizeRequest& request);
  void end_admission(Copy& copy);
  bool select_source(Copy& copy) const;
  void run_step();
  void advance_copies(std::vector<Copy*>& copies, double disk_rate);

  simulation::Simulator& simulator_;
  const MapState& map_;
  uint64_t extent_size_ = kExtentSize;
  CopyRates rates_;
  ReserveObserver reserve_observer_;
  std::vector<Disk> disks_;
  std::map<std::string, size_t> server_indices_;
  /// Outbound and inbound, for each server.
  std::vector<std::array<Resource, 2>> links_;
  boost::unordered_flat_map<std::pair<ExtentId, DiskId>, std::shared_ptr<Copy>> copies_;
  std::vector<std::shared_ptr<Copy>> admitted_copies_;
  double copied_bytes_ = 0;
};

}  // namespace evac::fleet
