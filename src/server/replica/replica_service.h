#pragma once

#include "protocol/range_messages.h"
#include "protocol/settling_messages.h"
#include "server/replica/disk_request_runner.h"
#include "server/replica/read_ahead_cache.h"
#include "server/replica/tied_reads.h"

namespace evac {

/// Serves the requests to a shard's replicas; see "Replicas" in docs/protocol.md.
class ReplicaService {
 public:
  ReplicaService(ShardState& shard, RpcServer& server);

 private:
  /// A request's replica. `replica` is null if the disk is no member.
  struct Target {
    bool is_stale() const { return !replica || replica->entry.epoch != epoch; }

    std::shared_ptr<HostedDisk> disk;
    ExtentId extent;
    std::shared_ptr<Replica> replica;
    Epoch epoch = Epoch::none;
  };

  /// `peer` may be omitted for a method that restricted clients cannot call.
  Task<Result<Target>> admit_request(const ReplicaHeader& header, const RpcPeer* peer = nullptr);
  Result<std::shared_ptr<HostedDisk>> find_serving_disk(DiskId id) const;
  Result<void> validate_index(uint32_t index) const;
  Result<void> validate_blocks(uint32_t first_index, size_t block_count,
                               uint32_t maximum_count) const;
  /// `writes` differ only in their blocks, which have consecutive indices.
  Task<Result<WriteBlockRequest::Response>> write_blocks(std::span<const WriteBlockRequest> writes,
                                                         const RpcPeer& peer);
  Task<Result<WriteBlockRequest::Response>> store_blocks(const Target& target,
                                                         std::span<const WriteBlockRequest> writes,
                                                         SpaceClass space_class);
  ReplicaStatus make_status(const Target& target) const;
  ReplicaStatus make_current_status(const Target& target) const;

  Task<Result<ReadBlockRequest::Response>> read_block(const ReadBlockRequest& request,
                                                      const RpcServer::Peer& peer);
  Task<Result<WriteBlockRequest::Response>> write_block(const WriteBlockRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<ReadRangeRequest::Response>> read_range(const ReadRangeRequest& request,
                                                      const RpcServer::Peer& peer);
  Task<Result<WriteRangeRequest::Response>> write_range(const WriteRangeRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<PrefetchBlocksRequest::Response>> prefetch_blocks(
      const PrefetchBlocksRequest& request, const RpcServer::Peer& peer);
  Task<Result<RepairBlockRequest::Response>> repair_block(const RepairBlockRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<SettleBlockRequest::Response>> settle_block(const SettleBlockRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<PrepareBlockRequest::Response>> prepare_block(const PrepareBlockRequest& request);
  Task<Result<AcceptBlockRequest::Response>> accept_block(const AcceptBlockRequest& request);
  Task<Result<OfferEntryRequest::Response>> offer_entry(const OfferEntryRequest& request,
                                                        const RpcServer::Peer& peer);
  Result<OfferEntryRequest::Response> accept_offer(const OfferEntryRequest& request);
  Task<Result<GetTableRequest::Response>> get_table(const GetTableRequest& request,
                                                    const RpcServer::Peer& peer);
  Task<Result<FetchBlocksRequest::Response>> fetch_blocks(const FetchBlocksRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<SynchronizeRequest::Response>> synchronize(const SynchronizeRequest& request);
  Task<Result<CheckExtentRequest::Response>> check_extent(const CheckExtentRequest& request);
  Task<Result<ListExtentsRequest::Response>> list_extents(const ListExtentsRequest& request);
  Task<Result<EmptyResponse>> inject_faults(const InjectFaultsRequest& request);

  ShardState& shard_;
  uint64_t write_sequence_ = 0;
  TiedReads tied_reads_;
  ReadAheadCache read_ahead_{shard_};
  DiskRequestRunner disk_requests_;
};

}  // namespace evac
