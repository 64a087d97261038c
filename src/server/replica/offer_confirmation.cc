#include "server/replica/offer_confirmation.h"

#include "map/map_keys.h"

namespace evac {
namespace {

/// Needs no controller. Returns null if the address of `disk` is unknown.
RpcClient* find_connection(ShardState& shard, DiskId disk) {
  if (RpcClient* connection = shard.directory.find_connection(disk)) return connection;
  const std::string* address = shard.addresses ? shard.addresses->find_address(disk) : nullptr;
  return address != nullptr ? &shard.connections.get_client(*address) : nullptr;
}

}  // namespace

Task<Result<ConfirmedOffer>> confirm_offer(ShardState& shard, OfferEntryRequest offer) {
  std::optional<GetTableRequest::Response> confirmation;
  size_t pending_count = 0;
  Signal answered;
  const auto ask_member = [&](DiskId member, RpcClient* connection) -> Task<void> {
    // A request without an epoch is stale, so the answer holds the member's entry.
    const GetTableRequest request{.header = {member, offer.header.extent},
                                  .needs_volume_record = true};
    const auto response = co_await connection->call(request);
    if (response && response->status.newer_entry && !response->volume_record.empty() &&
        response->status.newer_entry->epoch == offer.header.epoch) {
      confirmation = *response;
    }
    --pending_count;
    answered.notify_all();
  };
  TaskScope requests;
  for (const DiskId member : offer.entry.get_active_members()) {
    RpcClient* connection = find_connection(shard, member);
    if (member == offer.header.disk || connection == nullptr) continue;
    ++pending_count;
    requests.spawn(ask_member(member, connection));
  }
  while (!confirmation && pending_count > 0) co_await answered.wait();
  if (!confirmation) {
    co_return make_error(ErrorCode::retry, "no member confirms epoch={} of extent={}",
                         offer.header.epoch, offer.header.extent);
  }
  offer.entry = *confirmation->status.newer_entry;
  offer.header.map_revision = confirmation->status.map_revision;
  offer.header.generation = confirmation->status.generation;
  VolumeRecord volume = EVAC_CO_TRY(decode_record<VolumeRecord>(confirmation->volume_record));
  co_return ConfirmedOffer{std::move(offer), std::move(volume),
                           std::move(confirmation->volume_record)};
}

}  // namespace evac
