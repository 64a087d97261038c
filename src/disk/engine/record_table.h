#pragma once

#include "disk/engine/journal_writer.h"
#include "disk/engine/record_store.h"

namespace evac::store {

/// Keeps the key-value records in memory and their changes in the journal.
class RecordTable final : public RecordStore {
 public:
  RecordTable(JournalWriter& journal, Records records);

  const Records& list_records() const override { return records_; }
  Result<void> put_record(std::string key, std::string value) override;
  void erase_record(std::string_view key) override;
  Task<Result<void>> commit_records() override;
  uint64_t get_free_bytes() const override;

  /// An upper bound of the journal payload that a checkpoint of the records takes.
  uint64_t get_checkpoint_size() const { return checkpoint_size_; }

 private:
  JournalWriter& journal_;
  Records records_;
  uint64_t checkpoint_size_ = 0;
};

}  // namespace evac::store
