#include "disk/engine/migration/armed_slots.h"

#include "base/log.h"
#include "disk/engine/device_probe.h"
#include "disk/engine/slot.h"
#include "disk/engine/startup_io.h"
#include "runtime/task_scope.h"

namespace evac::store {
namespace {

constexpr uint32_t kMaximumScanConcurrency = 16;

using UnjournaledWrites = std::map<BlockKey, IndexEntry>;

bool is_unjournaled_write(const SlotHeader& header, const Layout& layout, const ArmedSlots& armed,
                          const RecoveredState& state) {
  return header.arm_sequence.stored_value == armed.sequence &&
         header.key.index < layout.extent_blocks &&
         header.version > state.index.get_entry(header.key).version;
}

/// The slots of one pass that had neither an outdated header nor an intact block.
struct InconclusiveSlots {
  std::vector<uint32_t> slots;
  ReadFault fault = ReadFault::stable;
};

/// Adds the block in `slot` to `writes` if it is complete and newer.
Task<Result<void>> scan_armed_slot(Device& device, const Layout& layout, const ArmedSlots& armed,
                                   const RecoveredState& state, uint32_t slot,
                                   UnjournaledWrites& writes, InconclusiveSlots& inconclusive) {
  std::optional<SlotHeader> header;
  bool is_new = false;
  const auto is_conclusive = [&](const Buffer& bytes) {
    header = parse_slot_header(layout.uuid, bytes);
    is_new = false;
    if (!header) return is_all_zero(bytes.slice(0, kPageSize));
    if (!is_unjournaled_write(*header, layout, armed, state)) return true;
    is_new = has_valid_data(*header, bytes);
    return is_new;
  };
  const Buffer bytes = EVAC_CO_TRY(accept_media_error(
      device,
      co_await read_until_stable(device, layout.get_slot_offset(slot), kSlotSize, is_conclusive)));
  if (bytes.empty()) inconclusive.fault = ReadFault::unstable;
  if (!header || (!is_new && is_unjournaled_write(*header, layout, armed, state))) {
    inconclusive.slots.push_back(slot);
  } else if (is_new && header->version > writes[header->key].version) {
    writes[header->key] = {header->version, slot};
  }
  co_return {};
}

/// A slot that fails its checksum in both passes counts as a torn write.
Task<Result<UnjournaledWrites>> scan_armed_slots(Device& device, const Layout& layout,
                                                 const ArmedSlots& armed, RecoveredState& state) {
  UnjournaledWrites writes;
  InconclusiveSlots inconclusive{{armed.slots.begin(), armed.slots.end()}};
  std::ranges::sort(inconclusive.slots);
  for (int pass = 0; pass < 2 && !inconclusive.slots.empty(); ++pass) {
    const std::vector<uint32_t> slots = std::exchange(inconclusive, {}).slots;
    EVAC_CO_TRY(co_await run_concurrently(
        slots.size(), std::min(device.get_properties().queue_depth, kMaximumScanConcurrency),
        [&](size_t index) {
          return scan_armed_slot(device, layout, armed, state, slots[index], writes, inconclusive);
        }));
    EVAC_CO_TRY(co_await check_device_reads(device, layout, inconclusive.fault));
  }
  if (inconclusive.fault == ReadFault::unstable) {
    log_message(LogLevel::warning,
                "an armed slot is unreadable, so the disk counts as salvaged: disk_uuid={}",
                layout.uuid);
    state.records.emplace(kSalvagedKey, "");
  }
  co_return writes;
}

Task<Result<std::optional<SlotHeader>>> read_slot_header(Device& device, const Layout& layout,
                                                         uint32_t slot) {
  std::optional<SlotHeader> header;
  const auto is_valid = [&](const Buffer& page) {
    header = parse_slot_header(layout.uuid, page);
    return header.has_value();
  };
  for (int pass = 0; pass < 2; ++pass) {
    const Result<Buffer> page =
        co_await read_until_stable(device, layout.get_slot_offset(slot), kPageSize, is_valid);
    if (header) break;
    EVAC_CO_TRY(co_await check_device_reads(device, layout,
                                            page ? ReadFault::stable : ReadFault::unstable));
  }
  co_return header;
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
Task<Result<void>> resolve_slot_conflicts(Device& device, const Layout& layout,
                                          RecoveredState& state) {
  const std::set<uint32_t> shared_slots = co_await restore_allocator(layout, state);
  if (shared_slots.empty()) co_return {};
  std::optional<uint32_t> last_assigned_slot;
  for (const auto& [slot, key] : list_slot_users(state.index, shared_slots)) {
    const auto header = EVAC_CO_TRY(co_await read_slot_header(device, layout, slot));
    if (header && header->key == key && last_assigned_slot != slot) {
      last_assigned_slot = slot;
      continue;
    }
    state.index.set_entry(key, {state.index.get_entry(key).version, kLostSlot});
  }
  EVAC_CHECK((co_await restore_allocator(layout, state)).empty());
  co_return {};
}

}  // namespace

Task<Result<void>> recover_armed_writes(Device& device, const Layout& layout,
                                        const ArmedSlots& armed, RecoveredState& state) {
  const UnjournaledWrites writes =
      EVAC_CO_TRY(co_await scan_armed_slots(device, layout, armed, state));
  for (const auto& [key, entry] : writes) state.index.set_entry(key, entry);
  co_return co_await resolve_slot_conflicts(device, layout, state);
}

}  // namespace evac::store
