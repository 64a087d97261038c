#include "server/copy/remote_batch.h"

namespace evac {
namespace {

/// The checksums of this many blocks take about 0.1 ms.
constexpr size_t kBatchBlocksPerRound = 16;

}  // namespace

Task<Result<size_t>> RemoteBatch::stage_blocks(FetchBlocksRequest request) {
  request.batch_id = id_;
  auto response = EVAC_CO_TRY(co_await link_.get_connection().call(request));
  if (response.status.is_stale) co_return make_error(ErrorCode::retry, "the entry is outdated");
  for (size_t position = 0;
       position < request.indices.size() && request_positions_.size() < response.blocks.size();
       ++position) {
    const Block& block = response.blocks[request_positions_.size()];
    const auto [index, limit] = request.get_address(position);
    if (block.index == index && block.layer <= limit) request_positions_.push_back(position);
  }
  if (response.deferred_count >= request.indices.size() ||
      request_positions_.size() < response.blocks.size() ||
      std::ranges::any_of(response.staged_positions,
                          [&](uint32_t position) { return position >= response.blocks.size(); })) {
    co_return make_error(ErrorCode::corrupt, "batch_id={} does not match its request", id_);
  }
  blocks_ = std::move(response.blocks);
  needs_data_.resize(blocks_.size());
  for (const uint32_t position : response.staged_positions) needs_data_[position] = true;
  layers_revision_ = response.status.layers_revision;
  is_staged_ = true;
  co_return request.indices.size() - response.deferred_count;
}

Task<Result<std::vector<Block>>> RemoteBatch::pull_blocks(PullOptions options) {
  const size_t limit = std::min(blocks_.size(), pulled_count_ + options.maximum_block_count);
  size_t end = pulled_count_;
  BatchAllocator allocator((limit - pulled_count_) * kBlockSize);
  TaskScope pulls;
  while (status_ && end < limit && (end == pulled_count_ || get_now() < options.deadline)) {
    const Buffer segment = allocate_segment(allocator, end, limit);
    for (size_t offset = 0; status_ && offset < segment.size();) {
      CopyWindow::Grant grant =
          co_await link_.get_window().acquire_chunk(options.priority, segment.size() - offset);
      const size_t size = CopyWindow::get_size(grant);
      pulls.spawn(pull_chunk(requested_bytes_, segment.slice(offset, size), std::move(grant),
                             options.delay_limit));
      offset += size;
      requested_bytes_ += size;
    }
  }
  co_await pulls.join();
  EVAC_CO_TRY(status_);

  std::vector<Block> blocks;
  for (; pulled_count_ < end; ++pulled_count_) {
    const Block& block = blocks.emplace_back(std::move(blocks_[pulled_count_]));
    if (!is_intact(block)) {
      co_return make_error(ErrorCode::corrupt, "block_index={} arrived damaged", block.index);
    }
    if (blocks.size() % kBatchBlocksPerRound == 0) co_await yield_round();
  }
  co_return blocks;
}

Buffer RemoteBatch::allocate_segment(BatchAllocator& allocator, size_t& end, size_t limit) {
  const size_t start = end;
  size_t size = 0;
  for (; end < limit && size < CopyWindow::kMaximumChunkSize; ++end) {
    if (needs_data_[end]) size += kBlockSize;
  }
  Buffer segment = allocator.allocate_buffer(size);
  for (size_t position = start, offset = 0; position < end; ++position) {
    if (!needs_data_[position]) continue;
    blocks_[position].data = segment.slice(offset, kBlockSize);
    offset += kBlockSize;
  }
  return segment;
}

Task<void> RemoteBatch::pull_chunk(uint32_t offset, Buffer destination, CopyWindow::Grant grant,
                                   DelayLimit delay_limit) {
  const TimePoint start_time = get_now();
  // A response of another size leaves `destination` unwritten, which fails the checksums.
  const auto response = co_await link_.get_connection().call(
      PullChunkRequest{id_, offset, static_cast<uint32_t>(destination.size())},
      destination.get_span());
  if (response) {
    link_.get_window().record_round_trip(destination.size(), get_now() - start_time, delay_limit);
  } else if (status_) {
    status_ = std::unexpected(response.error());
  }
  grant.reset();
}

}  // namespace evac
