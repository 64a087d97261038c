#pragma once

#include "disk/engine/journal_reader.h"
#include "disk/engine/slot_allocator.h"

namespace evac::store {

struct RecoveredState : JournalState {
  /// The journal is damaged, and `index` comes from the slot headers.
  bool is_salvaged = false;
  /// Set by restore_allocator.
  std::optional<SlotAllocator> allocator;
};

/// Builds `state.allocator` from `state.index`, and returns the slots that several blocks have.
Task<std::set<uint32_t>> restore_allocator(const Layout& layout, RecoveredState& state);

/// Takes the slots of the disk's ring. Adds those that were already taken to `shared_slots`.
void take_ring_slots(const Layout& layout, SlotAllocator& allocator,
                     std::set<uint32_t>& shared_slots);

/// Rebuilds the index from the journal. Writes nothing, and fails like replay_journal. No two
/// blocks of the result have the same slot.
Task<Result<RecoveredState>> recover_state(Device& device, const Layout& layout);

}  // namespace evac::store
