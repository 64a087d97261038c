#include "server/replica/extent_resolver.h"

#include "protocol/table_set.h"
#include "server/replica/block_resolver.h"

namespace evac {
namespace {

constexpr size_t kResolutionsInParallel = 16;
/// The sweep would complete a write that a full member has refused, in the reserve for repairs. Its
/// writer gets this long after its barrier to have it discarded.
constexpr Duration kDiscardDelay = 3s;

/// Returns the indices of the blocks that are neither final nor overwritten on all members.
Task<Result<std::vector<uint32_t>>> find_undecided_blocks(const RequestTarget& target) {
  ShardState& shard = *target.shard;
  const ObservedEntry observed = target.observe_entry();
  const ExtentEntry& entry = observed.entry;
  TableSet tables;
  const auto has_final_holes = [&] { return tables.get_hole_quorum(entry).is_final(Version{}); };
  const auto collect_tables = [&](GetTableRequest request) -> Task<Result<void>> {
    // A member that has missed a restart would accept the ballots whose promises that has erased.
    request.peer_start_revision = tables.get_quorum(entry).get_peer_start_revision();
    tables = {};
    ReplicaRound round(shard.directory, target.extent, observed,
                       shard.view.get_generation(target.extent.volume));
    tables.request_tables(round, entry.get_members(), request);
    co_await round.wait_for_responses();
    if (tables.get_quorum(entry).has_lowest_read_floor()) co_return {};
    co_return make_error(ErrorCode::unavailable, "cannot compare the members of {}",
                         round.describe_failure().message);
  };
  EVAC_CO_TRY(co_await collect_tables({.needs_range_digests = true}));
  // Equal blocks are final only if holes are.
  const std::optional<GetTableRequest> comparison =
      has_final_holes() ? tables.make_comparison_request(false)
                        : GetTableRequest{.block_count = kMaximumExtentBlocks};
  if (!comparison) co_return {};
  EVAC_CO_TRY(co_await collect_tables(*comparison));
  if (!has_final_holes()) {
    co_return make_error(ErrorCode::unavailable,
                         "the members of extent={} are synchronizing, completing a fenced write, "
                         "or behind the map",
                         target.extent);
  }
  const Version first_version{std::to_underlying(target.header->generation), 0};
  std::vector<uint32_t> indices = tables.get_written_or_promised_indices();
  std::erase_if(indices, [&](uint32_t index) {
    const Quorum quorum = tables.get_quorum(entry, index);
    return quorum.is_saved(first_version) || quorum.is_final(quorum.get_highest_version());
  });
  const bool has_full_member = std::ranges::any_of(tables.get_tables(), [](const auto& member) {
    const GetTableRequest::Response& response = member.second.response;
    return response.status.is_nearly_full || response.is_index_filling;
  });
  if (has_full_member && !indices.empty()) {
    co_await sleep_for(kDiscardDelay);
    EVAC_CO_TRY(target.revalidate());
  }
  co_return indices;
}

}  // namespace

Task<Result<void>> resolve_replica_extent(const RequestTarget& target) {
  if (target.header->generation == Generation::none) co_return {};
  if (target.replica->entry.is_moving()) {
    co_return make_error(ErrorCode::unavailable, "extent={} is moving", target.extent);
  }
  const std::vector<uint32_t> indices = EVAC_CO_TRY(co_await find_undecided_blocks(target));
  co_return co_await run_concurrently(
      indices.size(), kResolutionsInParallel, [&](size_t position) -> Task<Result<void>> {
        EVAC_CO_TRY(co_await resolve_replica_block(target, {.index = indices[position]}));
        co_return {};
      });
}

}  // namespace evac
