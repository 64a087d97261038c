#pragma once

#include "server/hosted_disk.h"

/// A replica records the highest version that it had no space for. After a restart, the record
/// proves that no rollback has removed a write up to that version; see docs/protocol.md.
namespace evac {

/// Precondition: `replica` is verified. Stores nothing if the disk's record space is full.
Task<void> record_refusal(BlockStore& store, const Replica& replica, Version version);

/// Returns zero unless the disk has a record for the epoch of `replica`.
Version find_refused_version(const BlockStore& store, const Replica& replica);

/// Keeps the record of `replica` valid at its next `epoch`.
void renew_refusal(BlockStore& store, const Replica& replica, Epoch epoch);

void erase_refusal(BlockStore& store, ExtentId extent);

}  // namespace evac
