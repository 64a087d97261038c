#pragma once

#include "protocol/admin_messages.h"

namespace evac {

/// Keeps an operator from pulling a working drive in the place of an absent one. Sets the
/// `successor` of each lost disk, and clears the slot of each absent disk that an online one has.
void mark_reused_drives(std::vector<DiskSummary>& disks);

}  // namespace evac
