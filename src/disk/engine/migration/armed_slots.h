#pragma once

#include "disk/engine/migration/old_journal_format.h"
#include "disk/engine/recovery.h"

namespace evac::store {

/// Adds the complete writes in `armed` to `state.index`, and sets `state.allocator`. Afterward no
/// two blocks have the same slot. An unreadable slot can hold an acknowledged write, so it adds the
/// record kSalvagedKey. Writes nothing.
Task<Result<void>> recover_armed_writes(Device& device, const Layout& layout,
                                        const ArmedSlots& armed, RecoveredState& state);

}  // namespace evac::store
