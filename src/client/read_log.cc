#include "client/read_log.h"

#include <ranges>

namespace evac {
namespace {

using DataVersion = ReadLog::DataVersion;

constexpr size_t kComparedExtentsInParallel = 8;
constexpr size_t kComparedBlocksInParallel = 16;
/// Beyond it, the connections of the second period count as open during the first one.
constexpr size_t kMaximumPeriodCount = 4;
/// Settling more blocks takes longer than the replacement of a silent member, and fills indices.
constexpr uint64_t kMaximumSettledBlockCount = uint64_t{1} << 20U;
constexpr Duration kMemberPollInterval = 500ms;

DataVersion get_data_version(const Block& block, Version version) {
  return block.data.empty() ? std::nullopt : std::optional(version);
}

uint64_t hash_read(uint32_t index, Version version) {
  const std::array<uint64_t, 3> words = {index, version.major, version.minor};
  return compute_hash(std::as_bytes(std::span(words)));
}

/// Settles a block, and returns the version from which it has its contents.
Task<Result<DataVersion>> settle_version(BlockRegister& blocks, Generation generation,
                                         uint64_t block_number, bool was_data) {
  // A repeated settlement has the ballot of an earlier one as its source, so it is compared by its
  // contents.
  Block previous;
  if (was_data) {
    if (const auto read =
            co_await blocks.read(block_number, ReadView::make_for_reader(generation, generation)))
      previous = read->front();
  }
  const auto settlement = EVAC_CO_TRY(co_await blocks.resolve_block(block_number, generation));
  const bool is_unchanged =
      std::ranges::equal(settlement.block.data.get_span(), previous.data.get_span());
  co_return get_data_version(settlement.block,
                             is_unchanged ? previous.version : settlement.source_version);
}

}  // namespace

void ReadLog::IndexSet::insert_index(uint32_t index, uint32_t extent_blocks) {
  bits_.resize(extent_blocks);
  bits_[index] = true;
  if (++count_ == extent_blocks) bits_ = std::vector<bool>();
}

void ReadLog::complete_read(ActiveRead& read, std::span<const Block> blocks,
                            uint64_t connection_number) {
  for (ActiveRead& other : active_reads_) {
    const uint64_t end_number = std::min(read.first_block_number + blocks.size(),
                                         other.first_block_number + kMaximumRangeBlocks);
    for (uint64_t number = std::max(read.first_block_number, other.first_block_number);
         number < end_number; ++number) {
      const Block& block = blocks[number - read.first_block_number];
      if (block.data.empty()) continue;
      Version& highest = other.concurrent_versions[number - other.first_block_number];
      if (&other == &read && block.version < highest)
        changed_connection_number_ = connection_number;
      highest = std::max(highest, block.version);
    }
  }
}

void ReadLog::record_read(const VolumeLayout& layout, uint64_t block_number, const Block& block,
                          Generation generation, uint64_t connection_number) {
  lowest_generation_ = std::min(lowest_generation_.value_or(generation), generation);
  if (periods_.empty() || periods_.back().connection_number < connection_number) {
    if (periods_.size() == kMaximumPeriodCount) {
      periods_[0].connection_number = periods_[1].connection_number;
      periods_.erase(periods_.begin() + 1);
    }
    periods_.push_back({connection_number});
  }
  const auto [extent_index, index] = layout.locate_block(block_number);
  const bool is_hole = block.data.empty();
  for (Period& period : periods_) {
    ExtentReads& reads = period.extents[extent_index];
    if ((is_hole ? reads.data_blocks : reads.holes).contains(index)) record_change(period);
    IndexSet& indices = is_hole ? reads.holes : reads.data_blocks;
    if (indices.contains(index)) continue;
    indices.insert_index(index, layout.get_extent_blocks());
    ++period.block_count;
    if (!is_hole) reads.digest += hash_read(index, block.version);
  }
}

void ReadLog::record_change(const Period& period) {
  changed_connection_number_ = std::max(changed_connection_number_, period.connection_number);
}

template <typename Function>
void ReadLog::visit_unchanged_reads(uint32_t extent_index, Function function) {
  for (Period& period : periods_) {
    const auto reads = period.extents.find(extent_index);
    if (reads != period.extents.end() && period.connection_number > changed_connection_number_) {
      function(period, reads->second);
    }
  }
}

Task<uint64_t> ReadLog::compare_reads(BlockRegister& blocks, Generation generation) {
  if (periods_.empty()) co_return changed_connection_number_;
  const auto keys = std::views::keys(periods_.front().extents);
  const std::vector<uint32_t> extent_indices(keys.begin(), keys.end());
  std::ignore = co_await run_concurrently(
      extent_indices.size(), kComparedExtentsInParallel,
      [&](size_t position) -> Task<Result<void>> {
        const uint32_t extent_index = extent_indices[position];
        const Result<void> result = co_await compare_extent(blocks, generation, extent_index);
        visit_unchanged_reads(extent_index, [&](const Period& period, const ExtentReads& reads) {
          if (!result || reads.digest != 0) record_change(period);
        });
        co_return {};
      });
  co_return changed_connection_number_;
}

Task<Result<HoleMap>> ReadLog::fetch_table(BlockRegister& blocks, Generation generation,
                                           uint32_t extent_index) const {
  const ExtentRange range{extent_index, 0, blocks.get_layout().get_extent_blocks()};
  const bool needs_all_answers = periods_.front().block_count > kMaximumSettledBlockCount;
  for (const TimePoint deadline = get_now() + blocks.get_io_timeout();;) {
    HoleMap table = EVAC_CO_TRY(
        co_await blocks.find_holes(range, ReadView::make_for_reader(generation, generation)));
    if (table.has_all_answers || !needs_all_answers) co_return table;
    if (table.is_fenced || get_now() >= deadline) {
      co_return make_error(ErrorCode::timeout, "extent_index={} has a silent member", extent_index);
    }
    co_await sleep_for(kMemberPollInterval);
  }
}

Task<Result<void>> ReadLog::compare_extent(BlockRegister& blocks, Generation generation,
                                           uint32_t extent_index) {
  bool has_reads = false;
  visit_unchanged_reads(extent_index, [&](const Period&, const ExtentReads&) { has_reads = true; });
  if (!has_reads) co_return {};
  const HoleMap table = EVAC_CO_TRY(co_await fetch_table(blocks, generation, extent_index));
  co_return co_await run_concurrently(
      table.is_hole.size(), kComparedBlocksInParallel, [&](size_t index) -> Task<Result<void>> {
        bool was_hole = false;
        bool was_data = false;
        visit_unchanged_reads(extent_index, [&](const Period&, const ExtentReads& reads) {
          was_hole |= reads.holes.contains(index);
          was_data |= reads.data_blocks.contains(index);
        });
        if (!was_hole && !was_data) co_return {};
        const BlockLocation location{extent_index, static_cast<uint32_t>(index)};
        DataVersion version = table.is_hole[index] ? std::nullopt : table.saved_versions[index];
        // The saved version of a former hole can be that of zeros.
        if (!table.has_all_answers || (!table.is_hole[index] && (!version || was_hole))) {
          version = EVAC_CO_TRY(co_await settle_version(
              blocks, generation, blocks.get_layout().get_block_number(location), was_data));
        }
        compare_block(location, version);
        co_return {};
      });
}

void ReadLog::compare_block(BlockLocation location, DataVersion version) {
  const uint32_t index = location.block_index;
  visit_unchanged_reads(location.extent_index, [&](const Period& period, ExtentReads& reads) {
    if ((version ? reads.holes : reads.data_blocks).contains(index)) record_change(period);
    if (version && reads.data_blocks.contains(index)) reads.digest -= hash_read(index, *version);
  });
}

}  // namespace evac
