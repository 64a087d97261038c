#pragma once

#include "map/extent_entry.h"

/// Relates the entry that a disk has stored to the map's entry, across rebuilds of the map; see
/// docs/map-format.md.
namespace evac {

enum class Lineage : uint8_t {
  /// The members of the map's entry have every write that was acknowledged under the stored one.
  included,
  /// Nothing proves that, or the contrary.
  unknown,
  /// The stored entry is later than what the map was derived from, or of another history.
  missed,
};

Lineage compare_lineage(const ExtentEntry& entry, const ExtentEntry& stored);

/// Records that a rebuild has derived `entry` from `origin`. The origins stay sorted by epoch, with
/// one for each history.
void add_origin(ExtentEntry& entry, const EntryOrigin& origin);

}  // namespace evac
