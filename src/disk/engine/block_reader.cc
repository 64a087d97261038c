#include "disk/engine/block_reader.h"

#include <algorithm>

#include "disk/engine/slot.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

/// A real disk takes seconds to report an unreadable sector, so retries are also bounded in time.
constexpr Duration kRetryTimeout = 2s;
constexpr uint32_t kMinimumAttempts = 3;
/// At any error rate, fewer than 2 reads in a billion fail kMaximumAttempts times and then see this
/// many probes succeed.
constexpr uint32_t kProbeCount = 8;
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
      const uint32_t checksum = compute_crc32c(bytes.get_span());
      has_stored_damage_ = std::exchange(last_checksum_, checksum) == checksum;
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
  std::optional<uint32_t> last_checksum_;
};

/// Returns true if one copy of the superblock reads as the same bytes kProbeCount times in a row.
Task<bool> probe_device(IoStream& stream) {
  for (const uint64_t offset : {size_t{0}, kPageSize}) {
    std::optional<uint32_t> last_checksum;
    for (uint32_t count = 1;; ++count) {
      const Buffer page = Buffer::allocate(kPageSize);
      co_await stream.acquire();
      if (!co_await stream.read(offset, page)) break;
      const uint32_t checksum = compute_crc32c(page.get_span());
      if (std::exchange(last_checksum, checksum).value_or(checksum) != checksum) break;
      if (count == kProbeCount) co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<Result<Block>> BlockReader::read_block(BlockKey key, IoPriority priority,
                                            std::function<void()> on_start) {
  if (key.index >= layout_.extent_blocks) {
    co_return make_error(ErrorCode::invalid_argument,
                         "block index={} is not below extent_blocks={}", key.index,
                         layout_.extent_blocks);
  }
  IoStream stream(scheduler_, priority);
  RetryPolicy retries;
  bool is_device_reliable = false;
  while (!metadata_.get_journal().has_failed()) {
    if (get_entry(key).has_slot()) co_await stream.acquire();
    if (on_start) std::exchange(on_start, {})();
    const IndexEntry entry = get_entry(key);
    if (!entry.has_data()) co_return Block{key.index, entry.version};
    if (entry.has_slot()) {
      const Buffer slot = Buffer::allocate(kSlotSize);
      const Result<void> result = co_await stream.read(layout_.get_slot_offset(entry.slot), slot);
      if (auto block = result ? verify_slot(key, entry, slot) : std::nullopt) {
        co_return std::move(*block);
      }
      if (get_entry(key) != entry || metadata_.get_journal().has_failed()) continue;
      if (retries.record_failure(result ? slot : Buffer())) continue;
      // A synchronization gives up a block that is corrupt on every member, so a fault of the whole
      // device, which can end, must not mark it. One more attempt follows a successful probe.
      if (retries.has_stored_damage() || is_device_reliable) {
        mark_corrupt(key, retries.has_stored_damage());
      } else if (co_await probe_device(stream)) {
        is_device_reliable = true;
        continue;
      }
    }
    co_return make_error(ErrorCode::corrupt,
                         "the block is unreadable: extent={} index={} version={}", key.extent,
                         key.index, entry.version);
  }
  co_return make_error(ErrorCode::io_error, "the disk has failed: disk_uuid={}", layout_.uuid);
}

void BlockReader::mark_corrupt(BlockKey key, bool has_stored_damage) {
  if (has_stored_damage) {
    read_errors_.erase(key);
  } else if (get_read_error_duration(key)) {
    read_errors_.at(key).last_time = get_now();
  } else if (!metadata_.get_index().is_corrupt(key)) {
    if (read_errors_.size() >= 2 * retained_read_error_count_) erase_expired_read_errors();
    read_errors_[key] = {get_entry(key), get_now(), get_now()};
  }
  metadata_.set_corrupt(key, true);
}

void BlockReader::erase_expired_read_errors() {
  std::erase_if(read_errors_,
                [&](const auto& element) { return !get_read_error_duration(element.first); });
  retained_read_error_count_ = read_errors_.size();
}

std::optional<Duration> BlockReader::get_read_error_duration(BlockKey key) const {
  const auto found = read_errors_.find(key);
  if (found == read_errors_.end() || found->second.entry != get_entry(key) ||
      !metadata_.get_index().is_corrupt(key)) {
    return std::nullopt;
  }
  return found->second.last_time - found->second.first_time;
}

std::optional<Block> BlockReader::verify_slot(BlockKey key, IndexEntry entry, const Buffer& slot) {
  const std::optional<SlotHeader> header = parse_slot_header(layout_.uuid, slot);
  if (header && header->key == key && header->version == entry.version &&
      has_valid_data(*header, slot)) {
    if (metadata_.get_index().is_corrupt(key) && get_entry(key) == entry) {
      metadata_.set_corrupt(key, false);
    }
    return Block{key.index, entry.version, header->data_checksum, get_slot_data(slot)};
  }
  if (get_entry(key) == entry) scheduler_.count_checksum_error();
  return std::nullopt;
}

Task<std::vector<Block>> BlockReader::read_blocks(ExtentId extent, std::vector<uint32_t> indices,
                                                  IoPriority priority) {
  std::vector<std::optional<Block>> results(indices.size());
  std::vector<Target> targets;
  for (size_t position = 0; position < indices.size(); ++position) {
    const BlockKey key{extent, indices[position]};
    if (const IndexEntry entry = get_entry(key); entry.has_slot()) {
      targets.push_back({key, entry, &results[position]});
    }
  }
  std::ranges::sort(targets, {}, [](const Target& target) { return target.entry.slot; });
  co_await read_targets(targets, priority);

  std::vector<Block> blocks;
  blocks.reserve(indices.size());
  for (size_t position = 0; position < indices.size(); ++position) {
    if (results[position]) {
      blocks.push_back(std::move(*results[position]));
    } else if (Result<Block> block = co_await read_block({extent, indices[position]}, priority)) {
      blocks.push_back(std::move(*block));
    }
  }
  co_return blocks;
}

BlockReader::Piece BlockReader::plan_piece(std::span<const Target> targets,
                                           IoPriority priority) const {
  const bool is_rotational = scheduler_.is_rotational();
  const uint32_t hole_slots = is_rotational ? kRotationalHoleSlots : kSolidStateHoleSlots;
  const uint32_t piece_slots = scheduler_.get_piece_slots(priority);
  Piece piece{.first_slot = targets[0].entry.slot};
  // Wraps around to a large number if the head is beyond the target.
  const uint64_t distance =
      layout_.get_slot_offset(piece.first_slot) - scheduler_.get_head_offset();
  if (is_rotational && distance % kSlotSize == 0 &&
      distance / kSlotSize <= std::min(hole_slots, piece.first_slot)) {
    piece.first_slot -= static_cast<uint32_t>(distance / kSlotSize);
  }
  for (const Target& target : targets) {
    const uint32_t slot_index = target.entry.slot - piece.first_slot;
    if (slot_index >= piece_slots || slot_index > piece.slot_count + hole_slots) break;
    piece.slot_count = slot_index + 1;
    ++piece.target_count;
  }
  if (piece.target_count == 0) piece.slot_count = piece_slots;
  return piece;
}

Task<void> BlockReader::read_targets(std::span<const Target> targets, IoPriority priority) {
  IoStream stream(scheduler_, priority);
  while (!targets.empty() && !metadata_.get_journal().has_failed()) {
    co_await stream.acquire();
    const Piece piece = plan_piece(targets, priority);
    const Buffer bytes = Buffer::allocate(piece.slot_count * kSlotSize);
    if (co_await stream.read(layout_.get_slot_offset(piece.first_slot), bytes)) {
      for (const Target& target : targets.first(piece.target_count)) {
        const Buffer slot =
            bytes.slice((target.entry.slot - piece.first_slot) * kSlotSize, kSlotSize);
        *target.result = verify_slot(target.key, target.entry, slot);
      }
    }
    targets = targets.subspan(piece.target_count);
  }
}

}  // namespace evac::store
