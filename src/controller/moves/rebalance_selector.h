#pragma once

#include "controller/moves/placement.h"

namespace evac {

/// Proposes moves that no failure or flag calls for. The work of one call is bounded by the number
/// of disks and a constant, whatever the size of the map.
class RebalanceSelector {
 public:
  struct Proposal {
    ExtentId extent;
    DiskId source = DiskId::none;
    DiskId target = DiskId::none;
    /// The move gives the extent another rack, so it is useful whatever the fill levels.
    bool restores_rack = false;
  };

  RebalanceSelector(const Fleet& fleet, const MapState& state) : fleet_(fleet), state_(state) {}

  /// Returns moves of distinct extents.
  std::vector<Proposal> select_moves();

 private:
  struct Level {
    double fill = 0;
    DiskId disk = DiskId::none;
    auto operator<=>(const Level&) const = default;
  };

  bool is_healthy(DiskId disk) const;
  const ExtentEntry* find_settled_entry(ExtentId extent) const;
  double get_gap(double fill_gap, double extent_count, const Level& first,
                 const Level& second) const;
  std::vector<Proposal> select_rack_moves();
  std::vector<Proposal> select_fill_moves();
  bool can_replace(ExtentId extent, DiskId source, DiskId target) const;
  std::vector<ExtentId> sample_extents(DiskId disk) const;

  const Fleet& fleet_;
  const MapState& state_;
  /// The fill levels have exceeded the wide gap, and not yet come within the narrow one. The map
  /// does not record this, so a new leader assumes that its predecessor was leveling.
  bool is_leveling_ = state_.get_extent_count() > 0;
  /// The position of the cyclic scan for extents with too few racks.
  ExtentId scan_position_;
};

}  // namespace evac
