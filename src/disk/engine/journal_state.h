#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "disk/engine/journal_page.h"

namespace evac::store {

/// The state that the journal of a disk describes.
struct JournalState {
  /// Fails with ErrorCode::corrupt if a record contradicts `layout`, and with
  /// ErrorCode::invalid_argument if a newer program wrote it.
  Result<void> apply_records(const Layout& layout, const StoredPage& page);
  /// In ascending order.
  std::vector<uint32_t> list_armed_slots() const;

  BlockIndex index;
  RecordStore::Records records;
  /// The chunks read so far of a value that has more.
  std::optional<ValueChunk> partial_value;
  boost::unordered_flat_set<uint32_t> armed_slots;
  uint64_t arm_sequence = 0;
  JournalTail tail;
};

}  // namespace evac::store
