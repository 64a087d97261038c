#include "server/copy/shared_scan.h"

#include "server/record_identity.h"

namespace evac {
namespace {

/// Longer than a target on a loaded hard disk takes from one batch to its next request.
constexpr Duration kReaderTimeout = 1s;
/// A target that is further ahead does not wait, because it soon is a second copy.
constexpr size_t kMaximumLeadBlocks = 8 * BufferBudget::kBatchBlocks;

}  // namespace

Task<std::vector<Block>> read_requested_blocks(const FetchBlocksRequest& request, size_t count,
                                               BlockStore& store) {
  const ExtentId extent = request.header.extent;
  std::vector<VersionAddress> addresses(count);
  for (size_t position = 0; position < count; ++position) {
    addresses[position] = request.get_address(position);
  }
  std::vector<Block> blocks;
  blocks.reserve(count);
  for (std::optional<Block>& block :
       co_await store.read_versions(extent, std::move(addresses), request.priority)) {
    // A copy would store a hole as zeros at the floor, which can outrank data in a higher layer.
    if (block && (request.limits.empty() ||
                  !is_hole(describe_block(*block), store.get_version_floor(extent)))) {
      blocks.push_back(*std::move(block));
    }
  }
  co_return blocks;
}

Task<SourceBatch> read_source_batch(const FetchBlocksRequest& request, BufferBudget& budget,
                                    BlockStore& store, std::function<bool()> is_abandoned) {
  SourceBatch batch;
  batch.lease = std::make_shared<BufferBudget::Lease>(
      co_await budget.acquire_lease(request.priority, request.indices.size()));
  if (is_abandoned && is_abandoned()) co_return batch;
  batch.index_count = std::min(request.indices.size(), BufferBudget::get_block_count(*batch.lease));
  batch.blocks = co_await read_requested_blocks(request, batch.index_count, store);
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
  for (size_t position = 0; position < request.indices.size(); ++position) {
    const auto [index, limit] = request.get_address(position);
    const BlockInfo stored = store.get_version_info(request.header.extent, index, limit);
    const auto block = std::ranges::find_if(
        last_batch_.blocks, [&](const Block& read) { return is_same_record(read, stored); });
    if (block == last_batch_.blocks.end()) break;
    prefix.blocks.push_back(*block);
    prefix.lease = last_batch_.lease;
  }
  prefix.index_count = prefix.blocks.size();
  return prefix;
}

}  // namespace evac
