#include "tools/loadgen/verifier.h"

#include <algorithm>
#include <cstring>
#include <numeric>

namespace evac::bench {
namespace {

/// The high half of a sector's `run_id` is this plus the alignment of its write in sectors.
/// Releases before 0.3 filled both halves with random bits.
constexpr uint64_t kAlignmentTag = 0x45564200;

/// Returns a size, at most a block, of which the write of `header` covered only whole multiples.
uint64_t get_write_alignment(const SectorHeader& header) {
  if (header.sequence == 0) return kBlockSize;
  const uint64_t sector_count = (header.run_id >> 32U) - kAlignmentTag;
  const bool is_tagged = sector_count > 0 && sector_count <= kBlockSize / kSectorSize;
  return is_tagged ? sector_count * kSectorSize : kSectorSize;
}

/// True if the writes of adjacent sectors differ, although each of them covered both.
bool is_torn(const SectorHeader& previous, const SectorHeader& header, uint64_t offset) {
  return (previous.run_id != header.run_id || previous.sequence != header.sequence) &&
         offset % std::min(get_write_alignment(previous), get_write_alignment(header)) != 0;
}

}  // namespace

Verifier::PendingRead::PendingRead(Verifier& verifier) : start_tick(++verifier.tick_) {
  verifier.pending_reads_.push_back(*this);
}

Verifier::Verifier(std::string_view volume_name, VerificationOptions options,
                   SequenceFloors saved_floors, uint64_t run_id, uint64_t first_sequence)
    : volume_tag_(compute_volume_tag(volume_name)),
      options_(options),
      saved_floors_(std::move(saved_floors)),
      run_id_(static_cast<uint32_t>(run_id)),
      tick_(first_sequence) {
  for (const auto& [range, floor] : saved_floors_) tick_ = std::max(tick_, floor);
}

uint64_t Verifier::begin_write(uint64_t offset, std::span<std::byte> data) {
  const uint64_t sequence = ++tick_;
  UnitHistory& history = histories_[offset];
  history.size = data.size();
  history.writes.push_back({.sequence = sequence});
  const uint64_t sector_count = std::gcd(offset | data.size(), kBlockSize) / kSectorSize;
  const uint64_t tagged_run_id = (kAlignmentTag + sector_count) << 32U | run_id_;
  encode_sectors({volume_tag_, offset, tagged_run_id, sequence}, data);
  return sequence;
}

uint64_t Verifier::begin_trim(uint64_t offset, size_t length) {
  UnitHistory& history = histories_[offset];
  history.size = length;
  history.writes.push_back({.sequence = ++tick_, .is_trim = true});
  return tick_;
}

void Verifier::acknowledge_write(uint64_t offset, uint64_t sequence) {
  UnitHistory& history = histories_.at(offset);
  history.first_acknowledgement_tick = std::min(history.first_acknowledgement_tick, ++tick_);
  auto kept_end = history.writes.begin();
  for (Write& write : history.writes) {
    if (write.sequence == sequence) write.acknowledgement_tick = tick_;
    if (write.acknowledgement_tick < sequence) {
      superseded_writes_.push_back({.sequence = write.sequence, .tick = tick_});
      if (write.is_trim) history.trim_superseding_tick = tick_;
    } else {
      *kept_end++ = write;
    }
  }
  history.writes.erase(kept_end, history.writes.end());
  erase_superseded_writes();
}

void Verifier::erase_superseded_writes() {
  const uint64_t oldest_tick = pending_reads_.empty() ? kNever : pending_reads_.front().start_tick;
  while (!superseded_writes_.empty() && superseded_writes_.front().tick < oldest_tick) {
    superseded_writes_.pop_front();
  }
}

Result<size_t> Verifier::check_read(const PendingRead& read, uint64_t offset, size_t length,
                                    std::span<const Buffer> chunks) const {
  static const UnitHistory empty_history;
  const auto found = histories_.find(offset);
  const UnitHistory& history = found == histories_.end() ? empty_history : found->second;
  size_t unwritten_size = 0;
  uint64_t position = offset;
  uint64_t previous_own_sequence = 0;
  SectorHeader previous_header;
  for (const Buffer& chunk : chunks) {
    for (std::span<const std::byte> rest = chunk.get_span(); rest.size() >= kSectorSize;
         rest = rest.subspan(kSectorSize), position += kSectorSize) {
      const SectorHeader header = EVAC_TRY(check_contents(position, rest.first<kSectorSize>()));
      const uint64_t own_sequence =
          static_cast<uint32_t>(header.run_id) == run_id_ ? header.sequence : 0;
      if (own_sequence == 0) {
        EVAC_TRY(check_earlier_write(position, header, history, read.start_tick));
      } else if (own_sequence != previous_own_sequence) {
        EVAC_TRY(check_own_write(header, history, read.start_tick));
      }
      const bool continues_block = position != offset && position % kBlockSize != 0;
      if (continues_block &&
          (is_torn(previous_header, header, position) ||
           (own_sequence != previous_own_sequence && !options_.has_concurrent_writers))) {
        return make_error(ErrorCode::corrupt,
                          "torn block: offset={} holds another write than the sector before it",
                          position);
      }
      previous_own_sequence = own_sequence;
      previous_header = header;
      if (header.sequence == 0) unwritten_size += kSectorSize;
    }
  }
  if (position - offset == length) return unwritten_size;
  return make_error(ErrorCode::corrupt, "read of offset={} length={} returned length={}", offset,
                    length, position - offset);
}

Result<SectorHeader> Verifier::check_contents(
    uint64_t offset, std::span<const std::byte, kSectorSize> sector) const {
  if (std::memcmp(sector.data(), get_zero_block().data(), kSectorSize) == 0) return SectorHeader{};
  const std::optional<SectorHeader> header = decode_sector(sector);
  if (!header) {
    return make_error(ErrorCode::corrupt,
                      "damaged data: offset={} holds neither zeros nor benchmark data", offset);
  }
  if (header->volume_tag != volume_tag_ || header->offset != offset) {
    return make_error(ErrorCode::corrupt,
                      "misplaced data: offset={} holds the data of offset={} of {} volume", offset,
                      header->offset, header->volume_tag == volume_tag_ ? "this" : "another");
  }
  return *header;
}

Result<void> Verifier::check_own_write(const SectorHeader& header, const UnitHistory& history,
                                       uint64_t read_tick) const {
  if (std::ranges::binary_search(history.writes, header.sequence, {}, &Write::sequence)) return {};
  const auto superseded_during_read =
      std::ranges::upper_bound(superseded_writes_, read_tick, {}, &SupersededWrite::tick);
  if (std::ranges::find(superseded_during_read, superseded_writes_.end(), header.sequence,
                        &SupersededWrite::sequence) != superseded_writes_.end()) {
    return {};
  }
  return make_error(ErrorCode::corrupt,
                    "stale data: offset={} holds sequence={}, which was overwritten before the "
                    "read began",
                    header.offset, header.sequence);
}

Result<void> Verifier::check_earlier_write(uint64_t offset, const SectorHeader& header,
                                           const UnitHistory& history, uint64_t read_tick) const {
  const bool is_zero = header.sequence == 0;
  if (is_zero ? history.has_visible_trim(read_tick) : options_.has_concurrent_writers) return {};
  const bool is_overwritten = history.first_acknowledgement_tick < read_tick;
  const uint64_t floor = saved_floors_(offset);
  if (is_zero && (is_overwritten || floor > 0 || options_.is_fully_written)) {
    return make_error(ErrorCode::corrupt, "lost data: offset={} was written but holds zeros",
                      offset);
  }
  if (is_overwritten || header.sequence < floor) {
    return make_error(ErrorCode::corrupt,
                      "stale data: offset={} holds sequence={} of an earlier invocation, which was "
                      "overwritten before the read began",
                      offset, header.sequence);
  }
  return {};
}

SequenceFloors Verifier::get_floors() const {
  SequenceFloors floors = saved_floors_;
  for (const auto& [offset, history] : histories_) {
    if (history.first_acknowledgement_tick == kNever) continue;
    floors.add({{offset, offset + history.size}, history.writes.front().sequence});
  }
  return floors;
}

}  // namespace evac::bench
