#include "client/volume_handle.h"

namespace evac {
namespace {

constexpr size_t kBlocksInParallel = 64;
constexpr size_t kExtentsInParallel = 16;
constexpr size_t kMaximumExtentsPerAllocationQuery = 256;

/// A byte range, divided at the multiples of `unit`.
struct SplitRange {
  struct Piece {
    uint64_t unit_number;
    uint64_t offset;
    uint64_t length;
  };

  size_t get_piece_count() const {
    return length == 0 ? 0 : (offset + length - 1) / unit - offset / unit + 1;
  }

  Piece get_piece(size_t index) const {
    const uint64_t unit_number = offset / unit + index;
    const uint64_t start = std::max(offset, unit_number * unit);
    return {unit_number, start, std::min(offset + length, (unit_number + 1) * unit) - start};
  }

  uint64_t offset;
  uint64_t length;
  uint64_t unit = kBlockSize;
};

VolumeWriter::Patch make_patch(const SplitRange::Piece& piece, Buffer data) {
  return {static_cast<uint32_t>(piece.offset % kBlockSize), static_cast<uint32_t>(piece.length),
          std::move(data)};
}

}  // namespace

VolumeHandle::~VolumeHandle() {
  if (connection_) session_->remove_connection(false);
}

Task<void> VolumeHandle::close() {
  is_closing_ = true;
  while (active_write_count_ > 0) co_await write_ended_.wait();
  if (!std::exchange(connection_, std::nullopt)) co_return;
  const bool was_releasing = session_->is_releasing();
  session_->remove_connection(true);
  if (!was_releasing) co_await session_->wait_for_release();
}

Result<void> VolumeHandle::validate_range(uint64_t offset, uint64_t length) const {
  if (offset <= get_size() && length <= get_size() - offset) return {};
  return make_error(ErrorCode::invalid_argument,
                    "offset={} length={} is outside volume '{}' of size={}", offset, length,
                    record_.name, get_size());
}

Result<void> VolumeHandle::validate_write(uint64_t offset, uint64_t length) const {
  if (is_read_only()) {
    return make_error(ErrorCode::permission_denied,
                      "write refused: volume '{}' was opened read-only", record_.name);
  }
  if (is_closing_) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' was closed", record_.name);
  }
  if (is_shared() && (offset % kBlockSize != 0 || length % kBlockSize != 0)) {
    return make_error(ErrorCode::invalid_argument,
                      "shared volume '{}' takes only whole {}-byte blocks: offset={} length={}",
                      record_.name, kBlockSize, offset, length);
  }
  return validate_range(offset, length);
}

Task<Result<std::vector<Buffer>>> VolumeHandle::read_pieces(uint64_t offset, size_t length,
                                                            std::span<std::byte> destination) {
  EVAC_CO_TRY(validate_range(offset, length));
  const SplitRange range{offset, length};
  std::vector<Buffer> buffers(range.get_piece_count());
  EVAC_CO_TRY(co_await run_concurrently(
      buffers.size(), kBlocksInParallel, [&](size_t index) -> Task<Result<void>> {
        const SplitRange::Piece piece = range.get_piece(index);
        const BlockRange part{static_cast<uint32_t>(piece.offset % kBlockSize),
                              static_cast<uint32_t>(piece.length)};
        const auto piece_destination =
            destination.empty() ? destination
                                : destination.subspan(piece.offset - offset, piece.length);
        Buffer data;
        // A read that overlaps a takeover is repeated, so that the new owner has settled it.
        for (std::shared_ptr<VolumeSettler> settler; settler != session_->get_settler();) {
          settler = session_->get_settler();
          data =
              EVAC_CO_TRY(co_await settler->read(piece.unit_number, part, piece_destination)).data;
        }
        buffers[index] = data.empty() ? get_zero_block().slice(0, part.length) : std::move(data);
        co_return {};
      }));
  co_return buffers;
}

template <typename Function>
Task<Result<void>> VolumeHandle::run_write(uint64_t offset, uint64_t length,
                                           Function execute_writes) {
  EVAC_CO_TRY(validate_write(offset, length));
  ++active_write_count_;
  const ScopeExit end_write([&] {
    --active_write_count_;
    write_ended_.notify_all();
  });
  if (!connection_->writer) EVAC_CO_TRY(co_await session_->acquire_writer(*connection_, gate_));
  EVAC_CO_TRY(connection_->writer->get_status());
  session_->record_write();
  co_return co_await execute_writes();
}

Task<Result<void>> VolumeHandle::write(uint64_t offset, Buffer data) {
  const SplitRange range{offset, data.size()};
  return run_write(offset, range.length, [this, range, data = std::move(data)] {
    return run_concurrently(range.get_piece_count(), kBlocksInParallel, [&](size_t index) {
      const SplitRange::Piece piece = range.get_piece(index);
      return connection_->writer->write(
          piece.unit_number,
          make_patch(piece, data.slice(piece.offset - range.offset, piece.length)), gate_);
    });
  });
}

Task<Result<void>> VolumeHandle::write_zeroes(uint64_t offset, uint64_t length) {
  const SplitRange range{offset, length, blocks_.get_extent_blocks() * kBlockSize};
  return run_write(offset, length, [this, range] {
    return run_concurrently(range.get_piece_count(), kExtentsInParallel, [&](size_t index) {
      const SplitRange::Piece piece = range.get_piece(index);
      return zero_within_extent(piece.offset, piece.length);
    });
  });
}

Task<Result<void>> VolumeHandle::zero_within_extent(uint64_t offset, uint64_t length) {
  VolumeWriter& writer = *connection_->writer;
  const SplitRange range{offset, length};
  const size_t block_count = range.get_piece_count();
  // Skipping holes keeps the discard of a whole thin volume from storing a version for each block.
  const std::vector<bool> is_zeroed =
      EVAC_CO_TRY(co_await writer.find_zeroed_blocks(offset / kBlockSize, block_count));
  co_return co_await run_concurrently(
      block_count, kBlocksInParallel, [&](size_t index) -> Task<Result<void>> {
        if (is_zeroed[index]) co_return {};
        const SplitRange::Piece piece = range.get_piece(index);
        co_return co_await writer.write(piece.unit_number, make_patch(piece, {}), gate_);
      });
}

Task<Result<std::vector<AllocationRange>>> VolumeHandle::get_allocation(uint64_t offset,
                                                                        uint64_t length) {
  EVAC_CO_TRY(validate_range(offset, length));
  const SplitRange extents{offset, length, blocks_.get_extent_blocks() * kBlockSize};
  std::vector<HoleMap> maps(std::min(extents.get_piece_count(), kMaximumExtentsPerAllocationQuery));
  EVAC_CO_TRY(co_await run_concurrently(
      maps.size(), kExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
        const SplitRange::Piece piece = extents.get_piece(index);
        const std::shared_ptr<VolumeSettler> settler = session_->get_settler();
        maps[index] = EVAC_CO_TRY(co_await settler->find_holes(
            piece.offset / kBlockSize, SplitRange{piece.offset, piece.length}.get_piece_count()));
        co_return {};
      }));

  const SplitRange blocks{offset, length};
  std::vector<AllocationRange> ranges;
  size_t block_index = 0;
  for (const HoleMap& map : maps) {
    for (const bool is_hole : map.is_hole) {
      if (ranges.empty() || ranges.back().is_hole != is_hole) ranges.push_back({0, is_hole});
      ranges.back().length += blocks.get_piece(block_index++).length;
    }
  }
  co_return ranges;
}

}  // namespace evac
