#pragma once

#include "disk/engine/block_store.h"

namespace evac {

/// Returns the records below the heads of the first `count` blocks, ascending by index and layer.
inline std::vector<BlockInfo> get_retained_table(const BlockStore& store, ExtentId extent,
                                                 uint32_t count) {
  std::vector<BlockInfo> records = store.get_record_table(extent, 0, count);
  std::erase_if(records, [&](const BlockInfo& record) {
    return record.version == store.get_block_info(extent, record.index).version;
  });
  std::ranges::sort(records, {},
                    [](const BlockInfo& record) { return std::pair(record.index, record.layer); });
  return records;
}

}  // namespace evac
