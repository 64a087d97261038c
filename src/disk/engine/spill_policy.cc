#include "disk/engine/spill_policy.h"

namespace evac::store {
namespace {

/// A disk that does not copy spills a round whose seeks would keep it busier than this.
constexpr double kMaximumDestagingUtilization = 0.75;
/// The seeks that a hard disk makes between two rounds.
constexpr double kSeeksPerRound = 160;
constexpr size_t kMinimumSpilledRunCount = 2;
/// A round whose runs have this mean length is sequential, and belongs in its extents' zones.
constexpr size_t kSequentialRunBlocks = 8;
constexpr Duration kReturnDelay = 30s;
/// While the disk serves clients, returns pause for this multiple of the time that they take.
constexpr int64_t kReturnPauseFactor = 3;
/// The slots that share one flush and commit.
constexpr uint32_t kReturnBatchSlots = 32;

size_t count_runs(std::span<const BlockKey> keys) {
  size_t run_count = 0;
  BlockKey next_key{{}, UINT32_MAX};
  for (const BlockKey key : keys) {
    if (std::exchange(next_key, {key.extent, key.index + 1}) != key) ++run_count;
  }
  return run_count;
}

/// A round takes all its slots before it frees those that they replace.
bool overflows_home_zone(std::span<const BlockKey> keys, const SlotAllocator& allocator) {
  for (size_t first = 0, index = 0; index < keys.size(); ++index) {
    if (keys[index].extent != keys[first].extent) first = index;
    if (index - first >= allocator.get_home_free_count(keys[index].extent)) return true;
  }
  return false;
}

}  // namespace

Placement SpillPolicy::select_placement(std::span<const BlockKey> keys) {
  const size_t run_count = count_runs(keys);
  const bool is_copying = scheduler_.is_copying();
  const SlotAllocator& allocator = metadata_.get_allocator();
  const uint32_t area_size = allocator.get_spill_area().slot_count;
  // Half of the area is kept for copies. The last free slots are too scattered to save seeks.
  const uint32_t kept_count = is_copying ? area_size / 8 : area_size / 2;
  const bool is_busy =
      scheduler_.get_client_utilization() + static_cast<double>(run_count) / kSeeksPerRound >
      kMaximumDestagingUtilization;
  if (!(is_copying || is_busy || overflows_home_zone(keys, allocator)) ||
      run_count < kMinimumSpilledRunCount || keys.size() >= kSequentialRunBlocks * run_count ||
      allocator.get_free_spill_count() < kept_count + keys.size()) {
    return Placement::clustered;
  }
  return_time_ = get_now() + kReturnDelay;
  is_scan_due_ = true;
  spilled_.notify_all();
  return Placement::spill;
}

Task<void> SpillPolicy::run_returns() {
  const SlotAllocator& allocator = metadata_.get_allocator();
  return_time_ = get_now() + kReturnDelay;
  while (true) {
    while (!std::exchange(is_scan_due_, false)) co_await spilled_.wait();
    for (SlotRange remaining = allocator.get_spill_area();
         remaining.slot_count > 0 &&
         allocator.get_free_spill_count() < allocator.get_spill_area().slot_count;) {
      co_await wait_for_idle_disk();
      if (metadata_.get_journal().has_failed()) co_return;
      const TimePoint start_time = get_now();
      co_await return_blocks(co_await read_spilled_blocks(remaining));
      if (scheduler_.is_serving_clients()) {
        co_await sleep_for(kReturnPauseFactor * (get_now() - start_time));
      }
    }
  }
}

Task<void> SpillPolicy::wait_for_idle_disk() const {
  while (get_now() < return_time_ || scheduler_.is_copying()) {
    co_await sleep_until(get_now() < return_time_ ? return_time_ : get_now() + kReturnDelay);
  }
}

Task<std::vector<SpillPolicy::SpilledBlock>> SpillPolicy::read_spilled_blocks(
    SlotRange& remaining) {
  const auto remove_slots = [&](uint32_t count) {
    remaining = {remaining.first_slot + count, remaining.slot_count - count};
  };
  std::vector<SpilledBlock> blocks;
  IoStream stream(scheduler_, IoPriority::scrub);
  for (uint32_t read_count = 0; read_count < kReturnBatchSlots;) {
    while (remaining.slot_count > 0 && metadata_.get_allocator().is_free(remaining.first_slot)) {
      remove_slots(1);
    }
    if (remaining.slot_count == 0) break;
    co_await stream.acquire();
    const uint32_t first_slot = remaining.first_slot;
    const uint32_t count = std::min(stream.get_chunk_slots(), remaining.slot_count);
    remove_slots(count);
    read_count += count;
    const Buffer bytes = Buffer::allocate(count * kSlotSize);
    // The scrubber deals with bad sectors. A failed request leaves its blocks to the next scan.
    if (!co_await stream.read(layout_.get_slot_offset(first_slot), bytes)) break;
    for (uint32_t index = 0; index < count; ++index) {
      auto block =
          parse_spilled_block(first_slot + index, bytes.slice(index * kSlotSize, kSlotSize));
      if (block) blocks.push_back(std::move(*block));
    }
  }
  co_return blocks;
}

std::optional<SpillPolicy::SpilledBlock> SpillPolicy::parse_spilled_block(
    uint32_t slot, const Buffer& bytes) const {
  const std::optional<SlotHeader> header = parse_slot_header(layout_.uuid, bytes);
  if (!header) return std::nullopt;
  const BlockIndex& index = metadata_.get_index();
  const IndexEntry entry = index.get_entry(header->key);
  if (entry.slot != slot || header->version != index.get_slot_version(header->key) ||
      !has_valid_data(*header, bytes)) {
    return std::nullopt;
  }
  Block block = get_slot_block(*header, bytes);
  block.version = entry.version;
  return SpilledBlock{header->key, entry, metadata_.get_join(header->key.extent), std::move(block)};
}

Task<void> SpillPolicy::return_blocks(std::vector<SpilledBlock> blocks) {
  const auto is_unchanged = [&](const SpilledBlock& spilled) {
    return metadata_.is_settled_at(spilled.key, spilled.entry) &&
           metadata_.get_join(spilled.key.extent) == spilled.join;
  };
  const uint64_t cache_epoch = scheduler_.get_cache_epoch();
  std::vector<std::pair<const SpilledBlock*, SlotClaim>> written;
  {
    IoStream stream(scheduler_, IoPriority::scrub, IoKind::write);
    for (const SpilledBlock& spilled : blocks) {
      co_await stream.acquire();
      const auto slot =
          is_unchanged(spilled) ? metadata_.find_home_slot(spilled.key) : std::nullopt;
      if (!slot) continue;
      const SlotClaim claim =
          metadata_.claim_logged_slot({spilled.key, {spilled.entry.version, *slot}});
      std::vector<Buffer> pages;
      append_slot_pages(layout_.uuid, spilled.key, spilled.block, spilled.join, pages);
      if (!co_await stream.write_volatile(layout_.get_slot_offset(*slot), std::move(pages))) {
        metadata_.abandon_claim(claim);
        break;
      }
      written.emplace_back(&spilled, claim);
    }
  }
  if (written.empty()) co_return;
  co_await flusher_.wait_for_flush(FlushUrgency::urgent);
  for (const auto& [spilled, claim] : written) {
    if (scheduler_.get_cache_epoch() == cache_epoch && is_unchanged(*spilled)) {
      metadata_.complete_claim(claim);
    } else {
      metadata_.abandon_claim(claim);
    }
  }
  // After an error, the records stay queued.
  JournalWriter& journal = metadata_.get_journal();
  std::ignore = co_await journal.commit(journal.get_appended_position());
}

}  // namespace evac::store
