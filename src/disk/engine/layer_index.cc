#include "disk/engine/layer_index.h"

#include "disk/engine/extent_index.h"

namespace evac::store {
namespace {

/// The fields of a LayerChange, and a record's share of the journal record that holds it.
constexpr uint32_t kLayerRecordOverhead = 10;

uint32_t get_layer_record_size(uint32_t index, const StoredVersion& stored) {
  const uint64_t slot_version_size =
      stored.slot_version ? get_entry_checkpoint_size(0, {*stored.slot_version}) : 0;
  return kLayerRecordOverhead + get_entry_checkpoint_size(index, stored.entry) +
         get_varint_size(std::to_underlying(stored.layer)) + slot_version_size;
}

}  // namespace

void count_retained_versions(RetainedSummary& summary, uint32_t index,
                             std::span<const StoredVersion> retained, int sign) {
  for (const StoredVersion& stored : retained) {
    // A version has one layer on all replicas, so the digest omits the layer.
    summary.digest += static_cast<uint64_t>(sign) * hash_block(index, stored.entry.version);
    if (stored.entry.has_data()) summary.data_block_count += sign;
    if (stored.is_corrupt) summary.corrupt_block_count += sign;
  }
}

const BlockLayers* LayerIndex::find_block(BlockKey key) const {
  const auto found = blocks_.find(key);
  return found == blocks_.end() ? nullptr : &found->second;
}

Layer LayerIndex::get_head_layer(BlockKey key) const {
  const BlockLayers* const layers = find_block(key);
  return layers == nullptr ? Layer::base : layers->head_layer;
}

void LayerIndex::set_block(BlockKey key, const StoredVersion& head,
                           std::vector<StoredVersion> retained) {
  erase_block(key);
  if (head.layer == Layer::base && retained.empty()) return;
  uint32_t checkpoint_size = get_layer_record_size(key.index, head);
  for (const StoredVersion& stored : retained) {
    checkpoint_size += get_layer_record_size(key.index, stored);
  }
  ExtentTotals& totals = totals_[key.extent];
  data_block_count_ -= totals.summary.data_block_count;
  count_retained_versions(totals.summary, key.index, retained, 1);
  data_block_count_ += totals.summary.data_block_count;
  ++totals.block_count;
  record_bytes_ += checkpoint_size;
  const bool has_covering_trim = head.entry.is_trim_record() && !retained.empty();
  totals.covering_trim_count += has_covering_trim ? 1 : 0;
  covering_trim_count_ += has_covering_trim ? 1 : 0;
  blocks_.emplace(key,
                  BlockLayers{head.layer, checkpoint_size, has_covering_trim, std::move(retained)});
}

void LayerIndex::erase_block(BlockKey key) {
  const auto block = blocks_.find(key);
  if (block == blocks_.end()) return;
  ExtentTotals& totals = totals_.at(key.extent);
  data_block_count_ -= totals.summary.data_block_count;
  count_retained_versions(totals.summary, key.index, block->second.retained, -1);
  data_block_count_ += totals.summary.data_block_count;
  totals.covering_trim_count -= block->second.has_covering_trim ? 1 : 0;
  covering_trim_count_ -= block->second.has_covering_trim ? 1 : 0;
  if (--totals.block_count == 0) totals_.erase(key.extent);
  record_bytes_ -= block->second.checkpoint_size;
  blocks_.erase(block);
}

void LayerIndex::erase_extent(ExtentId extent) {
  while (totals_.contains(extent)) erase_block(blocks_.lower_bound({extent, 0})->first);
}

RetainedSummary LayerIndex::get_summary(ExtentId extent) const {
  const auto found = totals_.find(extent);
  return found == totals_.end() ? RetainedSummary{} : found->second.summary;
}

uint32_t LayerIndex::get_covering_trim_count(ExtentId extent) const {
  const auto found = totals_.find(extent);
  return found == totals_.end() ? 0 : found->second.covering_trim_count;
}

std::vector<ExtentId> LayerIndex::list_extents() const {
  const auto extents = std::views::keys(totals_);
  return {extents.begin(), extents.end()};
}

std::vector<ExtentId> LayerIndex::list_corrupt_extents() const {
  std::vector<ExtentId> extents;
  for (const auto& [extent, totals] : totals_) {
    if (totals.summary.corrupt_block_count > 0) extents.push_back(extent);
  }
  return extents;
}

uint64_t LayerIndex::get_checkpoint_size() const {
  return record_bytes_ + totals_.size() * 2 * kRecordOverhead;
}

}  // namespace evac::store
