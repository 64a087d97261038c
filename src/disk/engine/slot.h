#pragma once

#include "base/checksum.h"
#include "disk/engine/block_index.h"
#include "disk/engine/layout.h"
#include "disk/engine/page.h"

namespace evac::store {

/// The first page of a slot.
struct SlotHeader {
  static constexpr size_t kPositionalFieldCount = 4;

  BlockKey key;
  /// The index can have a higher one; see BlockIo::change_version.
  Version version;
  uint32_t data_checksum = 0;
  Reserved<uint64_t> arm_sequence;
  /// compute_hash of the data, or 0 for a write of release 0.1 or 0.2.
  uint64_t data_hash = 0;
  /// Formats 1 to 3 do not store it.
  ReplicaJoin join;
  /// Reserved; see kLayerFeature and kVolumeExtentSizeFeature.
  uint64_t layer = 0;
  uint32_t extent_blocks = 0;
};

inline Buffer build_slot_header(Uuid uuid, const SlotHeader& header) {
  return build_page(PageType::slot_header, uuid, encode_value(header));
}

/// Returns nothing if the header is invalid, or uses a reserved feature.
inline std::optional<SlotHeader> parse_slot_header(Uuid uuid, const Buffer& slot) {
  const auto header = decode_page<SlotHeader>(slot, PageType::slot_header, uuid);
  return header && header->layer == 0 && header->extent_blocks == 0 ? header : std::nullopt;
}

/// Returns the block in `slot` without verifying it.
inline Block get_slot_block(const SlotHeader& header, const Buffer& slot) {
  return {header.key.index, header.version, header.data_checksum, slot.slice(kPageSize, kBlockSize),
          header.data_hash};
}

inline bool has_valid_data(const SlotHeader& header, const Buffer& slot) {
  return is_intact(get_slot_block(header, slot));
}

}  // namespace evac::store
