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

uint64_t get_usable_size(uint64_t device_size) {
  return std::min(device_size / kPageSize * kPageSize, kMaximumUsedSize);
}

Result<Superblock> parse_superblock(const Buffer& page) {
  const std::string_view payload = *get_page_payload(page, PageType::superblock, {});
  if (const auto version = Decoder(payload).read<uint32_t>(); version > kFormatVersion) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk has format_version={}, but this program reads format_version={}",
                      version, kFormatVersion);
  }
  Superblock superblock = EVAC_TRY(decode_value<Superblock>(payload));
  if (const uint64_t unknown = superblock.required_features & ~kKnownFeatures; unknown != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk has required_features={:#x}, which this program does not know",
                      unknown);
  }
  return superblock;
}

Result<void> check_geometry(const Superblock& superblock, uint64_t device_size) {
  if (superblock.size_bytes > get_usable_size(device_size) ||
      superblock.size_bytes < kMinimumDeviceSize || superblock.size_bytes % kPageSize != 0) {
    return make_error(ErrorCode::corrupt,
                      "the disk was formatted with size_bytes={}, but the device has size_bytes={}",
                      superblock.size_bytes, device_size);
  }
  if (!std::has_single_bit(superblock.extent_blocks) ||
      superblock.extent_blocks > kMaximumExtentBlocks) {
    return make_error(ErrorCode::corrupt, "extent_blocks={} is not a power of two up to {}",
                      superblock.extent_blocks, kMaximumExtentBlocks);
  }
  return {};
}

Task<Result<void>> check_blank(Device& device) {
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
  co_return {};
}

}  // namespace

std::vector<uint64_t> Superblock::list_copy_offsets() const {
  if (has_end_copy) return {0, kPageSize, get_data_end()};
  return {0, kPageSize};
}

Superblock make_superblock(Uuid cluster_id, uint32_t extent_blocks, uint64_t device_size) {
  return {.cluster_id = cluster_id,
          .uuid = get_random().draw_uuid(),
          .size_bytes = get_usable_size(device_size),
          .extent_blocks = extent_blocks,
          .has_end_copy = true};
}

Buffer build_superblock_page(const Superblock& superblock) {
  return build_page(PageType::superblock, {}, encode_value(superblock));
}

bool is_superblock_page(const Buffer& page) {
  return get_page_payload(page, PageType::superblock, {}).has_value();
}

Task<Result<std::optional<Superblock>>> read_superblock(Device& device) {
  if (device.is_dead()) co_return make_error(ErrorCode::io_error, "the device is dead");
  const uint64_t device_size = device.get_properties().size_bytes;
  if (device_size < kMinimumDeviceSize) {
    co_return make_error(ErrorCode::corrupt, "size_bytes={} is below the minimum of {}",
                         device_size, kMinimumDeviceSize);
  }
  std::optional<Superblock> current;
  const auto read_copy = [&](uint64_t offset) -> Task<Result<void>> {
    const auto page = co_await read_until_stable(device, offset, kPageSize, is_superblock_page);
    if (!page || !is_superblock_page(*page)) co_return {};
    Superblock copy = EVAC_CO_TRY(parse_superblock(*page));
    // The last page of a device can also be that of its last partition.
    if (std::ranges::count(copy.list_copy_offsets(), offset) == 0) co_return {};
    if (current && (copy.uuid != current->uuid || copy.rewrite_count <= current->rewrite_count)) {
      co_return {};
    }
    EVAC_CO_TRY(check_geometry(copy, device_size));
    current = std::move(copy);
    co_return {};
  };
  EVAC_CO_TRY(co_await read_copy(0));
  EVAC_CO_TRY(co_await read_copy(kPageSize));
  if (!current || current->has_end_copy) {
    const uint64_t size = current ? current->size_bytes : get_usable_size(device_size);
    EVAC_CO_TRY(co_await read_copy(size - kPageSize));
  }
  if (!current) EVAC_CO_TRY(co_await check_blank(device));
  co_return current;
}

}  // namespace evac::store
