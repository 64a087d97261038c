#include "client/volume_settler.h"

#include <ranges>

#include "protocol/ownership_messages.h"

namespace evac {
namespace {

constexpr size_t kSweptExtentsInParallel = 8;
constexpr size_t kBlocksInParallel = 16;
/// After this time, as in a cluster that cannot take writes, a read stays provisional.
constexpr Duration kRewriteTimeout = 2s;
/// Exceeds the time after which a disk's admitted writes expire.
constexpr Duration kAdmittedWriteTimeout = 3s;
constexpr Duration kFirstSweepDelay = 100ms;
constexpr Backoff::Growth kSweepDelayGrowth{10s};

/// Settling changes the version of a block, but not this.
uint64_t hash_contents(const Block& block) {
  return compute_hash((block.data.empty() ? get_zero_block() : block.data).get_span());
}

}  // namespace

void VolumeSettler::start_sweep(uint64_t size_bytes) {
  const uint64_t extent_count = blocks_->get_layout().count_extents(size_bytes);
  if (role_ == Role::reader || is_volume_settled_ || extent_count <= settled_extents_.size())
    return;
  settled_extents_.resize(extent_count);
  sweep_.cancel_all();
  sweep_.spawn(sweep_extents());
}

VolumeSettler::ProvisionalReads VolumeSettler::resign() {
  role_ = Role::reader;
  sweep_.cancel_all();
  return std::exchange(provisional_reads_, {});
}

bool VolumeSettler::is_provisional(uint64_t block_number) const {
  return provisional_reads_.blocks.contains(block_number);
}

ReadView VolumeSettler::make_view(uint64_t first_block_number, uint64_t last_block_number) const {
  const Generation settled_generation =
      is_extent_settled(first_block_number) ? generation_ : Generation::none;
  if (role_ != Role::owner) return ReadView::make_for_reader(generation_, settled_generation);
  Version lowest{std::to_underlying(generation_), last_sent_version_.minor + 1};
  for (auto write = unacknowledged_versions_.lower_bound(first_block_number);
       write != unacknowledged_versions_.end() && write->first <= last_block_number; ++write) {
    lowest = std::min(lowest, write->second);
  }
  return ReadView::make_for_session(generation_, settled_generation, generation_, lowest);
}

ReadView VolumeSettler::make_view(uint64_t first_block_number, BlockRange range) const {
  return make_view(first_block_number, first_block_number + range.count_blocks() - 1);
}

void VolumeSettler::record_sent_write(uint64_t first_block_number, uint32_t block_count,
                                      Version version) {
  last_sent_version_ = version;
  for (uint32_t position = 0; position < block_count; ++position) {
    unacknowledged_versions_.try_emplace(first_block_number + position, version);
  }
}

void VolumeSettler::record_acknowledgement(uint64_t first_block_number, uint32_t block_count) {
  unacknowledged_versions_.erase(
      unacknowledged_versions_.lower_bound(first_block_number),
      unacknowledged_versions_.lower_bound(first_block_number + block_count));
}

bool VolumeSettler::is_extent_settled(uint64_t block_number) const {
  if (is_volume_settled_) return true;
  const uint32_t extent_index = blocks_->get_layout().locate_block(block_number).extent_index;
  return extent_index < settled_extents_.size() && settled_extents_[extent_index];
}

bool VolumeSettler::is_settling(uint64_t block_number) const {
  return is_provisional(block_number) || block_locks_.is_locked(block_number);
}

bool VolumeSettler::is_settled(uint64_t block_number) const {
  return !has_other_writer_ && is_extent_settled(block_number) && !is_settling(block_number);
}

Task<Result<std::vector<Block>>> VolumeSettler::read(uint64_t first_block_number, BlockRange range,
                                                     std::span<std::byte> destination) {
  for (uint32_t position = 0; role_ != Role::reader && position < range.count_blocks();
       ++position) {
    if (!is_settled(first_block_number + position))
      return read_unsettled_blocks(first_block_number, range, destination);
  }
  return blocks_->read(first_block_number, make_view(first_block_number, range), range,
                       destination);
}

Task<Result<HoleMap>> VolumeSettler::find_holes(ExtentRange range) {
  std::vector<bool> was_settled(range.block_count);
  for (uint32_t index = 0; index < range.block_count; ++index) {
    was_settled[index] =
        role_ == Role::reader || is_settled(blocks_->get_block_number(range, index));
  }
  HoleMap holes = EVAC_CO_TRY(co_await blocks_->find_holes(
      range, make_view(blocks_->get_block_number(range, 0),
                       blocks_->get_block_number(range, range.block_count - 1))));
  for (uint32_t index = 0; index < range.block_count; ++index) {
    // A rewrite, also one that has failed, can fill the hole after the query.
    const bool can_be_rewritten = is_settling(blocks_->get_block_number(range, index));
    if (can_be_rewritten || (!was_settled[index] && !holes.has_all_answers)) {
      holes.is_hole[index] = false;
    }
  }
  co_return holes;
}

Task<void> VolumeSettler::wait_for_admitted_writes(uint64_t block_number) {
  const auto [extent_index, index] = blocks_->get_layout().locate_block(block_number);
  if (awaited_extents_.contains(extent_index)) co_return;
  // A replica returns its table only after its admitted writes. After a failure, the comparison of
  // the read log still detects a change.
  std::ignore = co_await run_with_timeout(
      kAdmittedWriteTimeout, blocks_->find_holes({extent_index, index, 1}, ReadView{generation_}));
  awaited_extents_.insert(extent_index);
}

Task<Result<std::vector<Block>>> VolumeSettler::read_unsettled_blocks(
    uint64_t first_block_number, BlockRange range, std::span<std::byte> destination) {
  if (has_other_writer_) co_await wait_for_admitted_writes(first_block_number);
  std::vector<Block> blocks = EVAC_CO_TRY(co_await blocks_->read(
      first_block_number, make_view(first_block_number, range), range, destination));
  EVAC_CO_TRY(co_await run_concurrently(
      blocks.size(), kBlocksInParallel, [&](size_t position) -> Task<Result<void>> {
        blocks[position] = EVAC_CO_TRY(co_await settle_read(
            first_block_number + position, range.get_part(position), blocks[position]));
        co_return {};
      }));
  co_return blocks;
}

bool VolumeSettler::is_decided(Version version) const {
  return role_ == Role::owner || (!has_other_writer_ && version != Version{});
}

Task<Result<Block>> VolumeSettler::settle_read(uint64_t block_number, BlockRange range,
                                               Block block) {
  if (is_decided(block.version) && !is_provisional(block_number)) co_return block;

  const KeyLocks::Lock lock = co_await block_locks_.lock_key(block_number);
  const Finality finality =
      EVAC_CO_TRY(co_await blocks_->query_finality(block_number, generation_));
  if (role_ == Role::reader) co_return block;
  if (finality.final_version == block.version && !is_provisional(block_number)) co_return block;
  block = EVAC_CO_TRY(co_await (role_ == Role::owner
                                    ? settle_as_owner(block_number)
                                    : read_as_candidate(block_number, finality.has_all_answers)));
  if (!block.data.empty()) block.data = block.data.slice(range.offset, range.length);
  co_return block;
}

void VolumeSettler::record_read(uint64_t block_number, const Block& block) {
  if (role_ != Role::candidate) return;
  const ProvisionalRead latest{hash_contents(block), connection_number_};
  ProvisionalRead& read = provisional_reads_.blocks.try_emplace(block_number, latest).first->second;
  if (read.hash != latest.hash) record_change(read);
  read = latest;
}

void VolumeSettler::record_change(const ProvisionalRead& read) {
  uint64_t& number = provisional_reads_.outdated_connection_number;
  number = std::max(number, read.connection_number);
}

Task<Result<Block>> VolumeSettler::read_as_candidate(uint64_t block_number, bool has_all_answers) {
  ++candidate_read_count_;
  const ScopeExit end_read([&] { --candidate_read_count_; });
  // While a member is silent, settling would rewrite every block that is merely read.
  if (has_all_answers) {
    const auto settlement = co_await run_with_timeout(
        kRewriteTimeout, blocks_->resolve_block(block_number, generation_, true));
    if (settlement && settlement->is_highest_version) {
      if (is_provisional(block_number)) record_read(block_number, settlement->block);
      co_return settlement->block;
    }
  }
  const Block block =
      EVAC_CO_TRY(co_await blocks_->read(block_number, make_view(block_number, block_number)))[0];
  record_read(block_number, block);
  co_return block;
}

Task<Result<Block>> VolumeSettler::settle_as_owner(uint64_t block_number) {
  const auto settlement = EVAC_CO_TRY(co_await blocks_->resolve_block(block_number, generation_));
  const Block& block = settlement.block;
  EVAC_CO_TRY(check_unchanged(block_number, block));
  provisional_reads_.blocks.erase(block_number);
  co_return block;
}

Result<void> VolumeSettler::check_unchanged(uint64_t block_number, const Block& block) {
  const auto read = provisional_reads_.blocks.find(block_number);
  if (read == provisional_reads_.blocks.end() || !is_fenced_version(block.version, generation_) ||
      read->second.hash == hash_contents(block)) {
    return {};
  }
  if (read->second.connection_number > 0) {
    record_change(read->second);
    return {};
  }
  return make_error(ErrorCode::io_error,
                    "a former writer's version={} has changed block={} since it was read",
                    block.version, block_number);
}

Task<Result<void>> VolumeSettler::confirm_provisional_reads() {
  const auto keys = std::views::keys(provisional_reads_.blocks);
  const std::vector<uint64_t> block_numbers(keys.begin(), keys.end());
  const Result<void> result = co_await run_concurrently(
      block_numbers.size(), kBlocksInParallel, [&](size_t index) -> Task<Result<void>> {
        EVAC_CO_TRY(co_await read(block_numbers[index], {.length = 1}));
        co_return {};
      });
  if (!result) resign();
  co_return result;
}

Task<void> VolumeSettler::sweep_extents() {
  const auto extent_count = static_cast<uint32_t>(settled_extents_.size());
  for (Backoff backoff(kFirstSweepDelay);;) {
    std::ignore = co_await run_concurrently(
        extent_count, kSweptExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
          if (settled_extents_[index] || role_ == Role::reader) co_return {};
          const Result<void> result = co_await blocks_->resolve_extent(index, generation_);
          settled_extents_[index] = result && role_ != Role::reader;
          co_return {};
        });
    if (role_ == Role::reader || is_volume_settled_) co_return;
    if (std::ranges::count(settled_extents_, false) == 0) break;
    co_await sleep_for(backoff.take_delay(kSweepDelayGrowth));
  }
  // After a failure, the next connection sweeps again.
  std::ignore = co_await controllers_.call(
      MarkSettledRequest{blocks_->get_volume(), generation_, extent_count}, 1h);
}

}  // namespace evac
