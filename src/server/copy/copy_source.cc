#include "server/copy/copy_source.h"

#include "net/rpc/rpc_client.h"

namespace evac {
namespace {

/// A target that lost power or is cut off closes no connection, and must not keep the buffers.
constexpr Duration kBatchTimeout = 4 * kRetainInterval;

std::unexpected<Error> make_missing_batch_error(uint64_t batch_id) {
  return make_error(ErrorCode::not_found, "batch_id={} is not staged, or has expired", batch_id);
}

}  // namespace

Task<Result<FetchBlocksRequest::Response>> CopySource::stage_batch(
    const FetchBlocksRequest& request, const RpcServer::Peer& peer, BlockStore& store) {
  const BatchKey key{peer->connection_number, request.batch_id};
  batches_[key] = {peer, get_now() + kBatchTimeout};
  if (expiry_.is_empty()) expiry_.spawn(erase_abandoned_batches());
  BufferBudget& budget = budgets_[request.header.disk];
  const auto is_abandoned = [&] { return !batches_.contains(key); };
  SourceBatch batch =
      co_await (request.shared_remaining_count == 0
                    ? read_source_batch(request, budget, store, is_abandoned)
                    : scans_[{request.header.disk, request.header.extent}].read_batch(
                          peer->connection_number, request, budget, store));
  FetchBlocksRequest::Response response;
  response.deferred_count = request.indices.size() - batch.index_count;
  response.blocks = std::move(batch.blocks);
  const auto found = batches_.find(key);
  if (found == batches_.end()) co_return make_missing_batch_error(request.batch_id);

  std::vector<Buffer> staged;
  for (uint32_t position = 0; position < response.blocks.size(); ++position) {
    if (response.blocks[position].data.empty()) continue;
    staged.push_back(std::exchange(response.blocks[position].data, {}));
    response.staged_positions.push_back(position);
  }
  found->second.lease = std::move(batch.lease);
  found->second.blocks = std::move(staged);
  if (response.staged_positions.empty()) batches_.erase(found);
  co_return response;
}

Task<Result<PullChunkRequest::Response>> CopySource::pull_chunk(const PullChunkRequest& request,
                                                                const RpcServer::Peer& peer) {
  const auto found = batches_.find({peer->connection_number, request.batch_id});
  if (found == batches_.end()) co_return make_missing_batch_error(request.batch_id);
  Batch& batch = found->second;
  const size_t batch_size = batch.blocks.size() * kBlockSize;
  const size_t end = size_t{request.offset} + request.size;
  if (end > batch_size) {
    co_return make_error(ErrorCode::invalid_argument, "offset={} size={} exceeds batch_size={}",
                         request.offset, request.size, batch_size);
  }
  PullChunkRequest::Response response;
  for (size_t offset = request.offset; offset < end; offset += response.chunks.back().size()) {
    const size_t size = std::min<size_t>(end - offset, kBlockSize - offset % kBlockSize);
    response.chunks.push_back(batch.blocks[offset / kBlockSize].slice(offset % kBlockSize, size));
  }
  batch.pulled_bytes += request.size;
  if (batch.pulled_bytes >= batch_size) batches_.erase(found);
  co_return response;
}

Task<Result<RetainBatchesRequest::Response>> CopySource::retain_batches(
    const RetainBatchesRequest& request, const RpcServer::Peer& peer) {
  auto batch = batches_.lower_bound({peer->connection_number, 0});
  while (batch != batches_.end() && batch->first.first == peer->connection_number) {
    batch->second.expiry_time = get_now() + kBatchTimeout;
    const bool is_retained = std::ranges::count(request.batch_ids, batch->first.second) > 0;
    batch = is_retained ? std::next(batch) : batches_.erase(batch);
  }
  probe_clock_.record_peer_time(request.probe_time);
  co_return RetainBatchesRequest::Response{probe_clock_.get_time()};
}

Task<void> CopySource::erase_abandoned_batches() {
  while (!batches_.empty() || !scans_.empty()) {
    co_await sleep_for(kKeepaliveInterval);
    std::erase_if(scans_, [](const auto& scan) { return scan.second.is_idle(); });
    std::erase_if(batches_, [](const auto& element) {
      return !element.second.peer->is_connected || get_now() > element.second.expiry_time;
    });
  }
}

}  // namespace evac
