#include "disk/engine/block_reader.h"

#include <algorithm>
#include <ranges>

#include "base/batch_allocator.h"
#include "disk/engine/device_probe.h"
#include "disk/engine/slot.h"
#include "disk/engine/startup_io.h"
#include "protocol/range_messages.h"

namespace evac::store {
namespace {

/// Lets the disk end its stall and serve clients before a copy reads its next bad sector.
constexpr Duration kPauseAfterSlowFailure = 500ms;
/// Bounds the retries on a slow disk.
constexpr Duration kRetryTimeout = 2s;
constexpr uint32_t kMinimumAttempts = 3;
/// A bad sector that no peer has replaced by then is read again, at doubling intervals.
constexpr Duration kFirstRereadDelay = 30s;
/// Reading through a hole of this many slots takes less time than a seek.
constexpr uint32_t kRotationalHoleSlots = 16;
constexpr uint32_t kSolidStateHoleSlots = 1;

/// Decides when the failures of one read are persistent.
class RetryPolicy {
 public:
  /// `bytes` is empty after an I/O error. Returns true if another attempt can succeed.
  bool record_failure(const Buffer& bytes) {
    if (++failure_count_ == 1) deadline_ = get_now() + kRetryTimeout;
    if (!bytes.empty()) {
      const uint64_t hash = compute_hash(bytes.get_span());
      has_stored_damage_ = std::exchange(last_hash_, hash) == hash;
      if (has_stored_damage_) return false;
    }
    return failure_count_ < kMinimumAttempts ||
           (failure_count_ < kMaximumAttempts && get_now() < deadline_);
  }
  bool has_stored_damage() const { return has_stored_damage_; }

 private:
  uint32_t failure_count_ = 0;
  bool has_stored_damage_ = false;
  TimePoint deadline_;
  /// Of the last wrong bytes. The same wrong bytes twice are what the disk stores.
  std::optional<uint64_t> last_hash_;
};

Task<Result<void>> acquire_and_read(IoStream& stream, uint64_t offset, Buffer destination) {
  co_await stream.acquire();
  co_return co_await stream.read(offset, std::move(destination));
}

/// The snapshots of a volume share a queue of their own, so that a backup delays no read of the
/// volume itself more than those of other volumes.
VolumeId get_queue_id(const VersionKey& key) {
  const VolumeId volume = key.block.extent.volume;
  return key.limit == kHeadLimit ? volume : VolumeId{~std::to_underlying(volume)};
}

}  // namespace

std::optional<Block> BlockReader::parse_slot(VersionKey key, IndexEntry entry,
                                             const Buffer& slot) const {
  const auto header = slot.empty() ? std::nullopt : parse_slot_header(layout_.uuid, slot);
  if (!header || header->key != key.block) return std::nullopt;
  // Any other version is that of a reused slot, or of one whose last write the drive has lost.
  if (header->version != entry.version &&
      (get_entry(key) != entry || header->version != get_version(key).get_slot_version())) {
    return std::nullopt;
  }
  Block block = get_slot_block(*header, slot);
  if (!is_intact(block)) return std::nullopt;
  block.version = entry.version;
  if (block.hash == 0) block.hash = compute_hash(block.data.get_span());
  return block;
}

Task<Result<Block>> BlockReader::read_block(VersionKey key, IoPriority priority,
                                            std::function<void()> on_start) {
  if (key.block.index >= kMaximumExtentBlocks) {
    co_return make_error(ErrorCode::invalid_argument,
                         "block index={} is not below maximum_extent_blocks={}", key.block.index,
                         kMaximumExtentBlocks);
  }
  IoStream stream(scheduler_, priority, IoKind::read, get_queue_id(key));
  const auto report_start = [&] {
    if (on_start) std::exchange(on_start, {})();
  };
  const bool uses_cache = priority == IoPriority::client && key.limit == kHeadLimit;
  while (!metadata_.get_journal().has_failed()) {
    if (const Block* cached = uses_cache ? cache_.find_block(key.block) : nullptr) {
      Block block = *cached;
      report_start();
      co_return block;
    }
    const bool is_queued = needs_device_read(key);
    if (is_queued) co_await acquire_stream(stream, priority);
    const IndexEntry entry = get_entry(key);
    if (!is_queued || !needs_device_read(key)) {
      report_start();
      if (!entry.has_data()) {
        co_return Block{
            .index = key.block.index, .version = entry.version, .layer = get_version(key).layer};
      }
    } else if (PendingRead* other = find_pending_read(entry.slot, 1)) {
      stream.release();
      auto block = parse_slot(key, entry, co_await other->wait_for_slot(entry.slot));
      if (!block) continue;
      report_start();
      co_return std::move(*block);
    } else {
      report_start();
      if (auto block = co_await read_slot(stream, key, entry)) {
        if (uses_cache) cache_.insert_block(key.block, entry, *block);
        co_return std::move(*block);
      }
      if (get_entry(key) != entry || metadata_.get_journal().has_failed()) continue;
    }
    co_return make_error(ErrorCode::corrupt,
                         "the block is unreadable: extent={} index={} version={}", key.block.extent,
                         key.block.index, entry.version);
  }
  co_return make_error(ErrorCode::io_error, "the disk has failed: disk_uuid={}", layout_.uuid);
}

Task<std::optional<Block>> BlockReader::read_slot(IoStream& stream, VersionKey key,
                                                  IndexEntry entry) {
  PendingRead pending(pending_reads_, entry.slot, 1);
  RetryPolicy retries;
  bool is_device_reliable = false;
  // Fast failures of a suspect slot count as errors only if it turns out to have no bad sector.
  const bool was_suspect = is_suspect(entry.slot);
  uint64_t deferred_error_count = 0;
  const ScopeExit count_errors([&] { repeated_error_count_ -= deferred_error_count; });
  for (;; co_await stream.acquire()) {
    const Buffer slot = Buffer::allocate(kSlotSize);
    const TimePoint start_time = get_now();
    const Result<void> result = co_await stream.read(layout_.get_slot_offset(entry.slot), slot);
    if (auto block = result ? verify_slot(key, entry, slot) : std::nullopt) {
      if (is_suspect(entry.slot)) suspect_slots_[entry.slot] = false;
      pending.share_bytes(slot);
      co_return block;
    }
    const bool is_slow = !result && get_now() - start_time >= kSlowFailureTime;
    if (is_slow) pause_end_time_ = get_now() + kPauseAfterSlowFailure;
    if (!result) {
      const bool is_known = get_read_error_duration(key).has_value();
      const bool is_deferred = !is_known && !is_slow && is_suspect(entry.slot);
      if (is_known || is_deferred) ++repeated_error_count_;
      if (is_deferred) ++deferred_error_count;
      mark_suspect(entry.slot, 1);
    }
    if (get_entry(key) != entry || metadata_.get_journal().has_failed()) co_return std::nullopt;
    if (!is_slow && retries.record_failure(result ? slot : Buffer())) continue;
    // A synchronization gives up a block that is corrupt on every member, so a fault of the whole
    // device, which can end, must not mark it. After fast failures, one more attempt follows the
    // probe.
    if (!is_device_reliable) {
      const ReadFunction read = std::bind_front(acquire_and_read, std::ref(stream));
      const bool is_stable = retries.has_stored_damage();
      is_device_reliable =
          co_await probe_device(read, layout_, is_stable ? ReadFault::stable : ReadFault::unstable,
                                is_stable ? 1 : kProbeReadCount);
      if (!is_device_reliable && result) report_wrong_data_(true);
      if (!is_device_reliable || get_entry(key) != entry) co_return std::nullopt;
      if (!is_slow) continue;
    }
    if (deferred_error_count > 0) {
      deferred_error_count = was_suspect && !std::exchange(has_unassigned_error_, false) ? 1 : 0;
    }
    mark_corrupt(key, retries.has_stored_damage(), is_slow);
    co_return std::nullopt;
  }
}

Task<void> BlockReader::acquire_stream(IoStream& stream, IoPriority priority) const {
  co_await stream.acquire();
  while (priority != IoPriority::client && get_now() < pause_end_time_) {
    stream.release();
    co_await sleep_until(pause_end_time_);
    co_await stream.acquire();
  }
}

bool BlockReader::needs_device_read(VersionKey key) const {
  if (!get_entry(key).has_slot()) return false;
  const std::optional<Duration> duration = get_read_error_duration(key);
  if (!duration) return true;
  const ReadErrors& errors = read_errors_.at(get_record_key(key));
  return !errors.is_slow || get_now() >= errors.last_time + std::max(*duration, kFirstRereadDelay);
}

void BlockReader::mark_suspect(uint32_t first_slot, uint32_t slot_count) {
  suspect_slots_.resize(layout_.slot_count);
  std::fill_n(suspect_slots_.begin() + first_slot, slot_count, true);
}

PendingRead* BlockReader::find_pending_read(uint32_t first_slot, uint32_t slot_count) {
  for (PendingRead& read : pending_reads_) {
    if (read.overlaps_slots(first_slot, slot_count)) return &read;
  }
  return nullptr;
}

void BlockReader::mark_corrupt(VersionKey key, bool has_stored_damage, bool is_slow) {
  if (has_stored_damage) {
    read_errors_.erase(get_record_key(key));
  } else if (get_read_error_duration(key)) {
    read_errors_.at(get_record_key(key)).last_time = get_now();
    read_errors_.at(get_record_key(key)).is_slow = is_slow;
  } else if (!get_version(key).is_corrupt) {
    if (read_errors_.size() >= 2 * retained_read_error_count_) erase_expired_read_errors();
    read_errors_[get_record_key(key)] = {get_entry(key), get_now(), get_now(), is_slow};
  }
  metadata_.set_corrupt(key, true);
}

void BlockReader::erase_expired_read_errors() {
  std::erase_if(read_errors_, [&](const auto& element) {
    return get_record_key(element.first) != element.first ||
           !get_read_error_duration(element.first);
  });
  retained_read_error_count_ = read_errors_.size();
}

std::optional<Duration> BlockReader::get_read_error_duration(VersionKey key) const {
  const auto found = read_errors_.find(get_record_key(key));
  if (found == read_errors_.end() || found->second.entry != get_entry(key) ||
      !get_version(key).is_corrupt) {
    return std::nullopt;
  }
  return found->second.last_time - found->second.first_time;
}

std::optional<Block> BlockReader::verify_slot(VersionKey key, IndexEntry entry,
                                              const Buffer& slot) {
  std::optional<Block> block = parse_slot(key, entry, slot);
  if (block) report_wrong_data_(false);
  if (get_entry(key) != entry) return block;
  if (!get_version(key).is_corrupt) {
    if (!block) scheduler_.count_checksum_error();
  } else if (block) {
    metadata_.set_corrupt(key, false);
  }
  return block;
}

Task<std::vector<std::optional<Block>>> BlockReader::read_versions(
    ExtentId extent, std::vector<VersionAddress> addresses, IoPriority priority,
    std::function<void()> on_start, IoKind kind) {
  const auto get_key = [&](size_t position) {
    return VersionKey{{extent, addresses[position].index}, addresses[position].limit};
  };
  std::vector<std::optional<Block>> results(addresses.size());
  std::vector<Target> targets;
  for (size_t position = 0; position < addresses.size(); ++position) {
    if (const IndexEntry entry = get_entry(get_key(position)); entry.has_slot()) {
      targets.push_back({get_key(position), entry, &results[position]});
    }
  }
  std::ranges::sort(targets, {}, [](const Target& target) { return target.entry.slot; });
  if (!targets.empty()) co_await read_targets(targets, priority, kind, std::move(on_start));

  for (size_t position = 0; position < addresses.size(); ++position) {
    if (results[position]) continue;
    if (Result<Block> block = co_await read_block(get_key(position), priority)) {
      results[position] = *std::move(block);
    }
  }
  co_return results;
}

bool BlockReader::is_cached(VersionKey key, uint64_t cache_position) const {
  const DriveCache& cache = scheduler_.get_drive_cache();
  if (cache.is_evicted(cache_position)) return false;
  const IndexEntry entry = get_entry(key);
  return entry.has_slot() &&
         cache.has_write(layout_.get_slot_offset(entry.slot), kSlotSize, cache_position);
}

Task<void> BlockReader::evict_drive_cache(uint64_t cache_position, IoPriority priority) {
  const DriveCache& cache = scheduler_.get_drive_cache();
  IoStream stream(scheduler_, priority, IoKind::read_back);
  // A disk whose slots are all suspect ends the loop by this count.
  for (uint32_t skipped_count = 0; !cache.is_evicted(cache_position) &&
                                   skipped_count < layout_.slot_count &&
                                   !metadata_.get_journal().has_failed();) {
    co_await acquire_stream(stream, priority);
    if (cache.is_evicted(cache_position)) break;
    const uint32_t first_slot = eviction_slot_;
    const uint32_t slot_count = std::min(stream.get_chunk_slots(), layout_.slot_count - first_slot);
    eviction_slot_ = (first_slot + slot_count) % layout_.slot_count;
    const uint64_t offset = layout_.get_slot_offset(first_slot);
    // A cache hit would evict nothing.
    if (cache.has_write(offset, slot_count * kSlotSize, cache.get_position()) ||
        std::ranges::any_of(std::views::iota(first_slot, first_slot + slot_count),
                            std::bind_front(&BlockReader::is_suspect, this))) {
      skipped_count += slot_count;
      co_await yield_round();
    } else if (!co_await stream.read(offset, Buffer::allocate(slot_count * kSlotSize))) {
      // The read of the block in that slot, if there is one, counts the error.
      mark_suspect(first_slot, slot_count);
      ++repeated_error_count_;
    }
  }
}

BlockReader::Chunk BlockReader::plan_chunk(std::span<const Target> targets,
                                           uint32_t chunk_slots) const {
  const bool is_rotational = scheduler_.is_rotational();
  const uint32_t hole_slots = is_rotational ? kRotationalHoleSlots : kSolidStateHoleSlots;
  Chunk chunk{.first_slot = targets[0].entry.slot};
  // Wraps around to a large number if the head is beyond the target.
  const uint64_t distance =
      layout_.get_slot_offset(chunk.first_slot) - scheduler_.get_head_offset();
  if (is_rotational && distance % kSlotSize == 0 &&
      distance / kSlotSize <= std::min(hole_slots, chunk.first_slot)) {
    for (uint64_t count = distance / kSlotSize; count > 0 && !is_suspect(chunk.first_slot - 1);
         --count) {
      --chunk.first_slot;
    }
  }
  for (uint32_t index = 0; index < chunk_slots; ++index) {
    if (is_suspect(chunk.first_slot + index)) chunk_slots = index;
  }
  for (const Target& target : targets) {
    const uint32_t slot_index = target.entry.slot - chunk.first_slot;
    if (slot_index >= chunk_slots || slot_index > chunk.slot_count + hole_slots) break;
    chunk.slot_count = slot_index + 1;
    ++chunk.target_count;
  }
  if (chunk.target_count == 0) chunk.slot_count = chunk_slots;
  return chunk;
}

Task<void> BlockReader::read_targets(std::span<const Target> targets, IoPriority priority,
                                     IoKind kind, std::function<void()> on_start) {
  IoStream stream(scheduler_, priority, kind, get_queue_id(targets[0].key));
  // No other request of a client is that long.
  if (targets.size() > kMaximumRangeBlocks) stream.mark_as_prefetch();
  // A client's blocks can wait in a connection, where each would pin a whole slab.
  BatchAllocator allocator(priority == IoPriority::client ? 0 : targets.size() * kSlotSize);
  for (bool has_waited = false; !metadata_.get_journal().has_failed();) {
    if (!targets.empty()) co_await acquire_stream(stream, priority);
    if (on_start) std::exchange(on_start, {})();
    while (!targets.empty() && is_suspect(targets[0].entry.slot)) targets = targets.subspan(1);
    if (targets.empty()) co_return;
    const Chunk chunk = plan_chunk(targets, stream.get_chunk_slots());
    PendingRead* const other =
        has_waited ? nullptr : find_pending_read(chunk.first_slot, chunk.slot_count);
    has_waited = other != nullptr;
    if (has_waited) {
      stream.release();
      co_await other->wait_for_slot(chunk.first_slot);
      continue;
    }
    PendingRead pending(pending_reads_, chunk.first_slot, chunk.slot_count);
    const Buffer bytes = allocator.allocate_buffer(chunk.slot_count * kSlotSize);
    const TimePoint start_time = get_now();
    if (co_await stream.read(layout_.get_slot_offset(chunk.first_slot), bytes)) {
      pending.share_bytes(bytes);
      for (const Target& target : targets.first(chunk.target_count)) {
        const Buffer slot =
            bytes.slice((target.entry.slot - chunk.first_slot) * kSlotSize, kSlotSize);
        *target.result = verify_slot(target.key, target.entry, slot);
        if (kind == IoKind::read_back && *target.result) (*target.result)->data = {};
      }
    } else {
      mark_suspect(chunk.first_slot, chunk.slot_count);
      if (get_now() - start_time >= kSlowFailureTime) {
        ++repeated_error_count_;
        pause_end_time_ = get_now() + kPauseAfterSlowFailure;
      } else {
        has_unassigned_error_ = true;
      }
    }
    targets = targets.subspan(chunk.target_count);
  }
}

}  // namespace evac::store
