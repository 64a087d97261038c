#include "client/former_contents.h"

#include "client/range_request.h"

namespace evac {
namespace {

constexpr Duration kFormerContentsTimeout = 10s;

}  // namespace

Task<Result<std::vector<Block>>> read_former_contents(OperationRetrier& retrier,
                                                      BlockOperation operation,
                                                      uint32_t block_count, Version version) {
  using Blocks = std::vector<Block>;
  const auto make_request = [&](bool is_version_only) {
    return ReadRangeRequest{
        {}, operation.index, is_version_only, BlockRange::cover_blocks(block_count)};
  };
  const auto is_former = [&](const ReadRangeRequest::Response& response) {
    return response.status.is_verified &&
           std::ranges::all_of(response.answers, [&](const BlockAnswer& answer) {
             return answer.block.version < version;
           });
  };
  const auto has_contents = [](const BlockAnswer& answer) {
    return answer.has_content && is_intact(answer.block);
  };
  const auto attempt_read = [&](ReplicaRound& round) -> Task<Result<Blocks>> {
    const ExtentEntry& entry = round.get_entry();
    Blocks blocks;
    const auto accept_contents = [&](ReadRangeRequest::Response& response) {
      if (!is_former(response) || !std::ranges::all_of(response.answers, has_contents)) return;
      blocks.clear();
      for (BlockAnswer& answer : response.answers) blocks.push_back(std::move(answer.block));
    };
    DiskList sources;
    for (const DiskId disk : entry.current) {
      if (entry.count_copy_sets_without(disk) > 0 || contains_disk(entry.omitted_members, disk)) {
        continue;
      }
      // A holder of the refused write must not serve its contents.
      send_range_read(round, disk, make_request(true),
                      [&, disk](const ReadRangeRequest::Response& response) {
                        if (is_former(response)) sources.push_back(disk);
                      });
    }
    while (blocks.empty() && !round.get_pending_disks().empty() && !round.get_redirect()) {
      co_await round.wait_for_progress();
      for (const DiskId disk : std::exchange(sources, {})) {
        send_range_read(round, disk, make_request(false), accept_contents);
      }
    }
    if (blocks.empty() && (round.get_redirect() || !round.get_failures().empty())) {
      co_return std::unexpected(round.describe_failure());
    }
    co_return blocks;
  };
  Blocks blocks = EVAC_CO_TRY(co_await run_with_timeout(
      kFormerContentsTimeout, retrier.retry_attempts<Blocks>(operation, attempt_read)));
  if (!blocks.empty()) co_return blocks;
  co_return make_error(ErrorCode::not_found, "no member of extent={} has a version below {}",
                       operation.extent, version);
}

Task<Result<void>> withhold_write(OperationRetrier& retrier, BlockOperation operation,
                                  uint32_t block_count, const RefusedWrite& refused,
                                  Version undo_version) {
  const GetTableRequest request{.first_index = operation.index,
                                .block_count = block_count,
                                .is_estimate = true,
                                .queried_version = refused.version,
                                .undo_version = undo_version};
  const auto attempt_query = [&](ReplicaRound& round) -> Task<Result<bool>> {
    size_t unread_count = 0;
    for (const DiskId disk : refused.possible_holders) {
      if (!round.get_entry().has_member(disk)) co_return false;
    }
    for (const DiskId disk : refused.possible_holders) {
      round.send(disk, request, [&](const GetTableRequest::Response& response) {
        // A replica that has started since then has forgotten its earlier reads.
        if (response.unread_duration > get_now() - refused.send_time) ++unread_count;
      });
    }
    co_await round.wait_for_responses();
    if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
    co_return unread_count == refused.possible_holders.size();
  };
  if (EVAC_CO_TRY(co_await run_with_timeout(
          kFormerContentsTimeout, retrier.retry_attempts<bool>(operation, attempt_query)))) {
    co_return {};
  }
  co_return make_error(ErrorCode::conflict, "version={} of extent={} can have been read",
                       refused.version, operation.extent);
}

}  // namespace evac
