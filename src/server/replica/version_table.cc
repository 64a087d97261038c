#include "server/replica/version_table.h"

namespace evac {
namespace {

RangeTable list_blocks(const BlockStore& store, const GetTableRequest& request,
                       uint32_t first_index, uint32_t block_count) {
  const ExtentId extent = request.header.extent;
  if (request.includes_retained) {
    return {store.get_record_table(extent, first_index, block_count)};
  }
  RangeTable table = request.accepts_ranges
                         ? store.get_range_table(extent, first_index, block_count)
                         : RangeTable{store.get_table(extent, first_index, block_count)};
  if (request.header.limit == kHeadLimit && !request.base_limit) return table;
  for (BlockInfo& block : table.blocks) {
    if (block.layer <= request.header.limit) continue;
    block = store.get_version_info(extent, block.index, request.header.limit);
  }
  const Version floor = store.get_version_floor(extent);
  std::erase_if(table.blocks, [&](const BlockInfo& block) {
    return request.base_limit ? block.layer <= *request.base_limit : is_hole(block, floor);
  });
  // A range is in Layer::base.
  if (request.base_limit) table.zero_ranges.clear();
  return table;
}

}  // namespace

RangeTable make_version_table(const BlockStore& store, const GetTableRequest& request,
                              uint32_t block_count) {
  if (request.range_numbers.empty())
    return list_blocks(store, request, request.first_index, block_count);
  RangeTable table;
  for (const uint32_t number : request.range_numbers) {
    std::ranges::copy(
        list_blocks(store, request, number * kDigestRangeBlocks, kDigestRangeBlocks).blocks,
        std::back_inserter(table.blocks));
  }
  return table;
}

}  // namespace evac
