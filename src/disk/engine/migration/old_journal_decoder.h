#pragma once

#include "disk/engine/journal_decoder.h"
#include "disk/engine/migration/old_journal_format.h"

namespace evac::store {

/// Returns the RecordType::checkpoint_group form of the group of a kByteGroupRecord.
PackedGroup convert_byte_group(PackedGroup group);

/// Decodes the journal of disk formats 1 to 3.
class OldJournalDecoder final : public JournalDecoder {
 public:
  explicit OldJournalDecoder(const Layout& layout) : layout_(layout) {}

  /// Reads which halves are paired or folded, and returns true if that differs from the previous
  /// result.
  Task<Result<bool>> detect_paired_halves(Device& device);
  /// True if `half` began in format 1, so that the two copies of each page are adjacent.
  bool is_paired(JournalHalf half) const { return is_paired_[half.index]; }
  /// True if the paired `half` has its pages from `get_first_folded_index()` on at their
  /// `get_folded_offset`, in place of the second copies of its earlier pages.
  bool is_folded(JournalHalf half) const { return is_folded_[half.index]; }
  /// The first page of a paired half whose copies both lie where the new format has its second.
  uint32_t get_first_folded_index() const { return (layout_.half_page_count + 1) / 2; }
  uint64_t get_folded_offset(JournalHalf half, uint32_t page_index) const {
    return layout_.get_journal_offset(half.index, page_index - get_first_folded_index()) +
           kPageSize;
  }
  /// Those of the pages that have been applied.
  const ArmedSlots& get_armed_slots() const { return armed_; }

  uint64_t get_page_offset(JournalHalf half, uint32_t page_index, uint32_t copy) const override;
  std::optional<StoredPage> parse_page(const Buffer& bytes) const override;
  bool is_damaged_page(JournalHalf half, const Buffer& bytes, uint64_t sequence) const override {
    return !is_paired(half) && peek_page_sequence(bytes, kFormat2JournalPage) == sequence;
  }
  bool is_journal_optional() const override {
    return layout_.format_version == kFirstFormatVersion;
  }
  void restart_replay() override { armed_ = {}; }
  Result<void> apply_page(JournalState& state, const StoredPage& page) override;

 private:
  Task<Result<Buffer>> read_page(Device& device, uint64_t offset) const;
  /// Precondition: `is_paired(half)`.
  Task<Result<bool>> detect_folded_half(Device& device, JournalHalf half) const;
  Result<void> apply_record(RecordReplay& replay, const OldRecord& record);

  const Layout& layout_;
  std::array<bool, 2> is_paired_{};
  std::array<bool, 2> is_folded_{};
  ArmedSlots armed_;
};

}  // namespace evac::store
