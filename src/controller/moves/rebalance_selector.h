#pragma once

#include "controller/moves/placement.h"

namespace evac {

/// True if the disk, without `departing_bytes`, is above the limit of planned moves, and so near
/// that of clients.
bool is_overfull(const Fleet& fleet, DiskId disk, uint64_t departing_bytes = 0);

/// Proposes moves that no failure or flag calls for. The work of one call is bounded by the number
/// of disks and a constant, whatever the size of the map.
class RebalanceSelector {
 public:
  /// For this long after a change of its condition, a disk takes no part in leveling.
  static constexpr Duration kSettlingTime = 15s;

  struct Proposal {
    ExtentId extent;
    /// Both are DiskId::none if the move restores a class or a copy limit; placement then chooses
    /// them.
    DiskId source = DiskId::none;
    DiskId target = DiskId::none;
    /// The source is overfull.
    bool makes_room = false;
    /// As in Placement::can_replace.
    Constraint last_constraint = Constraint::elevated_risk_target;
  };

  RebalanceSelector(const Fleet& fleet, const MapState& state) : fleet_(fleet), state_(state) {}

  /// Returns moves of distinct extents, to run beside `running_count` earlier ones.
  std::vector<Proposal> select_moves(size_t running_count = 0);
  /// Likewise, but only moves from overfull disks.
  std::vector<Proposal> select_room_moves(size_t running_count = 0);
  /// Likewise, but only moves of one copy each into the class of its volume.
  std::vector<Proposal> select_class_moves(size_t running_count = 0) const;
  /// Returns a sample of the extents of `source` in random order, to try in place of an empty one.
  std::vector<ExtentId> list_alternatives(DiskId source) const;
  /// For a proposal that has a source: true if the state and placement of its extent permit it.
  bool can_move(const Proposal& proposal) const;

 private:
  enum class Purpose : uint8_t { leveling, making_room, class_change };

  struct Level {
    double fill = 0;
    DiskId disk = DiskId::none;
    auto operator<=>(const Level&) const = default;
  };

  /// True if some move lacks space.
  bool has_blocked_moves() const;
  size_t count_startable_moves(size_t running_count) const;
  bool is_healthy(DiskId disk, Purpose purpose) const;
  FoundEntry find_settled_entry(ExtentId extent, Purpose purpose) const;
  double get_gap(double fill_gap, double extent_count, const Level& first,
                 const Level& second) const;
  std::vector<Proposal> select_limit_moves(size_t maximum_count);
  std::vector<Level> list_levels(Purpose purpose, DiskClass disk_class) const;
  std::vector<Level> list_uneven_levels(DiskKind kind);
  /// Appends to `proposals` until it has `maximum_count` elements.
  void select_fill_moves(std::span<const Level> targets, std::span<const Level> all_sources,
                         size_t maximum_count, Purpose purpose, std::vector<Proposal>& proposals);
  std::vector<ExtentId> sample_extents(DiskId disk) const;

  const Fleet& fleet_;
  const MapState& state_;
  /// The fill levels have exceeded the wide gap, and not yet come within the narrow one. The map
  /// does not record this, so a new leader assumes that its predecessor was leveling.
  ByKind<bool> is_leveling_{state_.get_extent_count() > 0, state_.get_extent_count() > 0};
  /// The position of the cyclic scan for extents that exceed a copy limit.
  ExtentId scan_position_;
};

}  // namespace evac
