#include "disk/engine/superblock.h"

#include <algorithm>
#include <bit>

#include "disk/engine/page.h"
#include "disk/engine/startup_io.h"
#include "runtime/runtime.h"

namespace evac::store {
namespace {

/// Keeps slot numbers within 32 bits.
constexpr uint64_t kMaximumUsedSize = 256 * kKiB * kGiB;
/// Partition tables, file systems and RAID keep their labels this close to either end of a disk.
constexpr size_t kBlankCheckSize = kMiB;

std::optional<std::string_view> get_superblock_payload(const Buffer& page) {
  return get_page_payload(page, PageType::superblock, {});
}

Result<Superblock> parse_superblock(std::string_view payload, uint64_t device_size,
                                    const StoreOptions& options) {
  if (const auto version = Decoder(payload).read<uint32_t>(); version != kFormatVersion) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk has format_version={}, but this program reads format_version={}",
                      version, kFormatVersion);
  }
  const Superblock superblock = EVAC_TRY(decode_value<Superblock>(payload));
  if (superblock.cluster_id != options.cluster_id) {
    return make_error(ErrorCode::invalid_argument, "the disk belongs to cluster_id={}, not to {}",
                      superblock.cluster_id, options.cluster_id);
  }
  if (superblock.extent_blocks != options.extent_blocks) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk has extent_blocks={}, but the cluster has extent_blocks={}",
                      superblock.extent_blocks, options.extent_blocks);
  }
  if (superblock.size_bytes > std::min(device_size, kMaximumUsedSize) ||
      superblock.size_bytes < kMinimumDeviceSize) {
    return make_error(ErrorCode::corrupt,
                      "the disk was formatted with size_bytes={}, but the device has size_bytes={}",
                      superblock.size_bytes, device_size);
  }
  return superblock;
}

Task<Result<Superblock>> format_device(Device& device, StoreOptions options) {
  const uint64_t size = device.get_properties().size_bytes / kPageSize * kPageSize;
  for (const uint64_t offset : {uint64_t{0}, size - kBlankCheckSize}) {
    const Buffer bytes =
        EVAC_CO_TRY(co_await read_until_stable(device, offset, kBlankCheckSize, is_all_zero));
    if (!is_all_zero(bytes)) {
      co_return make_error(ErrorCode::corrupt,
                           "the device has no valid superblock and is not blank at offset={}; to "
                           "use it as a new disk, overwrite its first and last MiB with zeros",
                           offset);
    }
  }
  const Superblock superblock{.cluster_id = options.cluster_id,
                              .uuid = get_random().draw_uuid(),
                              .size_bytes = std::min(size, kMaximumUsedSize),
                              .extent_blocks = options.extent_blocks};
  const Buffer page = build_page(PageType::superblock, {}, encode_value(superblock));
  Result<void> result;
  for (uint32_t attempt = 0; attempt < kMaximumAttempts; ++attempt) {
    result = co_await device.write(0, {page, page});
    if (result) co_return superblock;
  }
  co_return std::unexpected(std::move(result).error());
}

}  // namespace

Task<Result<Superblock>> load_superblock(Device& device, StoreOptions options) {
  const uint64_t size = device.get_properties().size_bytes;
  if (size < kMinimumDeviceSize) {
    co_return make_error(ErrorCode::invalid_argument, "size_bytes={} is below the minimum of {}",
                         size, kMinimumDeviceSize);
  }
  if (!std::has_single_bit(options.extent_blocks) || options.extent_blocks > kMaximumExtentBlocks) {
    co_return make_error(ErrorCode::invalid_argument,
                         "extent_blocks={} is not a power of two up to {}", options.extent_blocks,
                         kMaximumExtentBlocks);
  }
  const auto is_valid = [](const Buffer& page) { return get_superblock_payload(page).has_value(); };
  for (const uint64_t offset : {size_t{0}, kPageSize}) {
    const Result<Buffer> page = co_await read_until_stable(device, offset, kPageSize, is_valid);
    if (page && is_valid(*page)) {
      co_return parse_superblock(*get_superblock_payload(*page), size, options);
    }
  }
  co_return co_await format_device(device, options);
}

}  // namespace evac::store
