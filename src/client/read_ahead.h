#pragma once

#include <vector>

#include "client/extent_cache.h"
#include "map/volume_layout.h"

namespace evac {

/// Detects the sequential readers of one volume, and asks replicas on hard disks to prefetch what
/// they will read. It affects only latency; see docs/design/large-requests.md.
class ReadAhead {
 public:
  ReadAhead(ClientContext& context, const ExtentCache& cache, VolumeId volume,
            const VolumeLayout& layout)
      : context_(context), cache_(cache), volume_(volume), layout_(layout) {}

  /// Call it once for each request, before its blocks are read.
  void record_request(ByteRange request, uint64_t volume_size, Layer limit = kHeadLimit);
  /// Returns the disk that was asked to prefetch the block, or DiskId::none.
  DiskId find_prefetching_disk(uint32_t extent_index, uint32_t block_index) const;

 private:
  static constexpr size_t kStreamCount = 16;

  struct Chunk {
    ExtentRange range;
    DiskId disk = DiskId::none;
    uint64_t last_block_number = 0;
  };

  /// Requests of which each starts where the previous one has ended.
  struct Stream {
    bool is_sequential() const;
    bool is_continued_by(ByteRange request) const;
    /// Counts the blocks of the chunks on `disk` that the stream has not passed.
    size_t count_unread_blocks(DiskId disk) const;
    const Chunk* find_chunk(uint32_t extent_index, uint32_t block_index) const;

    uint64_t end_offset = 0;
    uint64_t byte_count = 0;
    uint64_t request_count = 0;
    TimePoint request_time = TimePoint::min();
    /// The blocks below this number have been prefetched or read.
    uint64_t next_block = 0;
    /// The latest prefetches, oldest first.
    std::vector<Chunk> chunks;
    /// Of the snapshot that it reads, or kHeadLimit.
    Layer limit = kHeadLimit;
  };

  Stream& select_stream(ByteRange request);
  void extend_window(Stream& stream, uint64_t volume_size);
  /// Returns the disk that it has asked, or DiskId::none.
  DiskId start_prefetch(const Stream& stream, ExtentRange range);

  ClientContext& context_;
  const ExtentCache& cache_;
  VolumeId volume_;
  VolumeLayout layout_;
  std::vector<Stream> streams_;
  TaskScope prefetches_;
};

}  // namespace evac
