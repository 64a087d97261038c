#include "disk/engine/recovery.h"

#include "base/log.h"
#include "disk/engine/slot.h"
#include "disk/engine/startup_io.h"
#include "runtime/task_scope.h"

namespace evac::store {
namespace {

constexpr uint32_t kMaximumScanConcurrency = 16;

bool is_unjournaled_write(const SlotHeader& header, const Layout& layout,
                          const RecoveredState& state) {
  return header.arm_generation == state.arm_generation && header.key.index < layout.extent_blocks &&
         header.version > state.index.get_entry(header.key).version;
}

/// Adds the block in `slot` to the index if it is complete and newer. A slot that fails its
/// checksum is a torn write, which was never acknowledged.
Task<Result<void>> scan_armed_slot(Device& device, const Layout& layout, RecoveredState& state,
                                   uint32_t slot) {
  std::optional<SlotHeader> header;
  bool is_new = false;
  const auto is_conclusive = [&](const Buffer& bytes) {
    header = parse_slot_header(layout.uuid, bytes);
    is_new = false;
    if (!header) return is_all_zero(bytes.slice(0, kPageSize));
    if (!is_unjournaled_write(*header, layout, state)) return true;
    is_new = has_valid_data(*header, bytes);
    return is_new;
  };
  const Result<Buffer> bytes =
      co_await read_until_stable(device, layout.get_slot_offset(slot), kSlotSize, is_conclusive);
  if (!bytes) {
    if (device.is_dead()) co_return std::unexpected(bytes.error());
    // At worst one block reverts to its previous version, which synchronization repairs.
    log_message(LogLevel::warning, "skipping an unreadable armed slot: disk_uuid={} slot={}",
                layout.uuid, slot);
  } else if (is_new) {
    state.index.set_entry(header->key, {header->version, slot});
    state.unjournaled_blocks.push_back(header->key);
  }
  co_return {};
}

std::multimap<uint32_t, BlockKey> list_slot_users(const BlockIndex& index,
                                                  const std::set<uint32_t>& slots) {
  std::multimap<uint32_t, BlockKey> users;
  for (const auto& [extent, entries] : index.get_extents()) {
    entries.visit_entries(0, [&](uint32_t block_index, IndexEntry entry) {
      if (slots.contains(entry.slot)) users.emplace(entry.slot, BlockKey{extent, block_index});
      return true;
    });
  }
  return users;
}

/// If the armed copy of a block was damaged, its journal entry can name a slot that another block
/// has reused since.
Task<void> resolve_slot_conflicts(Device& device, const Layout& layout, RecoveredState& state,
                                  const std::set<uint32_t>& shared_slots) {
  const auto is_valid = [&](const Buffer& page) {
    return parse_slot_header(layout.uuid, page).has_value();
  };
  std::optional<uint32_t> last_assigned_slot;
  for (const auto& [slot, key] : list_slot_users(state.index, shared_slots)) {
    const Result<Buffer> page =
        co_await read_until_stable(device, layout.get_slot_offset(slot), kPageSize, is_valid);
    const auto header = page ? parse_slot_header(layout.uuid, *page) : std::nullopt;
    if (header && header->key == key && last_assigned_slot != slot) {
      last_assigned_slot = slot;
      continue;
    }
    state.index.set_entry(key, {state.index.get_entry(key).version, kLostSlot});
    state.unjournaled_blocks.push_back(key);
  }
}

}  // namespace

Task<std::set<uint32_t>> restore_allocator(const Layout& layout, RecoveredState& state) {
  SlotAllocator& allocator = state.allocator.emplace(layout);
  std::set<uint32_t> shared_slots;
  for (const auto& [extent, entries] : state.index.get_extents()) {
    allocator.restore_extent(extent, entries, shared_slots);
    // The other disks of this thread can already be serving.
    co_await yield_round();
  }
  co_return shared_slots;
}

Task<Result<RecoveredState>> recover_state(Device& device, const Layout& layout) {
  StartupDevice startup_device(device);
  RecoveredState state{EVAC_CO_TRY(co_await replay_journal(startup_device, layout))};
  const std::vector<uint32_t> slots = state.list_armed_slots();
  EVAC_CO_TRY(co_await run_concurrently(
      slots.size(), std::min(device.get_properties().queue_depth, kMaximumScanConcurrency),
      [&](size_t index) { return scan_armed_slot(device, layout, state, slots[index]); }));
  if (const auto shared_slots = co_await restore_allocator(layout, state); !shared_slots.empty()) {
    co_await resolve_slot_conflicts(device, layout, state, shared_slots);
    EVAC_CHECK((co_await restore_allocator(layout, state)).empty());
  }
  co_return state;
}

}  // namespace evac::store
