#include "disk/engine/log/logged_writes.h"

namespace evac::store {
namespace {

/// Returns what a digest gains when `version` replaces `stored` in an extent with `floor`.
uint64_t compute_digest_change(const BlockInfo& stored, Version floor, Version version) {
  return hash_block(stored.index, version) -
         (is_hole(stored, floor) ? 0 : hash_block(stored.index, stored.version));
}

}  // namespace

Frame* LoggedWrites::find_frame(uint64_t number) {
  return number >= first_number_ ? &frames_.at(number - first_number_) : nullptr;
}

Frame& LoggedWrites::add_frame(LoggedBlock logged) {
  logged.number = get_end_number();
  if (logged.block.layer != Layer::base) ++layered_frame_count_;
  return frames_.emplace_back(std::move(logged));
}

void LoggedWrites::acknowledge_frame(Frame& frame) {
  EVAC_CHECK(frame.state == FrameState::incomplete);
  const BlockInfo head = get_block_info(frame.get_key());
  frame.state = FrameState::logged;
  frame.is_acknowledged = true;
  if (frame.block.version > head.version && frame.block.layer >= head.layer) {
    const bool replaces_data = head.state != BlockState::zero && head.layer == frame.block.layer;
    added_block_count_ += (frame.has_data() ? 1 : 0) - (replaces_data ? 1 : 0);
  } else {
    counted_state_.reset();
  }
  const Frame*& latest = latest_frames_[frame.get_key()];
  if (latest == nullptr || latest->block.version <= frame.block.version) latest = &frame;
}

bool LoggedWrites::drop_frames(ExtentId extent) {
  counted_state_.reset();
  bool has_frame = false;
  for (Frame& frame : frames_) {
    if (frame.extent != extent) continue;
    has_frame = frame.is_dropped = true;
    frame.state = FrameState::resolved;
    latest_frames_.erase(frame.get_key());
  }
  return has_frame;
}

void LoggedWrites::release_first_frame() {
  const Frame& frame = frames_.front();
  EVAC_CHECK(frame.state == FrameState::resolved);
  const auto latest = latest_frames_.find(frame.get_key());
  if (latest != latest_frames_.end() && latest->second == &frame) latest_frames_.erase(latest);
  counted_state_.reset();
  if (frame.block.layer != Layer::base) --layered_frame_count_;
  frames_.pop_front();
  ++first_number_;
}

bool LoggedWrites::is_newer(const Frame& frame, Layer limit) const {
  const StoredVersion stored = index_.get_version({frame.get_key(), limit});
  return frame.block.version > stored.entry.version ||
         (frame.block.version == stored.entry.version && frame.state != FrameState::resolved &&
          stored.is_corrupt);
}

const Frame* LoggedWrites::find_visible_frame(BlockKey key) const {
  const auto latest = latest_frames_.find(key);
  return latest != latest_frames_.end() && is_newer(*latest->second) ? latest->second : nullptr;
}

std::vector<const Frame*> LoggedWrites::list_visible_frames(ExtentId extent) const {
  std::vector<const Frame*> frames;
  for (auto it = latest_frames_.lower_bound({extent, 0});
       it != latest_frames_.end() && it->first.extent == extent; ++it) {
    if (is_newer(*it->second)) frames.push_back(it->second);
  }
  return frames;
}

const Frame* LoggedWrites::find_frame_at(VersionKey key) const {
  if (frames_.empty()) return nullptr;
  const Frame* const head = find_visible_frame(key.block);
  if (key.limit == kHeadLimit ||
      (head != nullptr ? head->block.layer : index_.get_layers().get_head_layer(key.block)) <=
          key.limit) {
    return head;
  }
  const Frame* latest = nullptr;
  for (const Frame& frame : frames_) {
    if (frame.get_key() == key.block && frame.is_acknowledged && !frame.is_dropped &&
        frame.block.layer <= key.limit && is_newer(frame, key.limit) &&
        (latest == nullptr || latest->block.version <= frame.block.version)) {
      latest = &frame;
    }
  }
  return latest;
}

std::map<BlockKey, VersionChain> LoggedWrites::get_logged_chains(
    std::optional<ExtentId> extent) const {
  std::map<BlockKey, VersionChain> chains;
  for (const Frame& frame : frames_) {
    if (extent.value_or(frame.extent) != frame.extent || !frame.is_acknowledged ||
        frame.is_dropped || !is_newer(frame, frame.block.layer)) {
      continue;
    }
    const auto [position, is_added] = chains.try_emplace(frame.get_key());
    VersionChain& chain = position->second;
    if (is_added) chain = index_.get_chain(frame.get_key());
    const StoredVersion* const stored = find_version(chain, frame.block.layer);
    if (stored != nullptr && stored->entry.version > frame.block.version) continue;
    // A frame has no slot yet, and any slot number marks it as data.
    const uint32_t slot = frame.has_data() ? 0 : kZeroSlot;
    insert_version(chain, {.layer = frame.block.layer,
                           .entry = {frame.block.version, slot},
                           .is_corrupt = frame.is_damaged});
  }
  return chains;
}

void LoggedWrites::count_logged_versions(RetainedSummary& summary,
                                         std::optional<ExtentId> extent) const {
  if (layered_frame_count_ == 0 && index_.get_layers().is_empty()) return;
  for (const auto& [key, chain] : get_logged_chains(extent)) {
    count_retained_versions(summary, key.index, get_retained_versions(chain), 1);
    count_retained_versions(summary, key.index, get_retained_versions(index_.get_chain(key)), -1);
  }
}

BlockInfo LoggedWrites::get_version_info(VersionKey key) const {
  const Frame* const frame = find_frame_at(key);
  return frame != nullptr ? frame->get_block_info()
                          : describe_version(key.block.index, index_.get_version(key));
}

std::vector<BlockInfo> LoggedWrites::get_record_table(ExtentId extent, uint32_t first_index,
                                                      uint32_t count) const {
  std::vector<BlockInfo> table = index_.get_table(extent, first_index, count, true);
  std::map<BlockKey, VersionChain> chains = get_logged_chains(extent);
  // A record that stays keeps its position, and leaves its chain.
  std::erase_if(table, [&](const BlockInfo& row) {
    const auto logged = chains.find({extent, row.index});
    if (logged == chains.end()) return false;
    VersionChain& chain = logged->second;
    const auto same = std::ranges::find_if(chain, [&](const StoredVersion& stored) {
      return stored.entry.version == row.version &&
             describe_version(row.index, stored).state == row.state;
    });
    if (same == chain.end()) return true;
    chain.erase(same);
    return false;
  });
  for (const auto& [key, chain] : chains) {
    if (key.index < first_index || key.index - first_index >= count) continue;
    for (const StoredVersion& stored : chain) table.push_back(describe_version(key.index, stored));
  }
  return table;
}

bool LoggedWrites::has_incomplete_write(ExtentId extent, Version highest_version,
                                        std::optional<uint32_t> index) const {
  return std::ranges::any_of(frames_, [&](const Frame& frame) {
    return !frame.is_acknowledged && frame.extent == extent &&
           index.value_or(frame.block.index) == frame.block.index &&
           frame.block.version <= highest_version &&
           (frame.state == FrameState::incomplete || is_newer(frame, frame.block.layer));
  });
}

std::vector<ExtentId> LoggedWrites::list_extents() const {
  std::vector<ExtentId> extents = index_.list_extents();
  for (const auto& [key, frame] : latest_frames_) {
    const auto position = std::ranges::lower_bound(extents, key.extent);
    if ((position == extents.end() || *position != key.extent) && is_newer(*frame)) {
      extents.insert(position, key.extent);
    }
  }
  return extents;
}

std::vector<ExtentId> LoggedWrites::list_corrupt_extents() const {
  std::vector<ExtentId> extents = index_.list_corrupt_extents();
  for (const Frame& frame : frames_) {
    if (frame.is_damaged && std::ranges::count(extents, frame.extent) == 0) {
      extents.insert(std::ranges::upper_bound(extents, frame.extent), frame.extent);
    }
  }
  std::erase_if(extents, [&](ExtentId extent) { return !get_summary(extent).has_corrupt_block(); });
  return extents;
}

ExtentSummary LoggedWrites::get_summary(ExtentId extent) const {
  ExtentSummary summary = index_.get_summary(extent);
  for (const Frame* frame : list_visible_frames(extent)) {
    const BlockInfo stored = index_.get_block_info(frame->get_key());
    summary.digest += compute_digest_change(stored, summary.version_floor, frame->block.version);
    if (frame->has_data()) ++summary.data_block_count;
    if (frame->is_damaged) ++summary.corrupt_block_count;
    if (stored.state != BlockState::zero) --summary.data_block_count;
    if (stored.state == BlockState::corrupt) --summary.corrupt_block_count;
  }
  count_logged_versions(summary.retained, extent);
  return summary;
}

std::vector<RangeDigest> LoggedWrites::list_range_digests(ExtentId extent) const {
  std::vector<RangeDigest> ranges = index_.list_range_digests(extent);
  for (const Frame* frame : list_visible_frames(extent)) {
    const size_t number = frame->block.index / kDigestRangeBlocks;
    ranges.resize(std::max(ranges.size(), number + 1));
    ranges[number].digest += compute_digest_change(index_.get_block_info(frame->get_key()),
                                                   index_.get_floor(extent), frame->block.version);
  }
  return ranges;
}

BlockInfo LoggedWrites::get_block_info(BlockKey key) const {
  const Frame* const frame = find_visible_frame(key);
  return frame != nullptr ? frame->get_block_info() : index_.get_block_info(key);
}

std::vector<BlockInfo> LoggedWrites::get_table(ExtentId extent, uint32_t first_index,
                                               uint32_t count) const {
  std::vector<BlockInfo> table = index_.get_table(extent, first_index, count);
  overlay_rows(table, extent, first_index, count);
  return table;
}

RangeTable LoggedWrites::get_range_table(ExtentId extent, uint32_t first_index,
                                         uint32_t count) const {
  RangeTable table = index_.get_range_table(extent, first_index, count);
  const std::vector<uint32_t> indices = overlay_rows(table.blocks, extent, first_index, count);
  if (indices.empty()) return table;
  std::ranges::sort(table.blocks, {}, &BlockInfo::index);
  for (ZeroRange range : std::exchange(table.zero_ranges, {})) {
    for (auto it = std::ranges::lower_bound(indices, range.first_index);
         it != indices.end() && *it < range.end_index; range.first_index = *it++ + 1) {
      if (range.first_index < *it)
        table.zero_ranges.push_back({range.first_index, *it, range.version});
    }
    if (range.first_index < range.end_index) table.zero_ranges.push_back(range);
  }
  return table;
}

std::vector<uint32_t> LoggedWrites::overlay_rows(std::vector<BlockInfo>& rows, ExtentId extent,
                                                 uint32_t first_index, uint32_t count) const {
  std::vector<BlockInfo> logged_rows;
  std::vector<uint32_t> indices;
  for (const Frame* frame : list_visible_frames(extent)) {
    if (frame->block.index < first_index || frame->block.index - first_index >= count) continue;
    logged_rows.push_back(frame->get_block_info());
    indices.push_back(frame->block.index);
  }
  if (indices.empty()) return {};
  std::erase_if(
      rows, [&](const BlockInfo& row) { return std::ranges::binary_search(indices, row.index); });
  rows.insert(rows.end(), logged_rows.begin(), logged_rows.end());
  return indices;
}

int64_t LoggedWrites::count_added_blocks(const Frame& frame) const {
  if (!is_newer(frame)) return 0;
  return (frame.has_data() ? 1 : 0) - (index_.get_entry(frame.get_key()).has_data() ? 1 : 0);
}

uint64_t LoggedWrites::get_data_block_count(uint64_t index_state) const {
  if (std::exchange(counted_state_, index_state) != index_state) {
    RetainedSummary difference;
    count_logged_versions(difference, std::nullopt);
    added_block_count_ = static_cast<int32_t>(difference.data_block_count);
    for (const auto& [key, frame] : latest_frames_)
      added_block_count_ += count_added_blocks(*frame);
  }
  return index_.get_data_block_count() + added_block_count_;
}

}  // namespace evac::store
