#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Why an extent needs a transition.
enum class MoveKind : uint8_t {
  repair,
  /// An open transition that nothing else calls for.
  completion,
  /// A repair within the grace period, or of a copy in an offline rack. The absent disk may return,
  /// so it uses no reserved space.
  early_repair,
  drain,
  rack_restoration,
  /// All copies are in one suspect batch.
  precaution,
  rebalance,
};

/// True if the move can be paused, and gives up nothing that the extent's placement has.
constexpr bool is_planned(MoveKind kind) { return kind >= MoveKind::drain; }

struct Urgency {
  static constexpr size_t kRankCount = 43;
  /// The ranks below are those of critical repairs, and the ranks above those of all other moves.
  static constexpr uint8_t kCompletionRank = 11;

  bool operator==(const Urgency&) const = default;

  MoveKind kind = MoveKind::rebalance;
  /// Moves start in ascending order of rank, which is that of descending probability of loss.
  uint8_t rank = kRankCount - 1;
  IoPriority priority = IoPriority::rebalance;
  /// The move relieves an overfull disk, so it continues while the evacuation is paused.
  bool makes_room = false;
};

/// Returns the lowest number of available, verified and intact copies of any acknowledged write.
/// The copies on one server count as one. See Fleet::is_late for the late disks.
uint32_t count_copies(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry,
                      bool includes_late_disks = false);

/// Returns the former holders of extents with fewer than three intact copies. Each can have the
/// last copy of a block.
std::set<DiskId> list_needed_holders(const Fleet& fleet, const MapState& state);

/// True if two or more of `current` are flagged or lost.
bool is_at_risk(const Fleet& fleet, const ExtentEntry& entry);

/// True if the state of the disk can call for a move of its extents.
bool needs_attention(const FleetDisk& disk);

/// Returns the move that the locations of the copies call for, other than rebalancing.
std::optional<MoveKind> find_misplacement(const Fleet& fleet, const MapState& state,
                                          const ExtentEntry& entry);

/// True if a snapshot or a transfer waits for the sweep of volume `id`.
bool awaits_sweep(const MapState& state, VolumeId id);

/// True if `awaits_sweep` holds for the volume, or trims wait for a version
/// floor. Both need the extent on online disks and without a transition. Its absent members then
/// get no grace period, and its open move gets the priority of repairs, or is cancelled in a pause.
bool is_extent_awaited(const Fleet& fleet, const MapState& state, ExtentId extent,
                       const ExtentEntry& entry);

/// Returns nothing if the extent is in order, or waits for an absent disk within its grace period.
std::optional<Urgency> classify_extent(const Fleet& fleet, const MapState& state, ExtentId extent,
                                       const ExtentEntry& entry);

}  // namespace evac
