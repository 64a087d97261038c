#include "client/hole_query.h"

#include "base/checksum.h"
#include "protocol/table_set.h"

namespace evac {
namespace {

/// Divides the blocks into segments within which no table changes. Returns their first indices in
/// ascending order, followed by `end_index`.
std::vector<uint32_t> list_segment_bounds(const TableSet& tables, uint32_t first_index,
                                          uint32_t end_index) {
  std::vector<uint32_t> bounds{first_index, end_index};
  const auto add_range = [&](uint32_t range_first_index, uint32_t range_end_index) {
    for (const uint32_t index : {range_first_index, range_end_index}) {
      if (first_index < index && index < end_index && index != bounds.back()) {
        bounds.push_back(index);
      }
    }
  };
  for (const uint32_t index : tables.get_written_or_promised_indices()) add_range(index, index + 1);
  for (const auto& [disk, table] : tables.get_tables()) {
    for (const ZeroRange& range : table.response.zero_ranges) {
      add_range(range.first_index, range.end_index);
    }
  }
  std::ranges::sort(bounds);
  bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());
  return bounds;
}

bool is_written_or_promised(const TableSet& tables, uint32_t index) {
  return std::ranges::any_of(tables.get_tables(), [&](const auto& element) {
    return element.second.find_record(index) ||
           std::ranges::binary_search(element.second.response.promised_indices, index);
  });
}

}  // namespace

Task<Result<HoleMap>> attempt_hole_query(ReplicaRound& round, const ReadView& view,
                                         uint32_t first_index, uint32_t count) {
  constexpr Duration kStragglerTimeout = 50ms;
  const ExtentEntry& entry = round.get_entry();
  const DiskList members = entry.get_members();
  TableSet tables;
  tables.request_tables(round, members,
                        {.first_index = first_index, .block_count = count, .accepts_ranges = true});
  while (!round.get_pending_disks().empty() && !round.get_redirect()) {
    const bool has_quorum = tables.get_quorum(entry).has_read_quorum();
    const TimePoint deadline = has_quorum ? get_now() + kStragglerTimeout : TimePoint::max();
    if (!co_await round.wait_for_progress(deadline)) break;
  }
  if (!tables.get_quorum(entry).has_read_quorum()) {
    co_return std::unexpected(round.describe_failure());
  }
  const auto permits_read = [&](const Quorum& quorum, Version version) {
    return quorum.permits_read(version, view.is_known_saved(version, quorum.get_generation()));
  };
  HoleMap holes{std::vector(count, permits_read(tables.get_hole_quorum(entry), Version{})),
                std::vector(count, true), tables.get_tables().size() == entry.get_members().size()};
  for (const auto& [disk, table] : tables.get_tables()) {
    holes.is_fenced |= table.response.is_fenced;
    holes.is_index_filling |= table.response.is_index_filling;
    holes.has_empty_rebuilt_copy |= !entry.origins.empty() && table.response.summary.digest == 0;
  }
  const std::vector<uint32_t> bounds =
      list_segment_bounds(tables, first_index, first_index + count);
  Version previous_version;
  const auto add_to_digest = [&](uint32_t index, Version version) {
    if (std::exchange(previous_version, version) == version) return;
    holes.version_digest += mix_bits(mix_bits(mix_bits(version.major) + version.minor) + index);
  };
  for (size_t segment = 0; segment + 1 < bounds.size(); ++segment) {
    const uint32_t index = bounds[segment];
    if (!is_written_or_promised(tables, index)) {
      add_to_digest(index, tables.get_highest_floor());
      continue;
    }
    const Quorum quorum = tables.get_quorum(entry, index);
    const Version version = quorum.get_highest_version();
    add_to_digest(index, version);
    const bool is_zero = std::ranges::all_of(tables.get_tables(), [&](const auto& element) {
      const BlockInfo block = element.second.get_block(index);
      return block.version == version && block.state == BlockState::zero;
    });
    const auto fill_segment = [&](auto& values, auto value) {
      std::fill_n(values.begin() + (index - first_index), bounds[segment + 1] - index, value);
    };
    fill_segment(holes.is_hole, is_zero && permits_read(quorum, version));
    fill_segment(holes.is_unwritten, false);
  }
  co_return holes;
}

}  // namespace evac
