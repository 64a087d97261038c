#pragma once

#include "disk/engine/recovery.h"

namespace evac::store {

inline bool is_damaged(const Result<RecoveredState>& state) {
  return !state && state.error().code == ErrorCode::corrupt;
}

/// Returns the result of `recover`, unless that keeps finding the journal damaged. It then builds
/// an index from the slot headers, by reading the whole disk. Writes nothing.
///
/// A salvaged block can be one that was since trimmed, dropped or overwritten, so the result has
/// the record kSalvagedKey. Its tail starts a new journal, whose checkpoint is yet to be written.
Task<Result<RecoveredState>> recover_or_salvage(
    Device& device, const Layout& layout, const JournalDecoder& decoder,
    std::function<Task<Result<RecoveredState>>(Device&)> recover);

}  // namespace evac::store
