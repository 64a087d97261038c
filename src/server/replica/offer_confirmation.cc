#include "server/replica/offer_confirmation.h"

namespace evac {

Task<Result<OfferEntryRequest>> confirm_offer(ShardState& shard, OfferEntryRequest offer) {
  std::optional<ReplicaStatus> confirmation;
  size_t pending_count = 0;
  Signal answered;
  const auto ask_member = [&](DiskId member) -> Task<void> {
    // A request without an epoch is stale, so the answer holds the member's entry.
    const auto response =
        co_await shard.directory.call(GetTableRequest{{member, offer.header.extent}});
    if (response && response->status.newer_entry &&
        response->status.newer_entry->epoch == offer.header.epoch) {
      confirmation = response->status;
    }
    --pending_count;
    answered.notify_all();
  };
  TaskScope requests;
  for (const DiskId member : offer.entry.get_active_members()) {
    if (member == offer.header.disk || shard.directory.find_connection(member) == nullptr) continue;
    ++pending_count;
    requests.spawn(ask_member(member));
  }
  while (!confirmation && pending_count > 0) co_await answered.wait();
  if (!confirmation) {
    co_return make_error(ErrorCode::retry, "no member confirms epoch={} of extent={}",
                         offer.header.epoch, offer.header.extent);
  }
  offer.entry = *confirmation->newer_entry;
  offer.header.map_revision = confirmation->map_revision;
  co_return offer;
}

}  // namespace evac
