#pragma once

#include "disk/engine/recovery.h"

namespace evac::store {

/// Builds an index from the slot headers of a disk whose journal is damaged, by reading all of it.
/// Writes nothing. A block can be one that was since trimmed, dropped or overwritten, so the result
/// has the record kSalvagedKey. Its tail starts a new journal, whose checkpoint is yet to be
/// written.
Task<Result<RecoveredState>> salvage_state(Device& device, const Layout& layout);

}  // namespace evac::store
