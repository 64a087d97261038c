#include "client/read_ahead.h"

#include "protocol/range_messages.h"

namespace evac {
namespace {

/// Random requests, even on a small volume, practically never form a stream of this size, and
/// neither does a file of one image.
constexpr uint64_t kMinimumStreamBytes = kMiB;
constexpr uint64_t kMinimumStreamRequests = 3;
constexpr Duration kStreamTimeout = 10s;
/// The window is at most this multiple of what the stream has read, which bounds the waste.
constexpr uint64_t kWindowFactor = 8;
constexpr uint64_t kMaximumWindowBlocks = 96 * kMiB / kBlockSize;
/// A window holds a chunk for each replica, because scattered blocks need the seeks of all disks.
constexpr uint64_t kChunksPerExtent = kReplicaCount;
/// Otherwise a window on few disks would evict its own blocks.
constexpr size_t kMaximumBlocksPerDisk = PrefetchBlocksRequest::kBlocksPerDisk * 3 / 4;
/// Covers the window, and the requests in progress behind it.
constexpr size_t kMaximumChunkCount = 256;

Task<void> send_prefetch(ClientContext& context, PrefetchBlocksRequest request,
                         ReplicaSelector::PendingRead /*pending*/) {
  const DiskId disk = request.header.disk;
  const auto response = co_await context.directory.call(request);
  if (response && !response->status.is_stale)
    context.selector.record_status(disk, response->status);
}

}  // namespace

bool ReadAhead::Stream::is_sequential() const {
  return byte_count >= kMinimumStreamBytes && request_count >= kMinimumStreamRequests &&
         get_now() < request_time + kStreamTimeout;
}

bool ReadAhead::Stream::is_continued_by(ByteRange request) const {
  if (request.offset == end_offset) return true;
  // File systems leave gaps between files, and concurrent requests overtake each other.
  const uint64_t distance =
      std::max(request.offset, end_offset) - std::min(request.offset, end_offset);
  return is_sequential() && distance <= std::min(byte_count, kMaximumWindowBlocks * kBlockSize / 8);
}

size_t ReadAhead::Stream::count_unread_blocks(DiskId disk) const {
  size_t count = 0;
  for (const Chunk& chunk : chunks) {
    if (chunk.disk == disk && chunk.last_block_number >= end_offset / kBlockSize)
      count += chunk.range.block_count;
  }
  return count;
}

const ReadAhead::Chunk* ReadAhead::Stream::find_chunk(uint32_t extent_index,
                                                      uint32_t block_index) const {
  const auto found = std::find_if(chunks.rbegin(), chunks.rend(), [&](const Chunk& chunk) {
    return chunk.range.extent_index == extent_index &&
           block_index - chunk.range.first_index < chunk.range.block_count;
  });
  return found != chunks.rend() ? &*found : nullptr;
}

ReadAhead::Stream& ReadAhead::select_stream(ByteRange request) {
  for (Stream& stream : streams_) {
    if (stream.is_continued_by(request)) return stream;
  }
  if (streams_.size() < kStreamCount) streams_.emplace_back();
  Stream& oldest = *std::ranges::min_element(streams_, {}, [](const Stream& stream) {
    return std::pair(stream.is_sequential(), stream.request_time);
  });
  return oldest = {.end_offset = request.offset};
}

void ReadAhead::record_request(ByteRange request, uint64_t volume_size, Layer limit) {
  if (request.length == 0) return;
  Stream& stream = select_stream(request);
  if (std::exchange(stream.limit, limit) != limit)
    stream = {.end_offset = request.offset, .limit = limit};
  const uint64_t end_offset = request.offset + request.length;
  if (end_offset <= stream.end_offset) return;
  stream.byte_count += std::min(request.length, end_offset - stream.end_offset);
  stream.end_offset = end_offset;
  stream.request_time = get_now();
  ++stream.request_count;
  stream.next_block = std::max(stream.next_block, request.offset / kBlockSize);
  if (stream.is_sequential()) extend_window(stream, volume_size);
}

void ReadAhead::extend_window(Stream& stream, uint64_t volume_size) {
  const uint64_t width = layout_.get_stripe_width();
  const uint64_t window_blocks =
      std::min(kWindowFactor * stream.byte_count / kBlockSize, kMaximumWindowBlocks);
  const auto chunk_blocks = static_cast<uint32_t>(
      std::clamp<uint64_t>(std::bit_ceil(window_blocks / (kChunksPerExtent * width)),
                           kMaximumRangeBlocks, PrefetchBlocksRequest::kMaximumBlocks));
  const uint64_t end_block = std::min(stream.end_offset / kBlockSize + window_blocks,
                                      divide_rounding_up(volume_size, kBlockSize));
  while (stream.next_block < end_block) {
    const ExtentRange run = layout_.find_run(stream.next_block, chunk_blocks);
    const Chunk* chunk = stream.find_chunk(run.extent_index, run.first_index);
    if (chunk == nullptr) {
      // The chunk continues into the next stripes of the extent, and ends where a range does.
      const uint32_t end_index =
          std::min(run.first_index / kMaximumRangeBlocks * kMaximumRangeBlocks + chunk_blocks,
                   layout_.count_extent_blocks(run.extent_index, volume_size));
      const ExtentRange range{run.extent_index, run.first_index, end_index - run.first_index};
      const DiskId disk = start_prefetch(stream, range);
      // The next request tries again. A new client does not know yet what its disks are.
      if (disk == DiskId::none) return;
      if (stream.chunks.size() == kMaximumChunkCount) stream.chunks.erase(stream.chunks.begin());
      chunk = &stream.chunks.emplace_back(
          range, disk, layout_.get_block_number({run.extent_index, end_index - 1}));
    }
    stream.next_block += std::min(
        run.block_count, chunk->range.first_index + chunk->range.block_count - run.first_index);
  }
}

DiskId ReadAhead::start_prefetch(const Stream& stream, ExtentRange range) {
  const ExtentCache::Entry observed = cache_.find_entry(range.extent_index);
  if (!observed) return DiskId::none;
  const ExtentEntry& entry = observed->entry;
  ReplicaSelector& selector = context_.selector;
  DiskList disks = selector.rank_disks({entry.current.begin(), entry.current.end()});
  const auto best = std::ranges::find_if(disks, [&](DiskId disk) {
    return selector.is_usable(disk) &&
           stream.count_unread_blocks(disk) + range.block_count <= kMaximumBlocksPerDisk;
  });
  if (best == disks.end() || !selector.is_rotational(*best)) return DiskId::none;
  const DiskId disk = *best;
  ReplicaHeader header{disk, {volume_, range.extent_index}, entry.epoch, observed->revision};
  header.limit = stream.limit;
  prefetches_.spawn(send_prefetch(context_, {header, range.first_index, range.block_count},
                                  selector.count_read(disk)));
  return disk;
}

DiskId ReadAhead::find_prefetching_disk(uint32_t extent_index, uint32_t block_index) const {
  const Stream* latest = nullptr;
  DiskId disk = DiskId::none;
  for (const Stream& stream : streams_) {
    if (!stream.is_sequential() ||
        (latest != nullptr && latest->request_time > stream.request_time))
      continue;
    if (const Chunk* chunk = stream.find_chunk(extent_index, block_index)) {
      latest = &stream;
      disk = chunk->disk;
    }
  }
  return disk;
}

}  // namespace evac
