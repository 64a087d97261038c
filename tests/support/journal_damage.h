#pragma once

#include "disk/engine/layout.h"
#include "support/memory_device.h"

namespace evac {

/// Zeroes both copies of the journal halves from `first_half` up to `end_half`.
inline void erase_journal(MemoryDisk& disk, uint32_t first_half = 0, uint32_t end_half = 2) {
  const store::Layout layout({.size_bytes = disk.size_bytes});
  boost::unordered::erase_if(disk.pages, [&](const auto& page) {
    return page.first >= layout.get_journal_offset(first_half, 0) / kPageSize &&
           page.first < layout.get_journal_offset(end_half, 0) / kPageSize;
  });
}

}  // namespace evac
