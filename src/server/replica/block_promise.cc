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
  // This exceeds every promise that a restart has erased.
  Version promise = make_first_ballot(generation, replica.peer_start_revision);
  const Version stored = disk.store->get_block_info(replica.extent, index).version;
  if (is_fenced_version(stored, generation)) promise = std::max(promise, stored);
  const auto found = replica.promises.find(index);
  return found != replica.promises.end() ? std::max(promise, found->second) : promise;
}

bool is_ballot_promised(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                        uint32_t index, Version ballot) {
  return replica.promises.contains(index) &&
         ballot == get_block_promise(view, disk, replica, index);
}

Task<Result<Version>> promise_ballot(const ShardView& view, HostedDisk& disk, Replica& replica,
                                     uint32_t index, Version ballot) {
  const Generation generation = view.get_generation(replica.extent.volume);
  const Version previous = get_block_promise(view, disk, replica, index);
  if (ballot > previous) replica.promises[index] = ballot;
  const TimePoint deadline = get_now() + kWriteWaitTimeout;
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
