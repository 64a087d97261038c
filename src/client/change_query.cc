#include "client/change_query.h"

#include "protocol/table_set.h"

namespace evac {

Task<Result<std::vector<BlockChange>>> attempt_change_query(ReplicaRound& round, Layer base_limit,
                                                            uint32_t first_index, uint32_t count) {
  const ExtentEntry& entry = round.get_entry();
  GetTableRequest request{.first_index = first_index, .block_count = count};
  request.base_limit = base_limit;
  TableSet tables;
  for (const DiskId disk : entry.get_members()) {
    round.send(disk, request, [&, disk](GetTableRequest::Response& response) {
      if (!response.status.has_boundary) return round.record_missing_boundary(disk);
      tables.add_table(disk, std::move(response));
    });
  }
  while (!tables.get_quorum(entry).has_read_quorum()) {
    if (round.get_pending_disks().empty() || round.get_redirect()) {
      co_return std::unexpected(round.describe_failure());
    }
    co_await round.wait_for_progress();
  }

  std::vector<const TableSet::Table*> voters;
  for (const auto& [disk, table] : tables.get_tables()) {
    if (table.response.status.is_verified && contains_disk(entry.current, disk)) {
      voters.push_back(&table);
    }
  }
  std::vector<BlockChange> changes(count, BlockChange::none);
  for (const TableSet::Table* voter : voters) {
    if (voter->response.has_lost_base) co_return std::vector(count, BlockChange::data);
    for (const BlockInfo& block : voter->response.blocks) {
      if (block.index - first_index >= count) continue;
      // If the voters disagree, a read decides.
      const bool is_zero = std::ranges::all_of(voters, [&](const TableSet::Table* table) {
        const std::optional<BlockInfo> record = table->find_record(block.index);
        return record && record->state == BlockState::zero;
      });
      changes[block.index - first_index] = is_zero ? BlockChange::zeros : BlockChange::data;
    }
  }
  co_return changes;
}

}  // namespace evac
