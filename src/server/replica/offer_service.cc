#include "server/replica/offer_service.h"

#include "map/quorum.h"
#include "protocol/access.h"
#include "protocol/heartbeat_timing.h"
#include "server/membership.h"
#include "server/replica/offer_confirmation.h"
#include "server/replica/request_target.h"

namespace evac {
namespace {

bool has_replica(const ShardState& shard, VolumeId volume) {
  return std::ranges::any_of(shard.disks.get_hosted_disks(), [&](const auto& disk) {
    return std::ranges::any_of(disk->replicas,
                               [&](const auto& element) { return element.first.volume == volume; });
  });
}

}  // namespace

void OfferService::add_methods(RpcServer& server) {
  server.add_method(*this, &OfferService::offer_entry);
}

Task<Result<OfferEntryRequest::Response>> OfferService::offer_entry(
    const OfferEntryRequest& request, const RpcServer::Peer& peer) {
  if (!is_restricted(peer->identity)) co_return accept_offer(request);
  const VolumeId id = request.header.extent.volume;
  if (const std::string* name = shard_.view.find_volume_name(id)) {
    EVAC_CO_TRY(check_volume_access(peer->identity, *name));
  }
  ConfirmedOffer confirmed = EVAC_CO_TRY(co_await confirm_offer(shard_, request));
  EVAC_CO_TRY(check_volume_access(peer->identity, confirmed.volume.get_served_name()));
  const OfferEntryRequest::Response response = EVAC_CO_TRY(accept_offer(confirmed.offer));
  if (shard_.view.find_ownership(id) == nullptr) {
    shard_.view.adopt_volume(confirmed.volume, std::move(confirmed.encoded_volume));
  }
  co_return response;
}

Result<OfferEntryRequest::Response> OfferService::accept_offer(const OfferEntryRequest& request) {
  const ReplicaHeader& header = request.header;
  const std::shared_ptr<HostedDisk> disk = EVAC_TRY(find_serving_disk(shard_, header.disk));
  // An entry that is not newer than the view could create a replica again that the map has dropped.
  if (get_now() < shard_.view.get_advance_time() + kMapOutageTimeout ||
      header.map_revision <= shard_.view.get_revision()) {
    return make_error(ErrorCode::retry, "the entry of extent={} has to come from the map",
                      header.extent);
  }
  if (request.entry.epoch != header.epoch || !request.entry.has_member(disk->id)) {
    return make_error(ErrorCode::invalid_argument, "the entry does not name {} at epoch={}",
                      disk->id, header.epoch);
  }
  // A former writer must still need a member that the latest writer's reads have fenced. Every
  // write of the replica's own transition needs its whole write set.
  if (const auto found = disk->replicas.find(header.extent);
      found != disk->replicas.end() && found->second->entry.next != request.entry.current &&
      !share_majority(request.entry.current, found->second->entry.current)) {
    return make_error(ErrorCode::retry, "the cutover of extent={} has to come from the map",
                      header.extent);
  }
  if (has_former_membership(*disk, header.extent, request.entry)) {
    return make_error(ErrorCode::retry, "the rejoin of extent={} has to come from the map",
                      header.extent);
  }
  // The map sends the changes of a volume's record only to the shards that have a replica of it.
  if (!has_replica(shard_, header.extent.volume)) shard_.view.erase_volume(header.extent.volume);
  // The fence of a former writer was confirmed without the write sets of later entries.
  shard_.view.raise_generation(header.extent.volume, header.generation);
  disk->apply_offer(header.extent, request.entry, header.map_revision);
  return OfferEntryRequest::Response{};
}

}  // namespace evac
