#pragma once

#include "net/rpc/rpc_server.h"
#include "protocol/storage_messages.h"
#include "server/replica/request_target.h"
#include "server/shard_view.h"

/// A peer with a `client` certificate is not trusted to state its generation, so the map has to
/// confirm it; see "Replicas" in docs/design/protocol.md.
namespace evac {

bool is_untrusted_writer(const RpcPeer& peer);

/// Waits briefly until the shard's copy of the volume's record has reached `generation`.
Task<Result<void>> confirm_generation(ShardView& view, VolumeId volume, Generation generation);

/// Refuses, as ErrorCode::fenced, a write whose sender or version does not belong to
/// the volume's owner, or whose layer the other members know as sealed.
Task<Result<void>> check_writer(const RequestTarget& target, const RpcPeer& peer,
                                const WriteBlockRequest& request);

}  // namespace evac
