#pragma once

#include "controller/fleet/fleet.h"
#include "controller/moves/stripe_spread.h"

namespace evac {

/// What placement avoids, most important first; see docs/design/placement.md. Besides, two copies
/// never share a server, a new member is writable and has the space, and a new set of a cluster
/// with three racks spans at least two.
enum class Constraint : uint8_t {
  unreachable_disk,
  drained_target,
  /// A copy is on another kind of disk than the volume's class.
  wrong_class,
  shared_rack,
  flagged_disk,
  /// The target has room only above the limit of planned moves, or above that of clients.
  reserved_space,
  /// All copies are in one suspect batch.
  wholly_suspect,
  suspect_target,
  model_limit,
  batch_limit,
  elevated_risk_target,
};

/// How often a set of disks violates each Constraint. The lesser value is the better placement.
struct Violations {
  uint8_t& operator[](Constraint constraint) { return counts[std::to_underlying(constraint)]; }
  uint8_t operator[](Constraint constraint) const { return counts[std::to_underlying(constraint)]; }
  auto operator<=>(const Violations&) const = default;

  std::array<uint8_t, std::to_underlying(Constraint::elevated_risk_target) + 1> counts{};
};

struct PlacementRequest {
  /// The data that a new member has to copy, and the fill level up to which it may.
  uint64_t size_bytes = 0;
  SpaceClass space_class = SpaceClass::repair;
  /// A member to replace although it looks healthy.
  DiskId excluded_disk = DiskId::none;
};

using BytesByDisk = boost::unordered_flat_map<DiskId, uint64_t>;

struct NewExtentRequest {
  /// The extent takes as many of them as distinct servers allow.
  DiskList holders;
  /// The earlier extents of its stripe group, if it has one.
  const StripeSpread* spread = nullptr;
  /// The space that it needs on each disk below the clients' limit, and that which the volume's
  /// earlier extents need, but their disks do not hold yet.
  uint64_t reserved_bytes = 0;
  const BytesByDisk* planned_bytes = nullptr;
  /// As in VolumeRecord.
  uint8_t extent_size_shift = 0;
  /// The extent replaces a lost one, so it leaves its class if it has no other target.
  bool is_repair = false;
};

/// Returns a retry hint while the controller does not know which disks are available.
Result<void> check_heartbeats(const Fleet& fleet);
/// Returns the share of the disk that is used or reserved.
double get_fill_level(const Fleet& fleet, DiskId disk);
/// Returns the bytes that are neither used nor reserved, up to the limit of `space_class`.
uint64_t get_free_bytes(const Fleet& fleet, DiskId disk, SpaceClass space_class);
bool has_free_space(const Fleet& fleet, DiskId disk, uint64_t size_bytes, SpaceClass space_class);
/// Lets planned moves use the space that is free now. Returns the number of possible targets.
size_t renew_planned_budgets(Fleet& fleet);
/// Returns the number of concurrent moves per target disk that keeps the disks busy.
uint64_t get_moves_per_disk(const ClusterRecord& cluster);
/// Returns the remaining work of the disk's copies plus `added_work`, in extents, weighted by the
/// slowdown of its server.
double get_copy_load(const Fleet& fleet, DiskId disk, double added_work = 0);
ReplicaSet replace_disk(ReplicaSet disks, DiskId source, DiskId target);
/// Returns the class that placement applies. No command changes that of a volume in the trash, so
/// it yields if its kind is retired.
DiskClass get_disk_class(const Fleet& fleet, const MapState& state, VolumeId volume);
/// Returns "disk", "hdd disk" or "ssd disk". A fleet of only that kind needs no qualifier.
std::string describe_target_kind(const Fleet& fleet, DiskClass disk_class);

/// Chooses the disks for new extents, repair, replacement, drains and rebalancing. Of the targets
/// with the least Violations, it takes the one with the lowest cost.
class Placement {
 public:
  Placement(const Fleet& fleet, const MapState& state, DiskClass disk_class = {})
      : fleet_(fleet), domains_(fleet.get_domains()), state_(state), disk_class_(disk_class) {}
  /// For the extents of `volume`, which need not exist.
  Placement(const Fleet& fleet, const MapState& state, VolumeId volume)
      : Placement(fleet, state, get_disk_class(fleet, state, volume)) {}

  void set_disk_class(DiskClass disk_class) { disk_class_ = disk_class; }

  /// Returns the disks of a new extent, and counts it in the following choices.
  Result<ReplicaSet> place_new_extent(const NewExtentRequest& request = {});
  /// Counts a copy on `disk` in the following choices, before the map shows it.
  void count_placed_copy(DiskId disk) { ++placed_counts_[disk]; }

  /// Returns the write set in which the unusable members of `entry` are replaced, whatever
  /// Violations that has. Members that cannot be replaced remain.
  ReplicaSet choose_write_set(const ExtentEntry& entry, const PlacementRequest& request) const;
  /// A planned move: returns `entry.current` with one member replaced, such that `goal` is violated
  /// less and no more important constraint is violated more. Without such a move, `entry.current`.
  ReplicaSet improve_write_set(const ExtentEntry& entry, Constraint goal, uint64_t size_bytes,
                               DiskId excluded_disk = DiskId::none) const;
  /// Replaces one flagged member, or two of three: an extent at risk reserves all the space that it
  /// needs to end its exposure, and keeps its last flagged copy until the others have too.
  /// With `replaces_pair`, it replaces two of two as well, if the targets have room to spare.
  ReplicaSet choose_drain_set(const ExtentEntry& entry, uint64_t size_bytes,
                              DiskId excluded_disk = DiskId::none,
                              bool replaces_pair = false) const;
  /// Like `improve_write_set`, for the first constraint on classes, batches and models that has a
  /// move.
  ReplicaSet choose_rebalanced_set(const ExtentEntry& entry, uint64_t size_bytes,
                                   DiskId excluded_disk = DiskId::none) const;
  /// True if `target` can replace `source` without a further violation, up to `last_constraint`.
  bool can_replace(const ReplicaSet& disks, DiskId source, DiskId target,
                   Constraint last_constraint) const;

  /// Counts the constraints that do not concern targets.
  Violations count_violations(std::span<const DiskId> disks) const;
  /// True if a copy may stay on the disk: it is writable and `entry` has not evicted it.
  bool is_usable(const ExtentEntry& entry, DiskId disk) const;
  /// True if the leader has found that the disk cannot take part in a copy.
  bool is_unreachable(DiskId disk) const;
  /// True if two of `disks` are in one server, which happens when a disk is moved.
  bool has_shared_server(const ReplicaSet& disks) const;
  /// With two racks, the outage of one needs write sets in the other, but a lack of space does not.
  bool needs_two_racks(bool is_for_space) const;

 private:
  struct Search {
    uint64_t size_bytes = 0;
    SpaceClass space_class = SpaceClass::repair;
    /// Disks that have the extent, or are receiving it. They are preferred, and have the space.
    DiskList members;
    DiskList excluded_disks;
    /// The most violations of each constraint that a set may have.
    std::optional<Violations> limits;
    /// Spreads copies out of a suspect batch even if the other disks are too few to take all moves.
    bool counts_wholly_suspect = false;
    const NewExtentRequest* new_extent = nullptr;
    /// Rules out a set that lies in one rack.
    bool needs_two_racks = false;
    /// Rules out new members of another kind than the class.
    bool keeps_class = false;
  };

  struct Choice {
    Violations violations;
    DiskId disk = DiskId::none;
  };

  bool shares_server(const DiskList& chosen, DiskId disk) const;
  bool is_in_one_rack(const ReplicaSet& disks) const;
  /// False if `disk` would share a server with `chosen`, or complete a set that `search` rules out.
  bool can_join(const DiskList& chosen, DiskId disk, const Search& search) const;
  /// Returns the size of the new extent of `search`, if it has one.
  uint64_t get_extent_size(const Search& search) const;
  std::optional<Violations> evaluate_target(const DiskList& chosen, DiskId target,
                                            const Search& search) const;
  DiskId select_cheapest(std::span<const DiskId> candidates, const Search& search) const;
  std::optional<Choice> find_best_target(const DiskList& chosen, const Search& search) const;
  void add_best_targets(DiskList& chosen, const Search& search) const;

  const Fleet& fleet_;
  const FailureDomains& domains_;
  const MapState& state_;
  DiskClass disk_class_;
  boost::unordered_flat_map<DiskId, uint32_t> placed_counts_;
};

}  // namespace evac
