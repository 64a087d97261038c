#include "disk/engine/recovery.h"

#include "runtime/worker_pool.h"

namespace evac::store {
namespace {

/// A few milliseconds, which is how long a cancellation blocks its thread.
constexpr uint64_t kBlocksPerJob = 500'000;

void restore_slot(SlotAllocator& allocator, uint32_t slot, std::set<uint32_t>& shared_slots) {
  if (allocator.is_free(slot)) {
    allocator.take_slot(slot);
  } else {
    shared_slots.insert(slot);
  }
}

}  // namespace

Task<std::set<uint32_t>> restore_allocator(const Layout& layout, RecoveredState& state) {
  SlotAllocator& allocator = state.allocator.emplace(layout);
  std::set<uint32_t> shared_slots;
  const auto& extents = state.index.get_extents();
  for (auto it = extents.begin(); it != extents.end();) {
    co_await run_on_worker(state.index.get_checkpoint_size(), [&] {
      for (uint64_t count = 0; it != extents.end() && count < kBlocksPerJob; ++it) {
        allocator.restore_extent(it->first, it->second, shared_slots);
        count += it->second.get_data_block_count();
        state.index.get_layers().visit_retained_versions(
            {it->first}, [&](uint32_t /*index*/, const StoredVersion& stored) {
              if (stored.entry.has_slot()) restore_slot(allocator, stored.entry.slot, shared_slots);
              ++count;
              return true;
            });
      }
    });
  }
  take_ring_slots(layout, allocator, shared_slots);
  co_return shared_slots;
}

void take_ring_slots(const Layout& layout, SlotAllocator& allocator,
                     std::set<uint32_t>& shared_slots) {
  for (uint32_t slot = layout.get_ring().first_slot; layout.get_ring().has_slot(slot); ++slot) {
    restore_slot(allocator, slot, shared_slots);
  }
}

Task<Result<RecoveredState>> recover_state(Device& device, const Layout& layout) {
  CurrentJournalDecoder decoder(layout);
  RecoveredState state{EVAC_CO_TRY(co_await replay_journal(device, layout, decoder))};
  const std::set<uint32_t> shared_slots = co_await restore_allocator(layout, state);
  if (shared_slots.empty()) co_return state;
  co_return make_error(ErrorCode::corrupt, "the journal gives slot={} to two blocks: disk_uuid={}",
                       *shared_slots.begin(), layout.uuid);
}

}  // namespace evac::store
