#pragma once

#include "disk/engine/journal_state.h"

namespace evac::store {

/// The position and encoding of journal pages in one disk format. The rules by which
/// replay_journal finds the end of a journal are the same in all formats.
class JournalDecoder {
 public:
  virtual ~JournalDecoder() = default;

  virtual uint64_t get_page_offset(JournalHalf half, uint32_t page_index, uint32_t copy) const = 0;
  virtual std::optional<StoredPage> parse_page(const Buffer& bytes) const = 0;
  /// True if the invalid `bytes` are the remainder of a page with `sequence`, and one power loss
  /// cannot have torn both copies of that page.
  virtual bool is_damaged_page(JournalHalf half, const Buffer& bytes, uint64_t sequence) const = 0;
  /// True if a disk without any journal page is empty rather than damaged.
  virtual bool is_journal_optional() const { return false; }
  /// Called whenever the replay starts from the empty state.
  virtual void restart_replay() {}
  /// Fails like RecordReplay::apply_record. Can run on a worker thread.
  virtual Result<void> apply_page(JournalState& state, const StoredPage& page) = 0;
};

/// Decodes the format that JournalWriter writes.
class CurrentJournalDecoder final : public JournalDecoder {
 public:
  explicit CurrentJournalDecoder(const Layout& layout) : layout_(layout) {}

  uint64_t get_page_offset(JournalHalf half, uint32_t page_index, uint32_t copy) const override {
    return get_copy_offset(layout_, half, page_index, copy);
  }
  std::optional<StoredPage> parse_page(const Buffer& bytes) const override {
    return parse_journal_page(layout_.uuid, bytes);
  }
  bool is_damaged_page(JournalHalf /*half*/, const Buffer& bytes,
                       uint64_t sequence) const override {
    return peek_page_sequence(bytes, PageType::journal) == sequence;
  }
  Result<void> apply_page(JournalState& state, const StoredPage& page) override {
    RecordReplay replay(state, layout_);
    EVAC_TRY(visit_records<JournalRecord>(page.records,
                                          std::bind_front(&RecordReplay::apply_record, &replay)));
    replay.apply_deferred_puts();
    return {};
  }

 private:
  const Layout& layout_;
};

}  // namespace evac::store
