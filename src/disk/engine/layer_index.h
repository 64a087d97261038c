#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "disk/engine/block_key.h"
#include "disk/engine/head_layer_group.h"
#include "disk/engine/version_chain.h"
#include "protocol/block.h"

namespace evac::store {

/// Adds `retained` to the totals in `summary`, or subtracts it if `sign` is -1.
void count_retained_versions(RetainedSummary& summary, uint32_t index,
                             std::span<const StoredVersion> retained, int sign);

/// What the entries of a disk's heads omit: the layers of the heads, and the retained records.
class LayerIndex {
 public:
  /// Takes the index of a block and one of its records, and returns whether to continue.
  using RecordVisitor = std::function<bool(uint32_t, const StoredVersion&)>;

  bool is_empty() const { return extents_.empty(); }
  bool has_extent(ExtentId extent) const { return extents_by_hash_.contains(extent); }
  Layer get_head_layer(BlockKey key) const;
  /// Returns those of the group that contains `key`.
  HeadLayerGroup::Layers get_head_layers(BlockKey key) const;
  void set_head_layers(BlockKey key, const HeadLayerGroup::Layers& layers);

  bool has_retained_version(BlockKey key) const { return !find_records(key).empty(); }
  VersionChain get_retained_versions(BlockKey key) const;
  /// Returns the last retained record in the layers up to the limit, or version 0.
  StoredVersion get_retained_version(VersionKey key) const;
  /// In ascending order of index and layer.
  void visit_retained_versions(BlockKey first, const RecordVisitor& visit) const;
  /// Gives a block, whose head has been `previous_head`, the layer of `head` and `retained`.
  void set_block(BlockKey key, const StoredVersion& previous_head, const StoredVersion& head,
                 std::span<const StoredVersion> retained);
  void erase_extent(ExtentId extent);

  /// Returns the first block of the first group from that of `first` on that has a head outside
  /// Layer::base or a retained record. Like the next method, it continues in later extents.
  std::optional<BlockKey> find_next_group(BlockKey first) const;
  /// Returns the first block from `first` on that has a retained record.
  std::optional<BlockKey> find_next_retaining_block(BlockKey first) const;

  RetainedSummary get_summary(ExtentId extent) const;
  /// Counts the retained records, with the trims.
  uint64_t count_records(ExtentId extent) const;
  /// Returns the extents that have a retained record.
  std::vector<ExtentId> list_retaining_extents() const;
  std::vector<ExtentId> list_corrupt_extents() const;
  /// Counts the heads that are trim records above retained data, which no floor erases.
  uint32_t get_covering_trim_count(ExtentId extent) const;
  uint64_t get_covering_trim_count() const { return covering_trim_count_; }
  /// Counts only retained records.
  uint64_t get_data_block_count() const { return data_block_count_; }
  /// An upper bound of the journal payload that this index takes in a checkpoint.
  uint64_t get_checkpoint_size() const;
  /// The part of that size which the retained trim records cause. No slot bounds it.
  uint64_t get_retained_trim_size() const { return retained_trim_size_; }

 private:
  /// A StoredVersion in half of its size.
  struct RetainedRecord {
    Layer layer = Layer::base;
    Version version;
    uint32_t slot = 0;
    /// Of its block in the group.
    uint8_t offset = 0;
    bool is_corrupt = false;
    bool has_slot_version = false;
  };
  struct Group {
    HeadLayerGroup heads;
    /// In ascending order of offset and layer.
    std::vector<RetainedRecord> records;
  };
  struct ExtentLayers {
    /// By number, those that have a head outside Layer::base or a record.
    boost::container::flat_map<uint32_t, Group> groups;
    std::map<VersionAddress, Version> slot_versions;
    RetainedSummary summary;
    uint64_t record_count = 0;
    uint32_t covering_trim_count = 0;
    uint64_t checkpoint_size = 0;
    uint64_t retained_trim_size = 0;
  };

  const ExtentLayers* find_extent(ExtentId extent) const;
  const Group* find_group(BlockKey key) const;
  std::span<const RetainedRecord> find_records(BlockKey key) const;
  StoredVersion decode_record(BlockKey key, const RetainedRecord& record) const;
  /// Calls `change(ExtentLayers&, Group&)`, and updates the totals of the disk.
  void update_group(BlockKey key, const auto& change);
  /// Adds `layers` to the totals of the disk, or subtracts it if `sign` is -1.
  void count_extent(const ExtentLayers& layers, int64_t sign);
  /// Likewise adds the records of the block at `index` to the totals of `layers`.
  static void count_block(ExtentLayers& layers, uint32_t index, const StoredVersion& head,
                          std::span<const StoredVersion> retained, int sign);

  std::map<ExtentId, ExtentLayers> extents_;
  /// As in BlockIndex.
  boost::unordered_flat_map<ExtentId, ExtentLayers*> extents_by_hash_;
  uint64_t data_block_count_ = 0;
  uint64_t covering_trim_count_ = 0;
  uint64_t checkpoint_size_ = 0;
  uint64_t retained_trim_size_ = 0;
};

}  // namespace evac::store
