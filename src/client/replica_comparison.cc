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

}  // namespace evac
