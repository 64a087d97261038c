#include "nbd/block_status.h"

namespace evac::nbd {

Task<Result<std::vector<ContextStatus>>> query_block_status(Volume& volume,
                                                            const SessionFeatures& features,
                                                            uint64_t offset, uint32_t length) {
  std::vector<ContextStatus> contexts;
  const auto add_descriptor = [&](uint64_t run_length, uint32_t state) {
    contexts.back().descriptors.push_back({static_cast<uint32_t>(run_length), state});
  };
  if (features.has_allocation_context) {
    contexts.push_back({kAllocationContextId});
    for (const AllocationRange& range :
         EVAC_CO_TRY(co_await volume.get_allocation(offset, length))) {
      add_descriptor(range.length, range.is_hole ? kZeroHoleState : 0);
    }
  }
  for (uint32_t id = kFirstBitmapContextId; const Uuid base : features.bitmap_bases) {
    contexts.push_back({id++});
    for (const ChangeRun& run : EVAC_CO_TRY(co_await volume.get_changes(base, offset, length))) {
      add_descriptor(run.length, run.change != BlockChange::none ? kDirtyState : 0);
    }
  }
  co_return contexts;
}

}  // namespace evac::nbd
