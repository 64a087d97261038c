#include "server/replica/block_promise.h"

#include "map/ballot.h"

namespace evac {
namespace {

/// The writes of a copy do not signal their completion.
constexpr Duration kWriteCheckInterval = 10ms;
constexpr Duration kWriteWaitTimeout = 2s;

}  // namespace

Version get_block_promise(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                          uint32_t index) {
  const Generation generation = view.get_generation(replica.extent.volume);
  // This exceeds every promise that a restart has erased, and every ballot of an earlier epoch.
  Version promise = make_first_ballot(
      generation, std::max(replica.get_peer_start_revision(), replica.entry_revision));
  const Version stored = disk.store->get_block_info(replica.extent, index).version;
  if (is_fenced_version(stored, generation)) promise = std::max(promise, stored);
  const auto found = replica.promises.find(index);
  return found != replica.promises.end() ? std::max(promise, found->second) : promise;
}

BallotState get_ballot_state(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                             uint32_t index, Version version) {
  const auto promise = replica.promises.find(index);
  if (!is_fenced_version(version, view.get_generation(replica.extent.volume)) ||
      version != disk.store->get_block_info(replica.extent, index).version ||
      (promise != replica.promises.end() && promise->second > version) ||
      has_incomplete_fenced_write(view, disk, replica, index)) {
    return BallotState::unstable;
  }
  return is_ballot(version) && version == get_block_promise(view, disk, replica, index)
             ? BallotState::accepted
             : BallotState::stable;
}

bool has_incomplete_fenced_write(const ShardView& view, const HostedDisk& disk,
                                 const Replica& replica, std::optional<uint32_t> index) {
  const Generation generation = view.get_generation(replica.extent.volume);
  return replica.has_fenced_write(generation) ||
         disk.store->has_incomplete_write(replica.extent, {std::to_underlying(generation), 0},
                                          index);
}

std::vector<uint32_t> list_promised_indices(const HostedDisk& disk, const Replica& replica) {
  std::vector<uint32_t> indices;
  for (const auto& [index, promise] : replica.promises) {
    if (promise > disk.store->get_block_info(replica.extent, index).version)
      indices.push_back(index);
  }
  return indices;
}

Result<void> check_write_back(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                              const Block& block) {
  const bool is_permitted =
      is_ballot(block.version)
          ? replica.promises.contains(block.index) &&
                block.version == get_block_promise(view, disk, replica, block.index)
          : !is_fenced_version(block.version, view.get_generation(replica.extent.volume));
  if (is_permitted) return {};
  return make_error(ErrorCode::fenced, "write-back refused: version={} is fenced", block.version);
}

Task<Result<Version>> promise_ballot(const ShardView& view, HostedDisk& disk, Replica& replica,
                                     uint32_t index, Version ballot) {
  const Generation generation = view.get_generation(replica.extent.volume);
  const Version previous = get_block_promise(view, disk, replica, index);
  if (ballot > previous) replica.promises[index] = ballot;
  const TimePoint deadline = get_now() + kWriteWaitTimeout;
  // A ballot that is being stored is probably decided soon, and then needs no successor.
  while (ballot == Version{} && get_now() < deadline &&
         replica.has_pending_write(UINT64_MAX, disk.monitor.get_stall_count()) &&
         !replica.has_fenced_write(generation) &&
         has_incomplete_fenced_write(view, disk, replica, index)) {
    co_await replica.write_completed.wait_for(kWriteCheckInterval);
  }
  while (replica.has_fenced_write(generation) ||
         (ballot > previous && disk.store->has_incomplete_write(replica.extent, ballot, index))) {
    EVAC_CO_TRY(disk.monitor.check_admission());
    if (get_now() >= deadline) {
      co_return make_error(ErrorCode::timeout, "extent={} has incomplete writes", replica.extent);
    }
    co_await replica.write_completed.wait_for(kWriteCheckInterval);
  }
  EVAC_CO_TRY(disk.check_failed_writes(replica, generation, index, 1));
  // The caller must learn of a higher generation or ballot that has arrived meanwhile.
  const Version latest = get_block_promise(view, disk, replica, index);
  co_return latest > ballot ? latest : previous;
}

void erase_fulfilled_promise(Replica& replica, const Block& block) {
  const auto found = replica.promises.find(block.index);
  if (found != replica.promises.end() && found->second <= block.version)
    replica.promises.erase(found);
}

}  // namespace evac
