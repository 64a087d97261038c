#pragma once

#include <deque>

#include "disk/engine/log/frame_format.h"
#include "disk/engine/pending_writes.h"

namespace evac::store {

enum class FrameState : uint8_t {
  /// It waits for the limit of frames, for its mark, or for the direct write that replaces it.
  incomplete,
  /// It is marked, and so visible.
  logged,
  /// Its record is appended to the journal, or it needs none.
  resolved,
};

/// One block of a logged write.
struct Frame : LoggedBlock {
  BlockKey get_key() const { return {extent, block.index}; }
  VersionKey get_version_key() const { return {get_key(), block.layer}; }
  /// A damaged frame counts as data, like a corrupt block.
  bool has_data() const { return is_damaged || !block.data.empty(); }
  BlockInfo get_block_info() const {
    BlockInfo info = describe_block(block);
    if (is_damaged) info.state = BlockState::corrupt;
    return info;
  }
  SlotClaim make_claim(uint32_t slot) const {
    return {.key = get_key(), .entry = {block.version, slot}, .layer = block.layer};
  }

  FrameState state = FrameState::incomplete;
  TimePoint arrival_time = get_now();
  /// 0 until it is sent.
  uint64_t stream = 0;
  bool is_acknowledged = false;
  bool is_dropped = false;
  /// The frame holds a charge in the SpaceAccount.
  bool is_charged = false;
};

/// The frames of one disk that an opening could replay, and the catalog of the disk: the index,
/// overlaid with the acknowledged frames that are newer.
class LoggedWrites {
 public:
  LoggedWrites(const BlockIndex& index, uint64_t first_number)
      : index_(index), first_number_(first_number) {}

  /// By ascending number.
  std::deque<Frame>& get_frames() { return frames_; }
  const std::deque<Frame>& get_frames() const { return frames_; }
  uint64_t get_first_number() const { return first_number_; }
  uint64_t get_end_number() const { return first_number_ + frames_.size(); }
  /// Returns null for a released frame.
  Frame* find_frame(uint64_t number);
  /// Gives `logged` the next number.
  Frame& add_frame(LoggedBlock logged);
  /// Precondition: the frame is FrameState::incomplete.
  void acknowledge_frame(Frame& frame);
  /// Resolves and hides the frames of `extent`. Returns false if it has none.
  bool drop_frames(ExtentId extent);
  /// Precondition: the journal's durable replay position is above the first frame.
  void release_first_frame();

  /// Returns the latest acknowledged frame of the block, unless the index supersedes it.
  const Frame* find_visible_frame(BlockKey key) const;
  std::vector<const Frame*> list_visible_frames(ExtentId extent) const;
  /// Like find_visible_frame, in the layers up to a limit.
  const Frame* find_frame_at(VersionKey key) const;
  size_t count_visible_frames() const { return latest_frames_.size(); }
  /// True for an unacknowledged frame that a replay would store.
  bool has_incomplete_write(ExtentId extent, Version highest_version,
                            std::optional<uint32_t> index) const;

  /// Like the members of BlockIndex.
  std::vector<ExtentId> list_extents() const;
  std::vector<ExtentId> list_corrupt_extents() const;
  ExtentSummary get_summary(ExtentId extent) const;
  BlockInfo get_block_info(BlockKey key) const;
  std::vector<BlockInfo> get_table(ExtentId extent, uint32_t first_index, uint32_t count) const;
  std::vector<RangeDigest> list_range_digests(ExtentId extent) const;
  RangeTable get_range_table(ExtentId extent, uint32_t first_index, uint32_t count) const;
  /// `index_state` is any value that changes with each commit.
  uint64_t get_data_block_count(uint64_t index_state) const;
  /// These implement LayerStore.
  BlockInfo get_version_info(VersionKey key) const;
  std::vector<BlockInfo> get_record_table(ExtentId extent, uint32_t first_index,
                                          uint32_t count) const;

 private:
  /// Replaces or adds the rows of the visible frames among `count` blocks from `first_index`.
  /// Returns the indices of those blocks, in ascending order.
  std::vector<uint32_t> overlay_rows(std::vector<BlockInfo>& rows, ExtentId extent,
                                     uint32_t first_index, uint32_t count) const;
  /// Returns what `frame` adds to the heads of the index that have data.
  int64_t count_added_blocks(const Frame& frame) const;
  bool is_newer(const Frame& frame, Layer limit = kHeadLimit) const;
  /// Returns the records that the blocks with acknowledged frames have after a destaging, in
  /// `extent` or in all extents.
  std::map<BlockKey, VersionChain> get_logged_chains(std::optional<ExtentId> extent) const;
  /// Adds the difference that the frames make to `summary`.
  void count_logged_versions(RetainedSummary& summary, std::optional<ExtentId> extent) const;

  const BlockIndex& index_;
  uint64_t first_number_;
  std::deque<Frame> frames_;
  /// Of the frames outside Layer::base.
  size_t layered_frame_count_ = 0;
  /// The acknowledged frame with the highest version of each block.
  std::map<BlockKey, const Frame*> latest_frames_;
  /// What the frames add to the data blocks of the index, and the `index_state` for which it is
  /// valid.
  mutable int64_t added_block_count_ = 0;
  mutable std::optional<uint64_t> counted_state_;
};

}  // namespace evac::store
