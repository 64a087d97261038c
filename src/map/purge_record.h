#pragma once

#include "map/map_state.h"

namespace evac {

/// The value of a purge key. Its positional fields are encoded like a Uuid.
struct PurgeRecord {
  static constexpr size_t kPositionalFieldCount = 2;

  /// The creation numbers from `first` to `last` that share the key.
  struct NumberRange {
    uint32_t first = 0;
    uint32_t last = 0;
  };

  /// Returns an empty record if `value` is null or malformed.
  static PurgeRecord parse_value(const std::string* value);

  /// Of the volume that was purged last.
  Uuid get_creation_id() const { return {creation_id_high, creation_id_low}; }
  /// Each of these takes only ids that share the key.
  bool has_creation_number(VolumeId id) const;
  void add_volume(const VolumeRecord& volume);
  void remove_volume(const VolumeRecord& volume);

  uint64_t creation_id_high = 0;
  uint64_t creation_id_low = 0;
  /// Sorted and disjoint.
  std::vector<NumberRange> purged_numbers;
};

/// Returns the change that records the purge of `volume`.
KeyValue encode_purge(const MapState& state, const VolumeRecord& volume);

}  // namespace evac
