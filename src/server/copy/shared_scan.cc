#include "server/copy/shared_scan.h"

namespace evac {
namespace {

/// Longer than a target on a loaded hard disk takes from one batch to its next request.
constexpr Duration kReaderTimeout = 1s;
/// A target that is further ahead does not wait, because it soon is a second copy.
constexpr size_t kMaximumLeadBlocks = 8 * BufferBudget::kBatchBlocks;

}  // namespace

Task<SourceBatch> read_source_batch(const FetchBlocksRequest& request, BufferBudget& budget,
                                    BlockStore& store, std::function<bool()> is_abandoned) {
  SourceBatch batch;
  batch.lease = std::make_shared<BufferBudget::Lease>(
      co_await budget.acquire_lease(request.priority, request.indices.size()));
  if (is_abandoned && is_abandoned()) co_return batch;
  std::vector<uint32_t> indices = request.indices;
  indices.resize(std::min(indices.size(), BufferBudget::get_block_count(*batch.lease)));
  batch.index_count = indices.size();
  batch.blocks =
      co_await store.read_blocks(request.header.extent, std::move(indices), request.priority);
  co_return batch;
}

Task<SourceBatch> SharedScan::read_batch(uint64_t reader, const FetchBlocksRequest& request,
                                         BufferBudget& budget, BlockStore& store) {
  Reader& self = readers_[reader];
  self.remaining_count = request.shared_remaining_count;
  ++self.request_count;
  advanced_.notify_all();
  const ScopeExit leave([&] {
    --self.request_count;
    self.expiry_time = get_now() + kReaderTimeout;
    advanced_.notify_all();
  });
  const auto is_behind = [&](const auto& other) {
    const size_t count = other.second.remaining_count;
    return other.second.is_active() && count > self.remaining_count &&
           count <= self.remaining_count + kMaximumLeadBlocks;
  };
  const TimePoint deadline = get_now() + kReaderTimeout;
  SourceBatch batch;
  while ((batch = find_prefix(request, store)).index_count == 0) {
    if (is_reading_ || (get_now() < deadline && std::ranges::any_of(readers_, is_behind))) {
      co_await advanced_.wait_until(is_reading_ ? TimePoint::max() : deadline);
      continue;
    }
    // Scans that waited for buffers while they held some would deadlock.
    last_batch_ = {};
    is_reading_ = true;
    const ScopeExit end_reading([&] { is_reading_ = false; });
    batch = last_batch_ = co_await read_source_batch(request, budget, store);
    expiry_.cancel_all();
    expiry_.spawn(expire_last_batch());
    break;
  }
  self.remaining_count -= std::min(self.remaining_count, batch.index_count);
  co_return batch;
}

Task<void> SharedScan::expire_last_batch() {
  co_await sleep_for(kReaderTimeout);
  last_batch_ = {};
}

bool SharedScan::is_idle() const {
  return std::ranges::none_of(readers_,
                              [](const auto& reader) { return reader.second.is_active(); });
}

SourceBatch SharedScan::find_prefix(const FetchBlocksRequest& request,
                                    const BlockStore& store) const {
  SourceBatch prefix;
  for (const uint32_t index : request.indices) {
    const auto block = std::ranges::find(last_batch_.blocks, index, &Block::index);
    if (block == last_batch_.blocks.end() ||
        block->version != store.get_block_info(request.header.extent, index).version) {
      break;
    }
    prefix.blocks.push_back(*block);
    prefix.lease = last_batch_.lease;
  }
  prefix.index_count = prefix.blocks.size();
  return prefix;
}

}  // namespace evac
