#include "client/volume_handle.h"

namespace evac {
namespace {

constexpr size_t kBlocksInParallel = 64;
constexpr size_t kExtentsInParallel = 16;
constexpr size_t kMaximumExtentsPerAllocationQuery = 256;
/// Zeroing at least this many blocks first asks which of them are holes already.
constexpr size_t kMinimumBlocksForHoleQuery = 8;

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

Result<void> VolumeHandle::validate_range(uint64_t offset, uint64_t length) const {
  if (offset <= get_size() && length <= get_size() - offset) return {};
  return make_error(ErrorCode::invalid_argument,
                    "offset={} length={} is outside volume '{}' of size={}", offset, length,
                    record_.name, get_size());
}

Result<void> VolumeHandle::validate_write(uint64_t offset, uint64_t length) const {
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
        Buffer data =
            EVAC_CO_TRY(co_await blocks_->read(piece.unit_number, writer_->get_generation(), part,
                                               piece_destination))
                .data;
        buffers[index] = data.empty() ? get_zero_block().slice(0, part.length) : std::move(data);
        co_return {};
      }));
  co_return buffers;
}

Task<Result<void>> VolumeHandle::write(uint64_t offset, Buffer data) {
  EVAC_CO_TRY(validate_write(offset, data.size()));
  if (!writer_->is_attached(generation_)) EVAC_CO_TRY(co_await writer_->attach(generation_));
  const SplitRange range{offset, data.size()};
  co_return co_await run_concurrently(
      range.get_piece_count(), kBlocksInParallel, [&](size_t index) {
        const SplitRange::Piece piece = range.get_piece(index);
        return writer_->write(piece.unit_number,
                              make_patch(piece, data.slice(piece.offset - offset, piece.length)));
      });
}

Task<Result<void>> VolumeHandle::write_zeroes(uint64_t offset, uint64_t length) {
  EVAC_CO_TRY(validate_write(offset, length));
  EVAC_CO_TRY(co_await writer_->attach(generation_));
  const SplitRange range{offset, length, blocks_->get_extent_blocks() * kBlockSize};
  co_return co_await run_concurrently(range.get_piece_count(), kExtentsInParallel,
                                      [&](size_t index) {
                                        const SplitRange::Piece piece = range.get_piece(index);
                                        return zero_within_extent(piece.offset, piece.length);
                                      });
}

Task<Result<void>> VolumeHandle::zero_within_extent(uint64_t offset, uint64_t length) {
  const SplitRange range{offset, length};
  const size_t block_count = range.get_piece_count();
  // Skipping holes keeps the discard of a whole thin volume from storing a version for each block.
  HoleMap holes;
  if (block_count >= std::min<size_t>(kMinimumBlocksForHoleQuery, blocks_->get_extent_blocks()) &&
      !writer_->has_unsettled_write(offset / kBlockSize, block_count)) {
    holes = EVAC_CO_TRY(
        co_await blocks_->find_holes(offset / kBlockSize, block_count, writer_->get_generation()));
  }
  co_return co_await run_concurrently(
      block_count, kBlocksInParallel, [&](size_t index) -> Task<Result<void>> {
        if (holes.is_saved && holes.is_hole[index]) co_return {};
        const SplitRange::Piece piece = range.get_piece(index);
        co_return co_await writer_->write(piece.unit_number, make_patch(piece, {}));
      });
}

Task<Result<std::vector<AllocationRange>>> VolumeHandle::get_allocation(uint64_t offset,
                                                                        uint64_t length) {
  EVAC_CO_TRY(validate_range(offset, length));
  const SplitRange extents{offset, length, blocks_->get_extent_blocks() * kBlockSize};
  std::vector<HoleMap> maps(std::min(extents.get_piece_count(), kMaximumExtentsPerAllocationQuery));
  EVAC_CO_TRY(co_await run_concurrently(
      maps.size(), kExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
        const SplitRange::Piece piece = extents.get_piece(index);
        maps[index] = EVAC_CO_TRY(co_await blocks_->find_holes(
            piece.offset / kBlockSize, SplitRange{piece.offset, piece.length}.get_piece_count(),
            Generation::none));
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
