#include "protocol/table_set.h"

namespace evac {
namespace {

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

BlockInfo TableSet::Table::get_block(uint32_t index) const {
  return find_record(index).value_or(BlockInfo{index, response.summary.version_floor});
}

std::optional<BlockInfo> TableSet::Table::find_record(uint32_t index) const {
  if (const auto found = positions.find(index); found != positions.end()) {
    return response.blocks[found->second];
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
  table.positions.reserve(table.response.blocks.size());
  for (uint32_t position = 0; const BlockInfo& block : table.response.blocks) {
    table.positions.emplace(block.index, position++);
  }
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
      if (!is_fenced_version(block.version, generation) ||
          !get_quorum(entry, block.index).is_disproved(member)) {
        continue;
      }
      if (member == disk) erased_blocks.push_back(block);
      // A missing block would have the table's floor, which can exceed the other members' versions.
      block = {block.index};
    }
  }
  return erased_blocks;
}

DiskId TableSet::find_ambiguous_member(const ExtentEntry& entry) const {
  const Generation generation = get_common_generation(entry);
  for (const auto& [member, table] : tables_) {
    const auto is_ambiguous = [&](const BlockInfo& block) {
      return is_fenced_version(block.version, generation) &&
             get_quorum(entry, block.index).is_ambiguous(member);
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

SynchronizationQuorum TableSet::get_quorum(const ExtentEntry& entry, uint32_t index) const {
  SynchronizationQuorum quorum(entry);
  for (const auto& [disk, table] : tables_) {
    ReplicaResponse answer =
        make_answer(disk, table.response.status, table.get_block(index).version,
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

bool TableSet::have_equal_digests() const {
  return std::ranges::all_of(tables_, [&](const auto& table) {
    return table.second.response.summary.digest == tables_.begin()->second.response.summary.digest;
  });
}

}  // namespace evac
