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
constexpr Duration kMaximumReturnPause = 5s;
/// The spilled slots that are in memory at a time.
constexpr uint32_t kReturnBatchSlots = 32;
/// The blocks that share one eviction of the drive's cache, which takes a seventh of their seeks'
/// time at most. They also hold at most this fraction of the slots.
constexpr uint32_t kMaximumReturnedBlocks = 1024;
constexpr uint32_t kReturnedSlotDivisor = 256;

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

Placement SpillPolicy::select_placement(std::span<const BlockKey> keys, bool is_urgent) {
  const size_t run_count = count_runs(keys);
  const bool is_copying = scheduler_.is_copying();
  const SlotAllocator& allocator = metadata_.get_allocator();
  const uint32_t area_size = allocator.get_spill_area().slot_count;
  // Half of the area is kept for copies. The last free slots are too scattered to save seeks.
  const uint32_t kept_count = is_copying ? area_size / 8 : area_size / 2;
  const bool is_busy =
      scheduler_.get_client_utilization() + static_cast<double>(run_count) / kSeeksPerRound >
      kMaximumDestagingUtilization;
  if (!(is_copying || is_busy || is_urgent || overflows_home_zone(keys, allocator)) ||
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
      co_await return_blocks(remaining);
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
  const VersionChain chain = metadata_.get_index().get_chain(header->key);
  const StoredVersion* const stored = find_slot_owner(chain, slot);
  if (stored == nullptr || header->version != stored->get_slot_version() ||
      !has_valid_data(*header, bytes)) {
    return std::nullopt;
  }
  Block block = get_slot_block(*header, bytes);
  block.version = stored->entry.version;
  block.layer = stored->layer;
  SpilledBlock spilled{header->key, *stored, metadata_.get_join(header->key.extent)};
  append_slot_pages(layout_.uuid, spilled.key, block, spilled.join, spilled.pages);
  return spilled;
}

bool SpillPolicy::is_unchanged(const SpilledBlock& spilled) const {
  return metadata_.is_settled_at(spilled.key, spilled.stored) &&
         metadata_.get_join(spilled.key.extent) == spilled.join;
}

Task<void> SpillPolicy::return_blocks(SlotRange& remaining) {
  const uint64_t cache_epoch = scheduler_.get_cache_epoch();
  const size_t block_limit =
      std::clamp(layout_.slot_count / kReturnedSlotDivisor, 1U, kMaximumReturnedBlocks);
  std::vector<SpilledBlock> written;
  bool can_continue = true;
  while (can_continue && remaining.slot_count > 0 && written.size() < block_limit &&
         !scheduler_.is_copying()) {
    const TimePoint start_time = get_now();
    co_await write_home_slots(co_await read_spilled_blocks(remaining), written);
    can_continue = co_await pause_return(start_time);
  }
  if (written.empty()) co_return;
  if (can_continue) {
    co_await flusher_.wait_for_flush(FlushUrgency::urgent);
    co_await reader_.evict_drive_cache(scheduler_.get_drive_cache().get_position(),
                                       IoPriority::scrub);
  }
  for (const SpilledBlock& spilled : written) {
    const TimePoint start_time = get_now();
    if (can_continue && co_await read_back_home_slot(spilled) &&
        scheduler_.get_cache_epoch() == cache_epoch && is_unchanged(spilled)) {
      metadata_.complete_claim(*spilled.home);
    } else {
      metadata_.abandon_claim(*spilled.home);
    }
    can_continue = can_continue && co_await pause_return(start_time);
  }
  // After an error, the records stay queued.
  JournalWriter& journal = metadata_.get_journal();
  std::ignore = co_await journal.commit(journal.get_appended_position());
}

Task<void> SpillPolicy::write_home_slots(std::vector<SpilledBlock> blocks,
                                         std::vector<SpilledBlock>& written) {
  IoStream stream(scheduler_, IoPriority::scrub, IoKind::write);
  for (SpilledBlock& spilled : blocks) {
    co_await stream.acquire();
    const auto slot = is_unchanged(spilled) ? metadata_.find_home_slot(spilled.key) : std::nullopt;
    if (!slot) continue;
    spilled.home = metadata_.claim_logged_slot({.key = spilled.key,
                                                .entry = {spilled.stored.entry.version, *slot},
                                                .layer = spilled.stored.layer});
    if (!co_await stream.write_volatile(layout_.get_slot_offset(*slot), spilled.pages)) {
      metadata_.abandon_claim(*spilled.home);
      break;
    }
    spilled.pages.resize(1);
    written.push_back(std::move(spilled));
  }
}

Task<bool> SpillPolicy::read_back_home_slot(const SpilledBlock& spilled) {
  IoStream stream(scheduler_, IoPriority::scrub);
  co_await stream.acquire();
  const Buffer bytes = Buffer::allocate(kSlotSize);
  if (!co_await stream.read(layout_.get_slot_offset(spilled.home->entry.slot), bytes))
    co_return false;
  const bool is_intact =
      std::ranges::equal(bytes.get_span().first(kPageSize), spilled.pages[0].get_span()) &&
      has_valid_data(parse_slot_header(layout_.uuid, bytes).value(), bytes);
  if (!is_intact) scheduler_.count_checksum_error();
  co_return is_intact;
}

Task<bool> SpillPolicy::pause_return(TimePoint start_time) const {
  if (scheduler_.is_serving_clients()) {
    co_await sleep_for(
        std::min(kReturnPauseFactor * (get_now() - start_time), kMaximumReturnPause));
  }
  co_return !metadata_.get_journal().has_failed() &&
      metadata_.get_allocator().get_free_count() > layout_.slot_count / kReturnedSlotDivisor;
}

}  // namespace evac::store
