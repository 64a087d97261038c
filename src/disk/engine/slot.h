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
  Version version;
  uint32_t data_checksum = 0;
  /// The arm generation of a write of release 0.1 or 0.2; see recover_state. Otherwise 0.
  uint64_t arm_sequence = 0;
  /// compute_hash of the data, or 0 for a write of release 0.1 or 0.2.
  uint64_t data_hash = 0;
};

inline Buffer build_slot_header(Uuid uuid, const SlotHeader& header) {
  return build_page(PageType::slot_header, uuid, encode_value(header));
}

inline std::optional<SlotHeader> parse_slot_header(Uuid uuid, const Buffer& slot) {
  return decode_page<SlotHeader>(slot, PageType::slot_header, uuid);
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
