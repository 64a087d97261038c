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

/// Names the first reserved feature among `features`.
std::string_view describe_features(uint64_t features) {
  if ((features & kSpillZoneFeature) != 0) return "spill zones";
  return "unknown";
}

Result<Superblock> parse_superblock(const Buffer& page) {
  const std::string_view payload = *get_page_payload(page, PageType::superblock, {});
  if (const auto version = Decoder(payload).read<uint32_t>(); version > kFormatVersion) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk has format_version={}, but this program reads format_version={}",
                      version, kFormatVersion);
  }
  Superblock superblock = EVAC_TRY(decode_value<Superblock>(payload));
  const uint64_t features =
      superblock.required_features | (superblock.spill_zones.empty() ? 0 : kSpillZoneFeature);
  if (const uint64_t unknown = features & ~kKnownFeatures; unknown != 0) {
    return make_error(
        ErrorCode::invalid_argument,
        "the disk has required_features={:#x} ({}), which only a newer program serves", unknown,
        describe_features(unknown));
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
    const auto bytes = co_await read_until_stable(device, offset, kBlankCheckSize, is_all_zero);
    if (!bytes) {
      co_return make_error(device.is_dead() ? ErrorCode::io_error : ErrorCode::unavailable, "{}",
                           bytes.error().message);
    }
    if (!is_all_zero(*bytes)) {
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
  std::vector<uint64_t> offsets{0, kPageSize};
  if (has_end_copy) offsets.push_back(get_data_end());
  if (grown_size_bytes > size_bytes) offsets.push_back(grown_size_bytes - kPageSize);
  return offsets;
}

uint64_t get_grown_size(const Superblock& superblock, uint64_t device_size) {
  const uint64_t size = get_usable_size(device_size);
  return size > superblock.size_bytes ? size : 0;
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

namespace {

Task<Result<std::optional<Superblock>>> find_current_copy(Device& device, uint64_t* copy_offset) {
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
    if (copy.grown_size_bytes > device_size) copy.grown_size_bytes = 0;
    current = std::move(copy);
    if (copy_offset != nullptr) *copy_offset = offset;
    co_return {};
  };
  EVAC_CO_TRY(co_await read_copy(0));
  EVAC_CO_TRY(co_await read_copy(kPageSize));
  if (!current || current->has_end_copy) {
    const uint64_t size = current ? current->size_bytes : get_usable_size(device_size);
    EVAC_CO_TRY(co_await read_copy(size - kPageSize));
  }
  co_return current;
}

}  // namespace

Task<Result<std::optional<Superblock>>> read_superblock(Device& device, uint64_t* copy_offset) {
  auto current = EVAC_CO_TRY(co_await find_current_copy(device, copy_offset));
  if (current) co_return current;
  const Result<void> blank = co_await check_blank(device);
  if (!blank && blank.error().code != ErrorCode::corrupt) co_return std::unexpected(blank.error());
  // A fault of the whole device can have ended meanwhile.
  current = EVAC_CO_TRY(co_await find_current_copy(device, copy_offset));
  if (!current) EVAC_CO_TRY(blank);
  co_return current;
}

}  // namespace evac::store
