#pragma once

#include "base/checksum.h"
#include "disk/engine/block_index.h"
#include "disk/engine/layout.h"
#include "disk/engine/page.h"

namespace evac::store {

/// The first page of a slot.
struct SlotHeader {
  BlockKey key;
  Version version;
  uint32_t data_checksum = 0;
  /// The durable arm generation when the write was submitted; see Metadata.
  uint64_t arm_sequence = 0;
};

inline Buffer build_slot_header(Uuid uuid, const SlotHeader& header) {
  return build_page(PageType::slot_header, uuid, encode_value(header));
}

inline std::optional<SlotHeader> parse_slot_header(Uuid uuid, const Buffer& slot) {
  return decode_page<SlotHeader>(slot, PageType::slot_header, uuid);
}

inline Buffer get_slot_data(const Buffer& slot) { return slot.slice(kPageSize, kBlockSize); }

inline bool has_valid_data(const SlotHeader& header, const Buffer& slot) {
  return compute_crc32c(slot.get_span().subspan(kPageSize, kBlockSize)) == header.data_checksum;
}

}  // namespace evac::store
