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
  Layer layer = Layer::base;
};

inline Buffer build_slot_header(Uuid uuid, const SlotHeader& header) {
  return build_page(PageType::slot_header, uuid, encode_value(header));
}

/// Returns `data`, or a copy if O_DIRECT cannot write it.
inline Buffer align_to_page(const Buffer& data) {
  const bool is_aligned = reinterpret_cast<uintptr_t>(data.data()) % kPageSize == 0;
  return is_aligned ? data : Buffer::copy_from(data.get_span());
}

/// Appends the header and the data of the slot of `block`.
inline void append_slot_pages(Uuid uuid, BlockKey key, const Block& block, ReplicaJoin join,
                              std::vector<Buffer>& pages) {
  const uint64_t hash = block.hash != 0 ? block.hash : compute_hash(block.data.get_span());
  pages.push_back(build_slot_header(uuid, {.key = key,
                                           .version = block.version,
                                           .data_checksum = block.checksum,
                                           .data_hash = hash,
                                           .join = join,
                                           .layer = block.layer}));
  pages.push_back(align_to_page(block.data));
}

/// Returns nothing if the header is invalid, or uses a reserved feature.
inline std::optional<SlotHeader> parse_slot_header(Uuid uuid, const Buffer& slot) {
  const auto header = decode_page<SlotHeader>(slot, PageType::slot_header, uuid);
  return header && header->layer != kHeadLimit ? header : std::nullopt;
}

/// Returns the block in `slot` without verifying it.
inline Block get_slot_block(const SlotHeader& header, const Buffer& slot) {
  return {header.key.index, header.version, header.data_checksum, slot.slice(kPageSize, kBlockSize),
          header.data_hash, header.layer};
}

inline bool has_valid_data(const SlotHeader& header, const Buffer& slot) {
  return is_intact(get_slot_block(header, slot));
}

}  // namespace evac::store
