#include "protocol/table_set.h"

#include <set>

namespace evac {
namespace {

/// A comparison lists up to this fraction of an extent's written ranges, and otherwise all of them.
constexpr size_t kListedRangeDivisor = 4;

RangeDigest get_range_digest(const GetTableRequest::Response& table, uint32_t number) {
  return number < table.range_digests.size() ? table.range_digests[number] : RangeDigest();
}

/// `index` is absent for a block without a promise.
BallotState get_table_ballot_state(const GetTableRequest::Response& table,
                                   std::optional<uint32_t> index) {
  const bool is_promised = index && std::ranges::binary_search(table.promised_indices, *index);
  return is_promised || table.has_incomplete_fenced_write ? BallotState::unstable
                                                          : BallotState::stable;
}

std::vector<uint32_t> merge_indices(const std::vector<uint32_t>& first,
                                    const std::vector<uint32_t>& second) {
  std::vector<uint32_t> indices;
  std::ranges::set_union(first, second, std::back_inserter(indices));
  return indices;
}

}  // namespace

BlockInfo TableSet::Table::get_block(uint32_t index, Layer limit) const {
  return find_record(index, limit).value_or(BlockInfo{index, response.summary.version_floor});
}

uint32_t TableSet::Table::find_position(uint32_t index, Layer limit) const {
  const auto head = positions.find(index);
  uint32_t position = head != positions.end() ? head->second : kNoPosition;
  while (position != kNoPosition && response.blocks[position].layer > limit) {
    position = previous_positions.empty() ? kNoPosition : previous_positions[position];
  }
  return position;
}

std::optional<BlockInfo> TableSet::Table::find_record(uint32_t index, Layer limit) const {
  if (const uint32_t position = find_position(index, limit); position != kNoPosition) {
    return response.blocks[position];
  }
  const auto range =
      std::ranges::upper_bound(response.zero_ranges, index, {}, &ZeroRange::end_index);
  if (range == response.zero_ranges.end() || range->first_index > index) return std::nullopt;
  return BlockInfo{index, range->version};
}

void TableSet::request_tables(ReplicaRound& round, const DiskList& disks,
                              const GetTableRequest& request) {
  for (const DiskId disk : disks) {
    round.send(disk, request, [this, disk](GetTableRequest::Response& response) {
      add_table(disk, std::move(response));
    });
  }
}

void TableSet::add_table(DiskId disk, GetTableRequest::Response response) {
  Table& table = tables_[disk] = {std::move(response)};
  if (table.response.status.layers_revision > layers_revision_) {
    layers_revision_ = table.response.status.layers_revision;
    layers_ = table.response.layers;
  }
  const std::vector<BlockInfo>& blocks = table.response.blocks;
  table.positions.reserve(blocks.size());
  for (uint32_t position = 0; position < blocks.size(); ++position) {
    has_layered_record_ |= blocks[position].layer != Layer::base;
    const auto [head, is_first] = table.positions.emplace(blocks[position].index, position);
    if (is_first) continue;
    table.previous_positions.resize(blocks.size(), kNoPosition);
    uint32_t* link = &head->second;
    while (*link != kNoPosition && blocks[*link].layer > blocks[position].layer) {
      link = &table.previous_positions[*link];
    }
    table.previous_positions[position] = std::exchange(*link, position);
  }
}

TableSet::LimitList TableSet::list_limits(uint32_t index) const {
  if (!has_layered_record_) return {layers_.round_up_limit(Layer::base)};
  LimitList limits;
  for (const auto& [disk, table] : tables_) {
    for (uint32_t position = table.find_position(index, kHeadLimit); position != kNoPosition;
         position = table.previous_positions.empty() ? kNoPosition
                                                     : table.previous_positions[position]) {
      limits.push_back(layers_.round_up_limit(table.response.blocks[position].layer));
    }
  }
  std::ranges::sort(limits);
  limits.erase(std::ranges::unique(limits).begin(), limits.end());
  return limits;
}

bool TableSet::has_layers(uint32_t index) const {
  return has_layered_record_ && std::ranges::any_of(tables_, [&](const auto& element) {
           return element.second.get_block(index).layer != Layer::base;
         });
}

std::optional<SynchronizationQuorum> TableSet::find_fenced_quorum(const ExtentEntry& entry,
                                                                  const Table& table,
                                                                  const BlockInfo& record,
                                                                  Generation generation) const {
  const Layer limit = layers_.round_up_limit(record.layer);
  if (!is_fenced_version(record.version, generation) ||
      table.get_block(record.index, limit).layer != record.layer) {
    return std::nullopt;
  }
  return get_quorum(entry, record.index, limit);
}

Generation TableSet::get_common_generation(const ExtentEntry& entry) const {
  std::optional<Generation> lowest;
  for (const auto& [member, table] : tables_) {
    const Generation generation = table.response.status.generation;
    if (contains_disk(entry.current, member))
      lowest = std::min(lowest.value_or(generation), generation);
  }
  return lowest.value_or(Generation::none);
}

std::vector<BlockInfo> TableSet::erase_disproved_blocks(const ExtentEntry& entry, DiskId disk) {
  const Generation generation = get_common_generation(entry);
  std::vector<BlockInfo> erased_blocks;
  for (auto& [member, table] : tables_) {
    if (!table.response.is_salvaged) continue;
    for (BlockInfo& block : table.response.blocks) {
      const auto quorum = find_fenced_quorum(entry, table, block, generation);
      if (!quorum || !quorum->is_disproved(member)) continue;
      if (member == disk) erased_blocks.push_back(block);
      // A missing block would have the table's floor, which can exceed the other members' versions.
      block = {.index = block.index, .layer = block.layer};
    }
  }
  return erased_blocks;
}

DiskId TableSet::find_ambiguous_member(const ExtentEntry& entry) const {
  const Generation generation = get_common_generation(entry);
  for (const auto& [member, table] : tables_) {
    const auto is_ambiguous = [&](const BlockInfo& block) {
      const auto quorum = find_fenced_quorum(entry, table, block, generation);
      return quorum && quorum->is_ambiguous(member);
    };
    if (table.response.is_salvaged && std::ranges::any_of(table.response.blocks, is_ambiguous))
      return member;
  }
  return DiskId::none;
}

std::vector<uint32_t> TableSet::get_written_indices() const {
  std::vector<uint32_t> indices;
  const Table* first_table = nullptr;
  for (const auto& [disk, table] : tables_) {
    // The tables mostly list the same blocks, and a lookup costs less than sorting a duplicate.
    const bool is_first = indices.empty();
    if (is_first) first_table = &table;
    for (const BlockInfo& block : table.response.blocks) {
      if (is_first || !first_table->positions.contains(block.index)) indices.push_back(block.index);
    }
  }
  std::ranges::sort(indices);
  indices.erase(std::ranges::unique(indices).begin(), indices.end());
  return indices;
}

std::vector<uint32_t> TableSet::get_promised_indices() const {
  std::vector<uint32_t> indices;
  for (const auto& [disk, table] : tables_) {
    indices = merge_indices(indices, table.response.promised_indices);
  }
  return indices;
}

std::vector<uint32_t> TableSet::get_written_or_promised_indices() const {
  return merge_indices(get_written_indices(), get_promised_indices());
}

Version TableSet::get_highest_floor() const {
  Version floor;
  for (const auto& [disk, table] : tables_)
    floor = std::max(floor, table.response.summary.version_floor);
  return floor;
}

SynchronizationQuorum TableSet::get_quorum(const ExtentEntry& entry, uint32_t index,
                                           Layer limit) const {
  SynchronizationQuorum quorum(entry);
  for (const auto& [disk, table] : tables_) {
    ReplicaResponse answer =
        make_answer(disk, table.response.status, table.get_block(index, limit).version,
                    get_table_ballot_state(table.response, index));
    answer.is_salvaged = table.response.is_salvaged;
    answer.is_relocated = table.response.is_relocated;
    answer.is_joining = table.response.is_joining;
    quorum.record_answer(answer);
  }
  return quorum;
}

Quorum TableSet::get_hole_quorum(const ExtentEntry& entry) const {
  Quorum quorum(entry);
  for (const auto& [disk, table] : tables_) {
    quorum.record_answer(make_answer(disk, table.response.status, Version{},
                                     get_table_ballot_state(table.response, std::nullopt)));
  }
  return quorum;
}

std::optional<GetTableRequest> TableSet::make_comparison_request(bool includes_retained) const {
  GetTableRequest request{.block_count = kMaximumExtentBlocks,
                          .includes_retained = includes_retained};
  const Version floor = get_highest_floor();
  size_t range_count = 0;
  for (const auto& [disk, table] : tables_) {
    // The floor and the retained records are in no range's digest.
    const RetainedSummary& retained = table.response.summary.retained;
    const bool has_equal_retained =
        retained.corrupt_block_count == 0 &&
        retained.digest == tables_.begin()->second.response.summary.retained.digest;
    if (table.response.summary.version_floor != floor || (includes_retained && !has_equal_retained))
      return request;
    range_count = std::max(range_count, table.response.range_digests.size());
  }
  std::set<uint32_t> numbers;
  for (const uint32_t index : get_promised_indices()) numbers.insert(index / kDigestRangeBlocks);
  size_t written_count = 0;
  for (uint32_t number = 0; number < range_count; ++number) {
    const uint64_t first_digest = get_range_digest(tables_.begin()->second.response, number).digest;
    const bool is_disputed = std::ranges::any_of(tables_, [&](const auto& element) {
      const RangeDigest range = get_range_digest(element.second.response, number);
      return range.digest != first_digest || range.has_corrupt_block;
    });
    if (is_disputed) numbers.insert(number);
    written_count += is_disputed || first_digest != 0 ? 1 : 0;
  }
  if (numbers.empty()) return std::nullopt;
  // Only a whole table has all blocks in the order of the disk, which a long copy needs.
  if (numbers.size() * kListedRangeDivisor <= written_count) {
    request.range_numbers.assign(numbers.begin(), numbers.end());
  }
  return request;
}

}  // namespace evac
