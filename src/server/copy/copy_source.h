#pragma once

#include <map>

#include "net/rpc/rpc_server.h"
#include "server/copy/probe_clock.h"
#include "server/copy/shared_scan.h"

namespace evac {

/// The batches that a shard has read for the targets of copies, until they are pulled or given up.
/// It must outlive the calls of its methods.
class CopySource {
 public:
  /// Reads the blocks of `request` once the disk has buffers for them, and keeps their data. Does
  /// not set the status of the response.
  Task<Result<FetchBlocksRequest::Response>> stage_batch(const FetchBlocksRequest& request,
                                                         const RpcServer::Peer& peer,
                                                         BlockStore& store);
  Task<Result<PullChunkRequest::Response>> pull_chunk(const PullChunkRequest& request,
                                                      const RpcServer::Peer& peer);
  Task<Result<RetainBatchesRequest::Response>> retain_batches(const RetainBatchesRequest& request,
                                                              const RpcServer::Peer& peer);
  /// The shard also uses it as a target.
  ProbeClock& get_probe_clock() { return probe_clock_; }

 private:
  struct Batch {
    RpcServer::Peer peer;
    TimePoint expiry_time;
    std::shared_ptr<BufferBudget::Lease> lease;
    std::vector<Buffer> blocks;
    size_t pulled_bytes = 0;
  };
  /// The connection number and the batch id.
  using BatchKey = std::pair<uint64_t, uint64_t>;

  Task<void> erase_abandoned_batches();

  std::map<DiskId, BufferBudget> budgets_;
  std::map<BatchKey, Batch> batches_;
  std::map<std::pair<DiskId, ExtentId>, SharedScan> scans_;
  ProbeClock probe_clock_;
  TaskScope expiry_;
};

}  // namespace evac
