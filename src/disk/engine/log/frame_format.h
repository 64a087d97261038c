#pragma once

#include "disk/engine/block_index.h"
#include "disk/engine/layout.h"
#include "disk/engine/page.h"

namespace evac::store {

/// These limits let a FrameHeader fit in its page.
inline constexpr size_t kMaximumRequestFrames = 36;
inline constexpr size_t kMaximumRingStreams = 128;

struct FrameIdentity {
  static constexpr size_t kPositionalFieldCount = 5;

  /// 0 in FrameHeader::previous_identities for a torn frame that an opening has emptied.
  uint64_t stream = 0;
  /// Ascends over all streams of one disk.
  uint64_t number = 0;
  BlockKey key;
  Version version;
  bool is_zero = false;
  Layer layer = Layer::base;
};

/// The first page of a frame. The frames of one request differ only in `sequence`, `identity` and
/// the checksums.
struct FrameHeader {
  /// The frame's position is this modulo the ring's size. It is 0 in a formatted frame.
  uint64_t sequence = 0;
  uint64_t request_start = 0;
  uint64_t request_end = 0;
  /// No stream needs an earlier frame.
  uint64_t first_retained = 0;
  std::vector<uint64_t> streams;
  /// Of each frame of the previous request. Empty if that was a pure mark, which is one frame.
  std::vector<FrameIdentity> previous_identities;
  /// Absent in a pure mark, and in a torn frame that an opening has emptied.
  std::optional<FrameIdentity> identity;
  uint32_t data_checksum = 0;
  uint64_t data_hash = 0;
};

inline Buffer build_frame_header(Uuid host, const FrameHeader& header) {
  return build_page(PageType::frame_header, host, encode_value(header));
}

inline std::optional<FrameHeader> parse_frame_header(Uuid host, const Buffer& frame) {
  return decode_page<FrameHeader>(frame, PageType::frame_header, host);
}

/// Precondition: the disk has a ring.
inline uint64_t get_frame_offset(const Layout& layout, uint64_t sequence) {
  const SlotRange ring = layout.log_ring.value();
  return layout.get_slot_offset(ring.first_slot +
                                static_cast<uint32_t>(sequence % ring.slot_count));
}

/// The contents of a frame.
struct LoggedBlock {
  uint64_t number = 0;
  ExtentId extent;
  Block block;
  /// The frame was marked, but its data is lost.
  bool is_damaged = false;
};

/// What a ring has of one stream.
struct RecoveredStream {
  /// Acknowledged frames can be missing.
  bool is_lost = false;
  std::vector<LoggedBlock> blocks;
};

}  // namespace evac::store
