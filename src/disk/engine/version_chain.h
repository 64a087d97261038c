#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "disk/engine/entry_group.h"
#include "map/volume_layers.h"

namespace evac::store {

/// The record of a block in one layer.
struct StoredVersion {
  bool is_same_record(const StoredVersion& other) const {
    return layer == other.layer && entry == other.entry;
  }
  Version get_slot_version() const { return slot_version.value_or(entry.version); }

  Layer layer = Layer::base;
  IndexEntry entry;
  /// The version in the header of the slot, if `entry` has a higher one.
  std::optional<Version> slot_version;
  bool is_corrupt = false;
};

/// The records of one block. Both their layers and their versions ascend. The last one is the head,
/// and the others are retained.
using VersionChain = boost::container::small_vector<StoredVersion, 2>;

/// Returns the last record in the layers up to `limit`, or null.
const StoredVersion* find_version(std::span<const StoredVersion> chain, Layer limit);
/// Returns the record that has `slot`, or null.
const StoredVersion* find_slot_owner(std::span<const StoredVersion> chain, uint32_t slot);

/// Adds `added` unless its version is 0. It replaces the lower versions of its own and of higher
/// layers, and those from its own version up to `replaced_version`. Precondition: no other version
/// in the layers up to its own is higher.
void insert_version(VersionChain& chain, const StoredVersion& added, Version replaced_version = {});

/// Erases the retained records that `layers` does not need, except one of `kept_version`.
void erase_unneeded_versions(VersionChain& chain, const VolumeLayers& layers,
                             Version kept_version = {});
/// Erases the first records while they are trims up to `floor`. Any later one covers another
/// record.
void erase_leading_trims(VersionChain& chain, Version floor);

/// A StoredVersion as the journal stores it.
struct LayerRecord {
  static LayerRecord encode(const StoredVersion& stored) {
    return {stored.layer, stored.entry.version, stored.entry.slot - kLostSlot, stored.slot_version};
  }
  StoredVersion decode() const { return {layer, {version, slot_code + kLostSlot}, slot_version}; }

  Layer layer = Layer::base;
  /// 0 in the head of a block that has no record.
  Version version;
  /// As in JournalEntry.
  uint32_t slot_code = 0;
  std::optional<Version> slot_version;
};

/// An atomic change of one block. Its result does not depend on the block's other records, which a
/// replay lacks until it reaches them in the checkpoint.
struct LayerChange {
  uint32_t index = 0;
  /// The retained records in [first_erased_layer, end_erased_layer) are erased first.
  Layer first_erased_layer = Layer::base;
  Layer end_erased_layer = Layer::base;
  std::vector<LayerRecord> retained;
  /// A checkpoint repeats only a trim record, which a floor has erased during the replay.
  std::optional<LayerRecord> head;
};

/// Returns the changes that turn `previous` into `next`: one for each run of retained records that
/// differ, so that none repeats an unchanged record. The last one sets the head. The chain is valid
/// after each of them, so they need not become durable together.
std::vector<LayerChange> make_layer_changes(uint32_t index, const VersionChain& previous,
                                            const VersionChain& next);

inline std::span<const StoredVersion> get_retained_versions(const VersionChain& chain) {
  return {chain.data(), chain.empty() ? 0 : chain.size() - 1};
}

inline LayerRecord encode_head(const VersionChain& chain) {
  return LayerRecord::encode(chain.empty() ? StoredVersion{} : chain.back());
}

}  // namespace evac::store
