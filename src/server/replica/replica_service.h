#pragma once

#include "server/replica/disk_request_runner.h"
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
  Task<Result<WriteBlockRequest::Response>> store_block(const Target& target,
                                                        const WriteBlockRequest& request);
  ReplicaStatus make_status(const Target& target) const;
  ReplicaStatus make_current_status(const Target& target) const;

  Task<Result<ReadBlockRequest::Response>> read_block(const ReadBlockRequest& request,
                                                      const RpcServer::Peer& peer);
  Task<Result<WriteBlockRequest::Response>> write_block(const WriteBlockRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<RepairBlockRequest::Response>> repair_block(const RepairBlockRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<OfferEntryRequest::Response>> offer_entry(const OfferEntryRequest& request,
                                                        const RpcServer::Peer& peer);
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
  DiskRequestRunner disk_requests_;
};

}  // namespace evac
