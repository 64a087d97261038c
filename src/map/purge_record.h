#pragma once

#include "map/map_state.h"

namespace evac {

/// The value of a purge key. Its positional fields are encoded like a Uuid.
struct PurgeRecord {
  static constexpr size_t kPositionalFieldCount = 2;

  /// The ids from `first` to `last` that share the key.
  struct IdRange {
    VolumeId first = VolumeId::none;
    VolumeId last = VolumeId::none;
  };

  /// Returns an empty record if `value` is null or malformed.
  static PurgeRecord parse_value(const std::string* value);

  /// Of the volume that was purged last.
  Uuid get_creation_id() const { return {creation_id_high, creation_id_low}; }
  /// Each of these takes only ids that share the key.
  bool has_id(VolumeId id) const;
  void add_volume(const VolumeRecord& volume);
  void remove_volume(const VolumeRecord& volume);

  uint64_t creation_id_high = 0;
  uint64_t creation_id_low = 0;
  /// Sorted and disjoint.
  std::vector<IdRange> purged_ids;
};

/// Returns the change that records the purge of `volume`.
KeyValue encode_purge(const MapState& state, const VolumeRecord& volume);

}  // namespace evac
