#include "client/overtaken_write.h"

namespace evac {
namespace {

/// How long a write that only some members hold waits for them to complete it.
constexpr Duration kCompletionTimeout = 5s;
constexpr Duration kCompletionPollInterval = 50ms;

enum class OvertakenBlock : uint8_t { saved, discarded, unknown };

OvertakenBlock classify_overtaken_block(const TableSet& tables, const ExtentEntry& entry,
                                        const OvertakenWrite& write, uint32_t index) {
  const size_t record_count = std::ranges::count_if(tables.get_tables(), [&](const auto& table) {
    return table.second.positions.contains(index);
  });
  // The write fence refuses every write that the record of the trim would.
  if (write.is_trim && record_count == 0) return OvertakenBlock::saved;
  const Quorum quorum = tables.get_quorum(entry, index);
  if (quorum.get_highest_version() < write.version) return OvertakenBlock::discarded;
  // A floor can have replaced a trim that followed the write and its reads, or no record at all.
  // A short set saves a version, but acknowledges no write.
  return record_count == tables.get_tables().size() && quorum.can_acknowledge(write.version)
             ? OvertakenBlock::saved
             : OvertakenBlock::unknown;
}

/// True if every possible holder reports that the write has never reached it.
bool is_undelivered(const TableSet& tables, const OvertakenWrite& write) {
  return write.possible_holders && std::ranges::all_of(*write.possible_holders, [&](DiskId disk) {
           const auto table = tables.get_tables().find(disk);
           return table != tables.get_tables().end() && table->second.response.is_version_unused;
         });
}

}  // namespace

std::optional<std::vector<ExtentRange>> list_discarded_ranges(const TableSet& tables,
                                                              const ExtentEntry& entry,
                                                              const OvertakenWrite& write) {
  if (entry.fence.version < write.version || !tables.get_quorum(entry).has_all_answers() ||
      !tables.get_quorum(entry).has_read_quorum()) {
    return std::nullopt;
  }
  for (const auto& [disk, table] : tables.get_tables()) {
    if (table.response.has_write_below_fence) return std::nullopt;
  }
  if (is_undelivered(tables, write)) return std::vector{write.range};
  std::vector<ExtentRange> ranges;
  const uint32_t end_index = write.range.first_index + write.range.block_count;
  for (uint32_t index = write.range.first_index; index < end_index; ++index) {
    const OvertakenBlock block = classify_overtaken_block(tables, entry, write, index);
    if (block == OvertakenBlock::unknown) return std::nullopt;
    if (block == OvertakenBlock::saved) continue;
    if (ranges.empty() || ranges.back().first_index + ranges.back().block_count != index) {
      ranges.push_back({write.range.extent_index, index, 0});
    }
    ++ranges.back().block_count;
  }
  return ranges;
}

Error make_overtaken_error(ExtentId extent, Version version) {
  return {ErrorCode::conflict,
          fmt::format("the write fence of extent={} has overtaken version={}", extent, version)};
}

Task<Result<std::vector<ExtentRange>>> find_discarded_ranges(OperationRetrier& retrier,
                                                             BlockOperation operation,
                                                             OvertakenWrite write) {
  using Ranges = std::optional<std::vector<ExtentRange>>;
  const auto attempt_query = [&](ReplicaRound& round) -> Task<Result<Ranges>> {
    TableSet tables;
    tables.request_tables(round, round.get_entry().get_members(),
                          {.first_index = write.range.first_index,
                           .block_count = write.range.block_count,
                           .queried_version = write.version});
    const TimePoint response_deadline = get_now() + kCompletionTimeout;
    while (!round.get_pending_disks().empty() && !round.get_redirect() &&
           co_await round.wait_for_progress(response_deadline)) {
    }
    if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
    for (const auto& [disk, table] : tables.get_tables()) {
      if (!table.response.is_fenced) continue;
      co_return make_error(ErrorCode::fenced, "write refused: volume={} was fenced",
                           operation.extent.volume);
    }
    co_return list_discarded_ranges(tables, round.get_entry(), write);
  };
  const TimePoint deadline = get_now() + kCompletionTimeout;
  for (; get_now() < deadline; co_await sleep_for(kCompletionPollInterval)) {
    Ranges ranges = EVAC_CO_TRY(co_await retrier.retry_attempts<Ranges>(operation, attempt_query));
    if (ranges) co_return *std::move(ranges);
  }
  co_return make_error(ErrorCode::unavailable, "the outcome of the write is unknown: {}",
                       make_overtaken_error(operation.extent, write.version).message);
}

}  // namespace evac
