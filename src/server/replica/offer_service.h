#pragma once

#include "net/rpc/rpc_server.h"
#include "protocol/storage_messages.h"
#include "server/shard_state.h"

namespace evac {

/// Accepts the entries that clients offer while the shard hears from no controller.
class OfferService {
 public:
  explicit OfferService(ShardState& shard) : shard_(shard) {}

  void add_methods(RpcServer& server);

 private:
  Task<Result<OfferEntryRequest::Response>> offer_entry(const OfferEntryRequest& request,
                                                        const RpcServer::Peer& peer);
  Result<OfferEntryRequest::Response> accept_offer(const OfferEntryRequest& request);

  ShardState& shard_;
};

}  // namespace evac
