#pragma once

#include "protocol/range_messages.h"
#include "protocol/replica_round.h"

namespace evac {

/// Like ReplicaRound::send. A range of one block becomes a ReadBlockRequest, which every server
/// knows. A response that does not answer for exactly the requested blocks is dropped.
template <typename Callback>
void send_range_read(ReplicaRound& round, DiskId disk, const ReadRangeRequest& request,
                     Callback on_response, std::span<std::byte> destination = {}) {
  const uint32_t block_count = request.range.count_blocks();
  if (block_count > 1) {
    const auto accept_range = [block_count, on_response](ReadRangeRequest::Response& response) {
      if (response.answers.size() == block_count) on_response(response);
    };
    return round.send(disk, request, accept_range, destination);
  }
  const auto accept_block = [on_response](ReadBlockRequest::Response& single) {
    ReadRangeRequest::Response response{
        std::move(single.status), {}, single.is_cancelled, single.is_rotational};
    response.answers.push_back({single.has_content, std::move(single.block), single.ballot_state});
    on_response(response);
  };
  round.send(disk,
             ReadBlockRequest{{},
                              request.index,
                              request.is_version_only,
                              request.range,
                              request.tie_id,
                              request.detail},
             accept_block, destination);
}

/// Returns the blocks of a run. `data` has `block_count` blocks, or is empty for zeros.
inline std::vector<Block> make_run_blocks(uint32_t first_index, uint32_t block_count,
                                          Version version, const Buffer& data) {
  std::vector<Block> blocks;
  blocks.reserve(block_count);
  for (uint32_t position = 0; position < block_count; ++position) {
    Block& block = blocks.emplace_back(first_index + position, version);
    if (data.empty()) continue;
    block.data = data.slice(position * kBlockSize, kBlockSize);
    set_checksums(block);
  }
  return blocks;
}

/// Like send_range_read, for a write.
template <typename Callback>
void send_range_write(ReplicaRound& round, DiskId disk, const WriteRangeRequest& request,
                      Callback on_response) {
  if (request.blocks.size() > 1) return round.send(disk, request, on_response);
  round.send(disk, WriteBlockRequest{{}, request.blocks[0]}, on_response);
}

}  // namespace evac
