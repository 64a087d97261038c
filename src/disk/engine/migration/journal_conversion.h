#pragma once

#include "disk/engine/journal_state.h"

namespace evac::store {

/// Writes `pages` at `offset` and reads them back, with retries. Fails with ErrorCode::unavailable,
/// unless the device is dead.
Task<Result<void>> write_verified_pages(Device& device, uint64_t offset, std::vector<Buffer> pages);

/// Writes one `copy` of a journal that consists of a checkpoint of `state`, from the start of
/// `half` on. Its pages depend only on `state` and on `layout.rewrite_count`, and outrank those of
/// a lower count.
Task<Result<void>> write_converted_journal(Device& device, const Layout& layout,
                                           const JournalState& state, JournalHalf half,
                                           uint32_t copy);

}  // namespace evac::store
