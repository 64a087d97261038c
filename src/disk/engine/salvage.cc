#include "disk/engine/salvage.h"

#include "base/log.h"
#include "disk/engine/block_store.h"
#include "disk/engine/device_probe.h"
#include "disk/engine/journal_page.h"
#include "disk/engine/slot.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

constexpr uint64_t kChunkSize = 2 * kMiB;
constexpr uint32_t kChunkSlots = kChunkSize / kSlotSize;
/// A device with a larger unreadable share is failing as a whole, which can end.
constexpr uint64_t kUnreadableDivisor = 8;
/// The damage that is always tolerated, in slots.
constexpr uint64_t kMinimumUnreadableLimit = 16;
/// More than the pages of a journal, so that it also passes the unreadable ones.
constexpr uint64_t kSequenceGap = uint64_t{1} << 32U;

class Salvage {
 public:
  Salvage(StartupDevice& device, const Layout& layout, const JournalDecoder& decoder)
      : device_(device), layout_(layout), decoder_(decoder) {}

  Task<Result<RecoveredState>> run() {
    device_.start_pass();
    std::vector<uint32_t> incomplete_chunks;
    for (uint32_t first = 0; first < layout_.slot_count; first += kChunkSlots) {
      if (!EVAC_CO_TRY(co_await scan_slots(first))) incomplete_chunks.push_back(first);
    }
    EVAC_CO_TRY(co_await scan_journal());
    // A fault of the whole device can have hidden blocks and pages from the first pass.
    const ReadFault fault =
        std::exchange(unreadable_count_, 0) > 0 ? ReadFault::unstable : ReadFault::stable;
    device_.start_pass();
    EVAC_CO_TRY(co_await check_device_reads(device_, layout_, fault));
    for (const uint32_t first : incomplete_chunks) EVAC_CO_TRY(co_await scan_slots(first));
    EVAC_CO_TRY(co_await scan_journal());
    // A wrong key makes a disk look like this, and a new journal would destroy it.
    if (state_.tail.sequence == 0 && state_.index.get_data_block_count() == 0) {
      co_return make_error(ErrorCode::corrupt, "disk_uuid={} has neither a journal nor a block",
                           layout_.uuid);
    }
    state_.tail.sequence += kSequenceGap;
    state_.tail.checkpoint_cursor = CheckpointCursor{};
    state_.tail.older_half = JournalHalf{1};
    state_.is_salvaged = true;
    state_.records.emplace(kSalvagedKey, "");
    EVAC_CHECK((co_await restore_allocator(layout_, state_)).empty());
    log_message(LogLevel::warning,
                "salvaged a disk: disk_uuid={} block_count={} unreadable_slot_count={}",
                layout_.uuid, state_.index.get_data_block_count(), unreadable_count_);
    co_return std::move(state_);
  }

 private:
  /// Returns no bytes if a sector is unreadable.
  Task<Result<Buffer>> read_chunk(uint64_t offset, uint64_t size) {
    const Buffer bytes = Buffer::allocate(size);
    const Result<void> result = co_await device_.read(offset, bytes);
    if (result) co_return bytes;
    co_return accept_media_error(device_, std::unexpected(result.error()));
  }

  /// The new journal must outrank every page that is left of the old one.
  Task<Result<void>> scan_journal() {
    const uint64_t end = layout_.get_slot_offset(0);
    for (uint64_t offset = layout_.get_journal_offset(0, 0); offset < end; offset += kChunkSize) {
      const uint64_t size = std::min(kChunkSize, end - offset);
      const Buffer chunk = EVAC_CO_TRY(co_await read_chunk(offset, size));
      for (uint64_t position = 0; position < size; position += kPageSize) {
        Buffer bytes = chunk.empty() ? Buffer() : chunk.slice(position, kPageSize);
        if (chunk.empty()) bytes = EVAC_CO_TRY(co_await read_chunk(offset + position, kPageSize));
        if (const auto page = bytes.empty() ? std::nullopt : decoder_.parse_page(bytes)) {
          state_.tail.sequence = std::max(state_.tail.sequence, page->header.sequence);
          state_.tail.map_revision = std::max(state_.tail.map_revision, page->header.map_revision);
        }
      }
    }
    co_return {};
  }

  /// Scans the chunk that starts at slot `first`. Returns true if each slot has an intact block.
  Task<Result<bool>> scan_slots(uint32_t first) {
    const uint32_t count = std::min(kChunkSlots, layout_.slot_count - first);
    const Buffer chunk =
        EVAC_CO_TRY(co_await read_chunk(layout_.get_slot_offset(first), count * kSlotSize));
    bool is_complete = true;
    for (uint32_t position = 0; position < count; ++position) {
      if (layout_.get_ring().has_slot(first + position)) continue;
      Buffer bytes = chunk.empty() ? Buffer() : chunk.slice(position * kSlotSize, kSlotSize);
      if (bytes.empty() || !is_conclusive(bytes)) {
        bytes = EVAC_CO_TRY(co_await read_slot_again(first + position));
      }
      is_complete &= !bytes.empty() && add_slot(first + position, bytes);
    }
    co_return is_complete;
  }

  /// True for an intact block, and for a slot that was never written.
  bool is_conclusive(const Buffer& bytes) const {
    if (get_page_prefix(bytes).type != PageType::slot_header) return true;
    const std::optional<SlotHeader> header = parse_slot_header(layout_.uuid, bytes);
    return header && (bytes.size() == kPageSize || has_valid_data(*header, bytes));
  }

  /// Returns the slot, only its header, or no bytes.
  Task<Result<Buffer>> read_slot_again(uint32_t slot) {
    for (const size_t size : {kSlotSize, kPageSize}) {
      const Buffer bytes = EVAC_CO_TRY(accept_media_error(
          device_, co_await read_until_stable(device_, layout_.get_slot_offset(slot), size,
                                              std::bind_front(&Salvage::is_conclusive, this))));
      if (!bytes.empty()) co_return bytes;
    }
    if (++unreadable_count_ <= kMinimumUnreadableLimit + slot / kUnreadableDivisor) {
      co_return Buffer();
    }
    EVAC_CO_TRY(co_await check_device_reads(device_, layout_, ReadFault::unstable));
    co_return make_error(ErrorCode::io_error,
                         "cannot salvage disk_uuid={}: {} of the first {} slots are unreadable",
                         layout_.uuid, unreadable_count_, slot + 1);
  }

  /// A damaged block still outranks its older versions, so that reading it fails. Returns true for
  /// an intact block.
  bool add_slot(uint32_t slot, const Buffer& bytes) {
    const std::optional<SlotHeader> header = parse_slot_header(layout_.uuid, bytes);
    if (!header || header->key.index >= kMaximumExtentBlocks || header->version == Version{}) {
      return false;
    }
    const bool is_intact = bytes.size() == kSlotSize && has_valid_data(*header, bytes);
    if (!accept_join(header->key.extent, header->join)) return is_intact;
    const VersionKey key{header->key, header->layer};
    const Version known = state_.index.get_version(key).entry.version;
    if (header->version > known || (header->version == known && is_intact)) {
      const VersionChain previous = state_.index.get_chain(key.block);
      VersionChain chain = previous;
      insert_version(chain, {header->layer, {header->version, slot}});
      state_.index.apply_layer_changes(key.block.extent,
                                       make_layer_changes(key.block.index, previous, chain));
      // Otherwise the retry of a write that a crash tore would be acknowledged without being
      // stored.
      state_.index.set_version_corrupt(key, !is_intact);
    }
    return is_intact;
  }

  /// Keeps only the blocks of each extent's latest join. Returns false if `join` is an earlier one.
  bool accept_join(ExtentId extent, ReplicaJoin join) {
    const ReplicaJoin latest = state_.index.get_join(extent);
    if (layout_.precedes_join(join, latest)) return false;
    if (layout_.precedes_join(latest, join)) state_.index.erase_extent(extent);
    if (join.epoch > latest.epoch) state_.index.set_join(extent, join);
    return true;
  }

  StartupDevice& device_;
  const Layout& layout_;
  const JournalDecoder& decoder_;
  RecoveredState state_;
  uint64_t unreadable_count_ = 0;
};

}  // namespace

Task<Result<RecoveredState>> recover_or_salvage(
    Device& device, const Layout& layout, const JournalDecoder& decoder,
    std::function<Task<Result<RecoveredState>>(Device&)> recover) {
  StartupDevice startup_device(device);
  const auto run_recovery = [&] {
    startup_device.start_pass();
    return recover(startup_device);
  };
  Result<RecoveredState> state = co_await run_recovery();
  // A fault of the device can have ended just before the probe that confirmed the damage.
  if (is_damaged(state)) state = co_await run_recovery();
  if (!is_damaged(state)) co_return state;
  log_message(LogLevel::error, "reading the whole disk to salvage its blocks: cause={}",
              state.error().message);
  Salvage salvage(startup_device, layout, decoder);
  RecoveredState salvaged = EVAC_CO_TRY(co_await salvage.run());
  // The journal is overwritten only if it is still damaged.
  state = co_await run_recovery();
  if (is_damaged(state)) co_return salvaged;
  co_return state;
}

}  // namespace evac::store
