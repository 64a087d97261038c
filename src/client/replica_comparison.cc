#include "client/replica_comparison.h"

#include "protocol/table_set.h"

namespace evac {

Task<Result<Finality>> attempt_finality_query(ReplicaRound& round, uint32_t index,
                                              Duration straggler_timeout) {
  Quorum quorum(round.get_entry());
  for (const DiskId disk : round.get_entry().get_members()) {
    round.send(disk, ReadBlockRequest{.index = index, .is_version_only = true},
               [&quorum, disk](const ReadBlockRequest::Response& response) {
                 quorum.record_answer(make_answer(disk, response.status, response.block.version));
               });
  }
  while (!round.get_pending_disks().empty() && !round.get_redirect() &&
         co_await round.wait_for_progress(quorum.has_read_quorum() ? get_now() + straggler_timeout
                                                                   : TimePoint::max())) {
  }
  if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
  co_return Finality{quorum.is_final() ? std::optional(quorum.get_highest_version()) : std::nullopt,
                     quorum.has_all_answers()};
}

Task<Result<std::optional<std::vector<uint32_t>>>> attempt_table_comparison(ReplicaRound& round,
                                                                            uint32_t extent_blocks,
                                                                            Generation generation) {
  const ExtentEntry& entry = round.get_entry();
  std::vector<uint32_t> indices;
  TableSet tables;
  for (const uint32_t block_count : {0U, extent_blocks}) {
    tables = {};
    tables.request_tables(round, entry.get_active_members(), {.block_count = block_count});
    co_await round.wait_for_responses();
    // If no member answers, only the lookup that follows an error can show a newer entry.
    if (round.get_redirect() || tables.get_tables().empty()) {
      co_return std::unexpected(round.describe_failure());
    }
    if (!tables.are_complete(entry)) co_return std::nullopt;
    if (tables.have_equal_digests()) co_return indices;
  }
  const Version first_version{std::to_underlying(generation), 0};
  for (const uint32_t index : tables.get_written_indices()) {
    const Quorum quorum = tables.get_quorum(entry, index);
    if (!quorum.is_unanimous() && !quorum.is_saved(first_version)) indices.push_back(index);
  }
  co_return indices;
}

Task<Result<Block>> attempt_repairing_read(ReplicaRound& round, const DiskDirectory& directory,
                                           uint32_t index) {
  const DiskList members = round.get_entry().get_active_members();
  Quorum quorum(round.get_entry());
  std::map<Version, std::pair<DiskId, Block>> copies;
  for (const DiskId disk : members) {
    const auto accept_block = [&, disk](ReadBlockRequest::Response& read) {
      const Version version = read.block.version;
      quorum.record_answer(make_answer(disk, read.status, version));
      if (read.has_content && read.block.index == index && is_intact(read.block)) {
        copies.try_emplace(version, disk, std::move(read.block));
      }
    };
    // A busy or hung disk still reports its version at once.
    round.send(disk, ReadBlockRequest{.index = index, .is_version_only = true}, accept_block);
    round.send(disk, ReadBlockRequest{.index = index}, accept_block);
  }
  const auto has_lowest_copy = [&] {
    if (!quorum.has_lowest_read_floor()) return false;
    const Version version = std::max(*quorum.get_read_floor(), quorum.get_settling_version());
    return copies.contains(version) && !quorum.depends_on_later_owner(version);
  };
  while (!round.get_pending_disks().empty() && !round.get_redirect() && !has_lowest_copy()) {
    co_await round.wait_for_progress();
  }
  const std::optional<Version> floor = quorum.get_read_floor();
  auto lowest = copies.end();
  if (floor) lowest = copies.lower_bound(std::max(*floor, quorum.get_settling_version()));
  if (floor && lowest == copies.end()) lowest = copies.lower_bound(*floor);
  if (round.get_redirect() || lowest == copies.end()) {
    co_return std::unexpected(round.describe_failure());
  }

  while (quorum.depends_on_later_owner(lowest->first) && std::next(lowest) != copies.end())
    ++lowest;
  const Version version = lowest->first;
  const auto& [source, block] = lowest->second;
  if (quorum.is_visible(version)) co_return block;
  for (const DiskId disk : members) {
    if (quorum.is_holder(disk, version)) continue;
    const auto record_holder = [&quorum, disk, version](const WriteBlockRequest::Response& write) {
      quorum.record_answer(make_answer(disk, write.status, version));
    };
    const RpcClient* connection = directory.find_connection(disk);
    if (connection != nullptr && connection->get_version() == kFirstWireFormatVersion) {
      round.send(disk, WriteBlockRequest{.block = block, .is_write_back = true}, record_holder);
    } else {
      round.send(disk, RepairBlockRequest{.index = index, .version = version, .source = source},
                 record_holder);
    }
  }
  while (!round.get_pending_disks().empty() && !round.get_redirect()) {
    co_await round.wait_for_progress();
    if (quorum.is_visible(version)) co_return block;
  }
  co_return std::unexpected(round.describe_failure());
}

}  // namespace evac
