#include "server/replica/writer_check.h"

#include "protocol/access.h"
#include "protocol/heartbeat_timing.h"
#include "server/replica/layer_check.h"

namespace evac {
namespace {

bool may_write(const VolumeOwnership& volume, const RpcPeer& peer) {
  // The controllers can see the peer under another address.
  const std::string prefix = peer.identity->name + "@";
  const auto has_certificate = [&](const std::string& owner) { return owner.starts_with(prefix); };
  if (volume.owner.empty()) return std::ranges::none_of(volume.fenced_owners, has_certificate);
  return has_certificate(volume.owner) &&
         std::ranges::count(volume.fenced_owners, prefix + peer.host) == 0;
}

}  // namespace

bool is_untrusted_writer(const RpcPeer& peer) {
  return peer.identity && peer.identity->role == kClientRole;
}

Task<Result<void>> confirm_generation(ShardView& view, VolumeId volume, Generation generation) {
  const TimePoint deadline = get_now() + kRevisionDeliveryTimeout;
  while (true) {
    const VolumeOwnership* ownership = view.find_ownership(volume);
    if (ownership == nullptr || generation <= ownership->generation) co_return {};
    if (get_now() >= deadline) {
      co_return make_error(ErrorCode::unavailable,
                           "map revision={} lacks generation={} of volume={}", view.get_revision(),
                           generation, volume);
    }
    co_await view.wait_for_revision(Revision{std::to_underlying(view.get_revision()) + 1});
  }
}

Task<Result<void>> check_writer(const RequestTarget& target, const RpcPeer& peer,
                                const WriteBlockRequest& request) {
  ShardView& view = target.shard->view;
  const VolumeId id = request.header.extent.volume;
  const Generation generation = request.header.generation;
  EVAC_CO_TRY(co_await confirm_generation(view, id, generation));
  if (view.find_ownership(id) == nullptr) co_return {};
  if (generation == view.find_ownership(id)->generation && !target.is_stale()) {
    EVAC_CO_TRY(co_await check_open_layer(target, request.block.layer));
  }
  const VolumeOwnership* volume = view.find_ownership(id);
  // The replica was dropped during the wait.
  if (volume == nullptr) co_return make_error(ErrorCode::retry, "volume={} has no record", id);
  const Generation major{request.block.version.major};
  const bool is_valid = !volume->is_shared && may_write(*volume, peer) && major == generation &&
                        generation != Generation::none;
  if (is_valid) co_return {};
  // A claim keeps the generation of its activation, so this view can lack it.
  if (generation == volume->generation && major == generation && volume->owner.empty() &&
      volume->activated_client.starts_with(peer.identity->name + "@")) {
    co_return make_error(ErrorCode::unavailable,
                         "map revision={} lacks the claim of generation={} of volume={}",
                         view.get_revision(), generation, id);
  }
  co_return make_error(
      ErrorCode::fenced,
      "write refused: name={} is fenced from volume={} or does not own version={}; "
      "reconnect to write",
      peer.identity->name, id, request.block.version);
}

}  // namespace evac
