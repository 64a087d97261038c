#pragma once

#include "disk/engine/migration/old_journal_format.h"
#include "disk/engine/slot.h"
#include "support/store_fixture.h"

namespace evac::store {

/// Writes a disk as the release of an older format does. Each commit is one journal page.
class OldDiskBuilder {
 public:
  /// Replaces the contents of `disk`.
  OldDiskBuilder(MemoryDisk& disk, uint32_t format_version, uint32_t extent_blocks,
                 Uuid cluster_id = kTestClusterId, Uuid uuid = {3, 4})
      : disk_(disk),
        layout_({.format_version = format_version,
                 .cluster_id = cluster_id,
                 .uuid = uuid,
                 .size_bytes = disk.size_bytes,
                 .extent_blocks = extent_blocks,
                 .has_end_copy = format_version > 1}) {
    disk_.pages.clear();
    write_superblock_copies();
    if (format_version > 1) commit_records({});
  }

  /// Release 0.2 opens a disk of format 1, and continues its paired half.
  void switch_to_format(uint32_t format_version) {
    layout_.format_version = format_version;
    write_superblock_copies();
  }
  CommitPosition get_position() const {
    return {kSessionId, tail_.sequence, tail_.previous_checksum};
  }
  void set_map_revision(Revision revision) { tail_.map_revision = revision; }

  void commit_records(const std::vector<OldRecord>& records) {
    const OldPageHeader header{
        tail_.sequence,     tail_.sequence,   tail_.previous_checksum,    kSessionId,
        tail_.map_revision, tail_.page_index, layout_.format_version == 3};
    Encoder positional;
    positional.encode(header);
    positional.encode(records);
    std::string items = encode_value(encode_value(header));
    for (const OldRecord& record : records) items += encode_value(encode_value(record));
    const Buffer page = layout_.format_version == 1
                            ? build_page(kFormat1JournalPage, layout_.uuid, positional.body)
                            : build_page(kFormat2JournalPage, layout_.uuid, items);
    write_at_tail(page);
    ++tail_.page_index;
    ++tail_.sequence;
    tail_.previous_checksum = get_page_prefix(page).checksum;
    if (!header.has_end_marker) return;
    write_at_tail(build_end_marker(layout_.uuid, tail_.sequence, tail_.previous_checksum));
  }

  void write_blocks(ExtentId extent, const std::vector<Block>& blocks) {
    OldRecord record{.type = RecordType::put, .extent = extent};
    for (const Block& block : blocks) {
      const uint32_t slot = block.data.empty() ? kZeroSlot : next_slot_++;
      if (slot != kZeroSlot) write_slot(slot, extent, block, 0);
      record.entries.push_back(entries_[extent][block.index] =
                                   JournalEntry::encode(block.index, {block.version, slot}));
    }
    commit_records({record});
  }

  /// Stores `block` without a put record.
  void write_armed_slot(uint32_t slot, ExtentId extent, const Block& block) {
    commit_records(
        {{.type = kArmSequenceRecord, .arm_sequence = 1}, {.type = kArmRecord, .slots = {slot}}});
    write_slot(slot, extent, block, 1);
  }

  void put_value(std::string key, std::string value) {
    commit_records({{.type = RecordType::value,
                     .chunk = ValueChunk{.key = std::move(key), .bytes = std::move(value)}}});
  }

  /// Continues in the other half, with a checkpoint of the blocks that ends after `extent_limit`
  /// extents.
  void write_checkpoint(size_t extent_limit = SIZE_MAX) {
    const Buffer zeros = Buffer::allocate_zeroed(kPageSize);
    write_at_tail(zeros);
    tail_.page_index = 0;
    const bool is_complete = extent_limit >= entries_.size();
    if (is_complete && layout_.format_version > 1) write_at_tail(zeros);
    tail_.half.index ^= 1U;
    is_paired_ = layout_.format_version == 1;
    for (const auto& [extent, entries] : entries_) {
      if (extent_limit-- == 0) return;
      OldRecord record{.type = RecordType::checkpoint, .extent = extent};
      for (const auto& [index, entry] : entries) record.entries.push_back(entry);
      commit_records({record});
    }
    commit_records({{.type = RecordType::checkpoint_end}});
  }

 private:
  static constexpr uint64_t kSessionId = 7;

  struct OldSlotHeader {
    BlockKey key;
    Version version;
    uint32_t data_checksum = 0;
    uint64_t arm_sequence = 0;
  };

  void write_superblock_copies() {
    for (const uint64_t offset : layout_.list_copy_offsets()) {
      disk_.pages[offset / kPageSize] = build_superblock_page(layout_);
    }
  }

  void write_at_tail(const Buffer& page) {
    for (const uint32_t copy : {0, 1}) {
      const uint64_t offset =
          is_paired_
              ? layout_.get_journal_offset(tail_.half.index, tail_.page_index) + copy * kPageSize
              : get_copy_offset(layout_, tail_.half, tail_.page_index, copy);
      disk_.pages[offset / kPageSize] = page;
    }
  }

  void write_slot(uint32_t slot, ExtentId extent, const Block& block, uint64_t arm_sequence) {
    uint64_t page_index = layout_.get_slot_offset(slot) / kPageSize;
    const OldSlotHeader header{{extent, block.index}, block.version, block.checksum, arm_sequence};
    disk_.pages[page_index] = build_page(PageType::slot_header, layout_.uuid, encode_value(header));
    for (size_t offset = 0; offset < kBlockSize; offset += kPageSize) {
      disk_.pages[++page_index] = block.data.slice(offset, kPageSize);
    }
  }

  MemoryDisk& disk_;
  Layout layout_;
  JournalTail tail_;
  bool is_paired_ = layout_.format_version == 1;
  uint32_t next_slot_ = 0;
  std::map<ExtentId, std::map<uint32_t, JournalEntry>> entries_;
};

}  // namespace evac::store
