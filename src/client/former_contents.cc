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
  const ReadRangeRequest request{.index = operation.index,
                                 .range = BlockRange::cover_blocks(block_count)};
  const auto is_former = [&](const BlockAnswer& answer) {
    return answer.has_content && answer.block.version < version && is_intact(answer.block);
  };
  const auto attempt_read = [&](ReplicaRound& round) -> Task<Result<Blocks>> {
    const ExtentEntry& entry = round.get_entry();
    Blocks blocks;
    for (const DiskId disk : entry.current) {
      if (entry.count_copy_sets_without(disk) > 0 || contains_disk(entry.omitted_members, disk)) {
        continue;
      }
      send_range_read(round, disk, request, [&](ReadRangeRequest::Response& response) {
        if (!response.status.is_verified || !std::ranges::all_of(response.answers, is_former)) {
          return;
        }
        blocks.clear();
        for (BlockAnswer& answer : response.answers) blocks.push_back(std::move(answer.block));
      });
    }
    while (blocks.empty() && !round.get_pending_disks().empty() && !round.get_redirect()) {
      co_await round.wait_for_progress();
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

}  // namespace evac
