#pragma once

#include <set>

#include "controller/fleet/fleet.h"
#include "controller/fleet/shard_caller.h"

namespace evac {

/// Sends `request` to the shards of the available ones of `disks`, and passes each response to
/// `consume`. Returns the failure of a shard, if any, once all have answered or timed out.
template <typename Request, typename Consumer>
Task<Result<void>> survey_shards(const Fleet& fleet, ShardCaller& caller, std::vector<DiskId> disks,
                                 Request request, Consumer consume) {
  constexpr size_t kShardsInParallel = 256;
  constexpr Duration kTimeout = 1s;
  std::set<std::string> unique_addresses;
  for (const DiskId id : disks) {
    const FleetDisk& disk = fleet.get_disk(id);
    if (fleet.is_available(disk)) unique_addresses.insert(disk.record.address);
  }
  const std::vector addresses(unique_addresses.begin(), unique_addresses.end());
  const auto call_shard = [&](const std::string& address) -> Task<Result<void>> {
    const Frame frame = EVAC_CO_TRY(co_await run_with_timeout(
        kTimeout, caller.exchange_frames(address, std::to_underlying(Request::kMethod),
                                         encode_message(request), TimePoint::min())));
    consume(EVAC_CO_TRY(decode_value<typename Request::Response>(frame.body)));
    co_return {};
  };
  Result<void> status;
  EVAC_CO_TRY(co_await run_concurrently(
      addresses.size(), kShardsInParallel, [&](size_t index) -> Task<Result<void>> {
        if (const Result<void> result = co_await call_shard(addresses[index]); !result) {
          status = make_error(ErrorCode::retry, "the shard at address={} did not answer: {}",
                              addresses[index], result.error().message);
        }
        co_return {};
      }));
  co_return status;
}

}  // namespace evac
