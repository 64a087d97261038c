#include "client/read_log.h"

namespace evac {
namespace {

constexpr size_t kExtentsInParallel = 8;
constexpr size_t kBlocksInParallel = 16;

std::optional<Version> get_data_version(const Block& block, Version version) {
  return block.data.empty() ? std::nullopt : std::optional(version);
}

}  // namespace

void ReadLog::record_read(uint64_t block_number, const Block& block, Generation generation,
                          uint64_t connection_number) {
  lowest_generation_ = std::min(lowest_generation_.value_or(generation), generation);
  if (reads_.size() >= maximum_block_count_ && !reads_.contains(block_number)) {
    return record_change(connection_number);
  }
  const Read latest{get_data_version(block, block.version), connection_number};
  Read& read = reads_.try_emplace(block_number, latest).first->second;
  if (read.version != latest.version) record_change(read.connection_number);
  read = latest;
}

void ReadLog::record_change(uint64_t connection_number) {
  changed_connection_number_ = std::max(changed_connection_number_, connection_number);
}

Task<uint64_t> ReadLog::compare_reads(BlockRegister& blocks, Generation generation) {
  std::map<uint32_t, std::vector<uint64_t>> extents;
  for (const auto& [block_number, read] : reads_) {
    extents[blocks.get_layout().locate_block(block_number).extent_index].push_back(block_number);
  }
  std::vector<std::span<const uint64_t>> groups;
  groups.reserve(extents.size());
  for (const auto& [extent_index, block_numbers] : extents) groups.emplace_back(block_numbers);
  std::ignore = co_await run_concurrently(
      groups.size(), kExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
        co_await compare_extent(blocks, generation, groups[index]);
        co_return {};
      });
  co_return changed_connection_number_;
}

Task<void> ReadLog::compare_extent(BlockRegister& blocks, Generation generation,
                                   std::span<const uint64_t> block_numbers) {
  const auto is_open = [&](uint64_t block_number) {
    return reads_.at(block_number).connection_number > changed_connection_number_;
  };
  if (std::ranges::none_of(block_numbers, is_open)) co_return;
  const VolumeLayout& layout = blocks.get_layout();
  const BlockLocation first = layout.locate_block(block_numbers.front());
  const uint32_t count =
      layout.locate_block(block_numbers.back()).block_index - first.block_index + 1;
  const Result<HoleMap> table =
      co_await blocks.find_holes({first.extent_index, first.block_index, count}, generation);
  std::ignore = co_await run_concurrently(
      block_numbers.size(), kBlocksInParallel, [&](size_t position) -> Task<Result<void>> {
        const uint64_t block_number = block_numbers[position];
        if (!is_open(block_number)) co_return {};
        const Read& read = reads_.at(block_number);
        if (!table) {
          record_change(read.connection_number);
          co_return {};
        }
        const uint32_t index = layout.locate_block(block_number).block_index - first.block_index;
        if (table->has_all_answers &&
            (read.version ? table->saved_versions[index] == read.version : table->is_hole[index])) {
          co_return {};
        }
        // A repeated settlement has the ballot of an earlier one as its source, so it is compared
        // by its contents.
        Buffer logged_data;
        if (read.version) {
          const auto present = co_await blocks.read(block_number, generation);
          if (present && present->front().version == *read.version)
            logged_data = present->front().data;
        }
        const auto settlement =
            co_await blocks.settle_block(block_number, generation, SettlingGoal::decided);
        if (settlement && !logged_data.empty() &&
            std::ranges::equal(settlement->block.data.get_span(), logged_data.get_span())) {
          co_return {};
        }
        if (!settlement ||
            (get_data_version(settlement->block, settlement->source_version) != read.version &&
             settlement->block.version != read.version)) {
          record_change(read.connection_number);
        }
        co_return {};
      });
}

}  // namespace evac
