#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// The disks that can take new extents.
struct WritableCapacity {
  explicit WritableCapacity(const Fleet& fleet, DiskClass disk_class = {});

  uint64_t disk_count = 0;
  uint64_t total_bytes = 0;
  boost::unordered_flat_map<uint32_t, uint64_t> bytes_by_server;
};

/// Counts the copies of one stripe group on each disk and server, against their shares of the
/// capacity. Placement thus uses distinct disks and servers while there are enough of them.
class StripeSpread {
 public:
  StripeSpread(const Fleet& fleet, std::shared_ptr<const WritableCapacity> capacity,
               uint32_t stripe_width)
      : fleet_(fleet),
        capacity_(std::move(capacity)),
        group_copy_count_(kReplicaCount * stripe_width) {}

  bool has_disk_for_each_copy() const { return capacity_->disk_count >= group_copy_count_; }
  /// True if a disk has more than its share of the group.
  bool has_excess() const;
  void start_group();
  void count_copies(const ReplicaSet& disks);
  /// Returns by how many copies one more would exceed the share of `disk`, and that of its server.
  std::pair<uint32_t, uint32_t> count_excess(DiskId disk) const;

 private:
  uint64_t compute_share(uint64_t capacity_bytes) const;
  uint32_t get_server(DiskId disk) const { return fleet_.get_domains().get_location(disk).server; }

  const Fleet& fleet_;
  std::shared_ptr<const WritableCapacity> capacity_;
  uint64_t group_copy_count_;
  boost::unordered_flat_map<DiskId, uint32_t> disk_counts_;
  boost::unordered_flat_map<uint32_t, uint32_t> server_counts_;
};

}  // namespace evac
