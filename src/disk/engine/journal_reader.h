#pragma once

#include <set>

#include "disk/engine/journal_format.h"
#include "disk/engine/layout.h"

namespace evac::store {

/// The state that the journal of a disk describes.
struct JournalState {
  BlockIndex index;
  std::set<uint32_t> armed_slots;
  uint64_t arm_generation = 0;
  JournalTail tail;
};

/// Replays the journal up to its last complete page. Fails with ErrorCode::corrupt if a page that
/// was once durable is missing, instead of taking the damage for the end.
Task<Result<JournalState>> replay_journal(Device& device, const Layout& layout);

}  // namespace evac::store
