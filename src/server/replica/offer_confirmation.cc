#include "server/replica/offer_confirmation.h"

#include "map/map_keys.h"
#include "server/replica/member_records.h"

namespace evac {

Task<Result<ConfirmedOffer>> confirm_offer(ShardState& shard, OfferEntryRequest offer) {
  std::optional<GetTableRequest::Response> confirmation;
  const auto add_record = [&](DiskId /*member*/, const GetTableRequest::Response& response) {
    if (response.status.newer_entry->epoch == offer.header.epoch) confirmation = response;
    return confirmation.has_value();
  };
  co_await query_member_records(shard, offer.header.extent, offer.entry, offer.header.disk,
                                add_record);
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
