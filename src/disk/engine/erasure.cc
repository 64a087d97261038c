#include "disk/engine/erasure.h"

#include "disk/engine/startup_io.h"
#include "disk/engine/superblock_writer.h"

namespace evac::store {
namespace {

/// A durable write to a hard disk misses a revolution, which is under a tenth of this transfer.
constexpr uint64_t kErasureChunkSize = 16 * kMiB;
constexpr uint64_t kCheckpointInterval = kGiB;

Task<bool> write_with_retries(Device& device, uint64_t offset, Buffer zeros) {
  for (RetryBudget budget; !co_await device.write(offset, {zeros});) {
    // A device that fails at once would otherwise keep the thread.
    co_await yield_round();
    if (!budget.consume_attempt()) co_return false;
  }
  co_return true;
}

/// Bisects a range that cannot be written, and returns the size of the pages that remain.
Task<uint64_t> overwrite_range(Device& device, uint64_t offset, Buffer zeros) {
  if (co_await write_with_retries(device, offset, zeros)) co_return 0;
  if (zeros.size() == kPageSize || device.is_dead()) co_return zeros.size();
  const size_t half_size = zeros.size() / kPageSize / 2 * kPageSize;
  const uint64_t remaining_bytes =
      co_await overwrite_range(device, offset, zeros.slice(0, half_size));
  co_return remaining_bytes +
      co_await overwrite_range(device, offset + half_size,
                               zeros.slice(half_size, zeros.size() - half_size));
}

}  // namespace

Task<Result<void>> erase_device(Device& device, Superblock superblock,
                                std::function<void(uint64_t erased_bytes)> report_progress) {
  const Buffer zeros = Buffer::allocate_zeroed(kErasureChunkSize);
  const uint64_t first_offset = std::max(superblock.erased_end, kSuperblockAreaSize);
  superblock.format_version = kFormatVersion;
  superblock.required_features |= kErasureFeature;
  uint64_t remaining_bytes = 0;
  for (uint64_t offset = first_offset; offset < superblock.get_data_end();
       offset += kErasureChunkSize) {
    report_progress(offset);
    if ((offset - first_offset) % kCheckpointInterval == 0 && remaining_bytes == 0) {
      superblock.erased_end = offset;
      ++superblock.rewrite_count;
      if (const Result<void> result = co_await write_superblock(device, superblock); !result) {
        co_return make_error(ErrorCode::io_error, "{}", result.error().message);
      }
    }
    const size_t size = std::min(kErasureChunkSize, superblock.get_data_end() - offset);
    remaining_bytes += co_await overwrite_range(device, offset, zeros.slice(0, size));
  }
  for (const uint64_t offset : superblock.list_copy_offsets()) {
    if (remaining_bytes == 0)
      remaining_bytes = co_await overwrite_range(device, offset, zeros.slice(0, kPageSize));
  }
  if (remaining_bytes > 0)
    co_return make_error(ErrorCode::io_error, "{} bytes cannot be overwritten", remaining_bytes);
  report_progress(superblock.size_bytes);
  co_return {};
}

Task<Result<void>> erase_blank_device(Device& device) {
  const Buffer zeros = Buffer::allocate_zeroed(kErasureChunkSize);
  const uint64_t end = device.get_properties().size_bytes / kPageSize * kPageSize;
  for (uint64_t offset = 0; offset < end; offset += kErasureChunkSize) {
    const size_t size = std::min(kErasureChunkSize, end - offset);
    if (co_await write_with_retries(device, offset, zeros.slice(0, size))) continue;
    co_return make_error(ErrorCode::io_error, "cannot erase the device at offset={} size={}",
                         offset, size);
  }
  co_return {};
}

}  // namespace evac::store
