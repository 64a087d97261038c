#pragma once

#include "disk/engine/journal_reader.h"
#include "disk/engine/slot_allocator.h"

namespace evac::store {

struct RecoveredState : JournalState {
  /// The blocks whose index entry differs from the journal.
  std::vector<BlockKey> unjournaled_blocks;
  /// That slot can hold an acknowledged write, so `records` has gained kSalvagedKey.
  bool has_unreadable_armed_slot = false;
  /// Set by restore_allocator.
  std::optional<SlotAllocator> allocator;
};

/// Builds `state.allocator` from `state.index`, and returns the slots that several blocks have.
Task<std::set<uint32_t>> restore_allocator(const Layout& layout, RecoveredState& state);

/// Rebuilds the index from the journal and the **armed** slots, in which releases 0.1 and 0.2
/// acknowledged writes before their journal records. Writes nothing. No two blocks of the result
/// have the same slot.
Task<Result<RecoveredState>> recover_state(Device& device, const Layout& layout);

}  // namespace evac::store
