#include "disk/device/compact_device.h"

#include <unistd.h>

#include <algorithm>

#include "base/ids.h"
#include "runtime/signal.h"

namespace evac {
namespace {

using bench::kSectorSize;

constexpr uint64_t kGroupSize = CompactGroup::kSectorCount * kSectorSize;
constexpr uint64_t kEntrySize = 8;
/// Heap ranges are multiples of this size, so that freed ones fit later groups.
constexpr uint64_t kAllocationUnit = 64;

struct FileHeader {
  /// "evacCMP1" in little-endian byte order.
  uint64_t magic = 0x31504d4363617665;
  uint64_t size_bytes = 0;
};

uint64_t get_entry_offset(uint64_t group_index) { return kPageSize + group_index * kEntrySize; }

uint64_t get_allocated_size(uint64_t size) {
  return divide_rounding_up(size, kAllocationUnit) * kAllocationUnit;
}

Result<void> check_transfer(ssize_t transferred_size, size_t size, uint64_t offset) {
  if (std::cmp_equal(transferred_size, size)) return {};
  const int error_number = transferred_size < 0 ? errno : EIO;
  return make_system_error(
      ErrorCode::io_error,
      fmt::format("cannot access the compact disk's file: offset={} size={}", offset, size),
      error_number);
}

Result<void> read_bytes(int descriptor, void* bytes, size_t size, uint64_t offset) {
  return check_transfer(::pread(descriptor, bytes, size, static_cast<off_t>(offset)), size, offset);
}

Result<void> write_bytes(int descriptor, const void* bytes, size_t size, uint64_t offset) {
  return check_transfer(::pwrite(descriptor, bytes, size, static_cast<off_t>(offset)), size,
                        offset);
}

}  // namespace

Result<void> format_compact_file(int descriptor, uint64_t size_bytes) {
  const FileHeader header{.size_bytes = size_bytes};
  EVAC_TRY(write_bytes(descriptor, &header, sizeof header, 0));
  const uint64_t empty_entry = 0;
  return write_bytes(descriptor, &empty_entry, kEntrySize,
                     get_entry_offset(size_bytes / kGroupSize));
}

std::optional<uint64_t> read_compact_size(int descriptor) {
  FileHeader header;
  if (!read_bytes(descriptor, &header, sizeof header, 0) || header.magic != FileHeader().magic) {
    return std::nullopt;
  }
  return header.size_bytes;
}

Result<std::unique_ptr<Device>> CompactDevice::open_file(const DiskFile& file) {
  auto device = std::make_unique<CompactDevice>(file);
  EVAC_TRY(device->find_free_ranges());
  return device;
}

Task<Result<void>> CompactDevice::read(uint64_t offset, Buffer destination) {
  // The read is synchronous, so the scan of an extent would otherwise block its thread for seconds.
  co_await yield_round();
  for (std::span<std::byte> rest = destination.get_span(); !rest.empty();) {
    const uint64_t group_index = offset / kGroupSize;
    const auto cached = volatile_groups_.find(group_index);
    const Location location =
        cached != volatile_groups_.end() ? cached->second : EVAC_CO_TRY(load_location(group_index));
    const Result<CompactGroup> group = load_group(location);
    if (!group) co_return std::unexpected(group.error());
    for (; !rest.empty() && offset / kGroupSize == group_index; offset += kSectorSize) {
      group->copy_sector(offset % kGroupSize / kSectorSize, rest.first<kSectorSize>());
      rest = rest.subspan(kSectorSize);
    }
  }
  co_return {};
}

Task<Result<void>> CompactDevice::write(uint64_t offset, std::vector<Buffer> buffers) {
  co_return write_sectors(offset, buffers, false);
}

Task<Result<void>> CompactDevice::write_volatile(uint64_t offset, std::vector<Buffer> buffers) {
  co_return write_sectors(offset, buffers, true);
}

Task<Result<void>> CompactDevice::flush() {
  for (auto group = volatile_groups_.begin(); group != volatile_groups_.end();
       group = volatile_groups_.erase(group)) {
    EVAC_CO_TRY(store_location(group->first, group->second));
  }
  co_return {};
}

Result<void> CompactDevice::inject_faults(const FaultInjection& /*faults*/) {
  return make_error(ErrorCode::permission_denied, "a compact disk needs a SimulatedDevice wrapper");
}

Result<void> CompactDevice::find_free_ranges() {
  static_assert(sizeof(Location) == kEntrySize);
  const uint64_t group_count = divide_rounding_up(file_.properties.size_bytes, kGroupSize);
  std::vector<Location> used_ranges;
  std::vector<Location> entries;
  for (uint64_t index = 0; index < group_count; index += entries.size()) {
    entries.resize(std::min(kMiB / kEntrySize, group_count - index));
    EVAC_TRY(read_bytes(file_.descriptor->get(), entries.data(), entries.size() * kEntrySize,
                        get_entry_offset(index)));
    std::ranges::copy_if(entries, std::back_inserter(used_ranges),
                         [](Location location) { return location.size > 0; });
  }
  std::ranges::sort(used_ranges, {}, [](Location location) -> uint64_t { return location.offset; });
  heap_end_ = get_entry_offset(group_count);
  for (const Location location : used_ranges) {
    if (location.offset > heap_end_) EVAC_TRY(free_range(heap_end_, location.offset - heap_end_));
    heap_end_ = location.offset + get_allocated_size(location.size);
  }
  if (::ftruncate(file_.descriptor->get(), static_cast<off_t>(heap_end_)) == 0) return {};
  return make_system_error(ErrorCode::io_error, "cannot truncate the compact disk's file", errno);
}

CompactDevice::Location CompactDevice::allocate_range(uint64_t size) {
  const uint64_t allocated_size = get_allocated_size(size);
  const auto best = free_ranges_.lower_bound(allocated_size);
  if (best == free_ranges_.end())
    return {std::exchange(heap_end_, heap_end_ + allocated_size), size};
  const auto [free_size, offset] = *best;
  free_ranges_.erase(best);
  if (free_size > allocated_size) {
    free_ranges_.emplace(free_size - allocated_size, offset + allocated_size);
  }
  return {offset, size};
}

Result<void> CompactDevice::free_range(uint64_t offset, uint64_t size) {
  if (size == 0) return {};
  const uint64_t allocated_size = get_allocated_size(size);
  free_ranges_.emplace(allocated_size, offset);
  for (uint64_t position = 0; position < allocated_size; position += kBlockSize) {
    EVAC_TRY(write_bytes(file_.descriptor->get(), get_zero_block().data(),
                         std::min(kBlockSize, allocated_size - position), offset + position));
  }
  return {};
}

Result<CompactDevice::Location> CompactDevice::load_location(uint64_t group_index) const {
  if (group_index * kGroupSize >= file_.properties.size_bytes) {
    return make_error(ErrorCode::io_error, "offset={} is not below size_bytes={}",
                      group_index * kGroupSize, file_.properties.size_bytes);
  }
  Location location;
  EVAC_TRY(
      read_bytes(file_.descriptor->get(), &location, kEntrySize, get_entry_offset(group_index)));
  return location;
}

Result<void> CompactDevice::store_location(uint64_t group_index, Location location) {
  const Location previous = EVAC_TRY(load_location(group_index));
  EVAC_TRY(
      write_bytes(file_.descriptor->get(), &location, kEntrySize, get_entry_offset(group_index)));
  return free_range(previous.offset, previous.size);
}

Result<CompactGroup> CompactDevice::load_group(Location location) const {
  std::string bytes(location.size, '\0');
  EVAC_TRY(read_bytes(file_.descriptor->get(), bytes.data(), bytes.size(), location.offset));
  return CompactGroup::decode(bytes);
}

Result<CompactDevice::Location> CompactDevice::rewrite_group(
    Location location, size_t first_index, std::span<const CompactGroup::Sector> sectors) {
  Result<CompactGroup> group = load_group(location);
  if (!group) return std::unexpected(group.error());
  for (const CompactGroup::Sector sector : sectors) group->set_sector(first_index++, sector);
  const std::string bytes = group->encode();
  const Location copy = allocate_range(bytes.size());
  EVAC_TRY(write_bytes(file_.descriptor->get(), bytes.data(), bytes.size(), copy.offset));
  return copy;
}

Result<void> CompactDevice::write_sectors(uint64_t offset, const std::vector<Buffer>& buffers,
                                          bool is_volatile) {
  std::vector<CompactGroup::Sector> sectors;
  for (const Buffer& buffer : buffers) {
    for (size_t position = 0; position < buffer.size(); position += kSectorSize) {
      sectors.emplace_back(buffer.data() + position, kSectorSize);
    }
  }
  for (std::span<const CompactGroup::Sector> rest = sectors; !rest.empty();) {
    const uint64_t group_index = offset / kGroupSize;
    const size_t first_index = offset % kGroupSize / kSectorSize;
    const auto part = rest.first(std::min(rest.size(), CompactGroup::kSectorCount - first_index));
    // A durable write changes both the flushed and the current contents of its group.
    const auto cached = volatile_groups_.find(group_index);
    if (cached != volatile_groups_.end()) {
      const Location copy = EVAC_TRY(rewrite_group(cached->second, first_index, part));
      const Location previous = std::exchange(cached->second, copy);
      EVAC_TRY(free_range(previous.offset, previous.size));
    }
    if (!is_volatile || cached == volatile_groups_.end()) {
      const Location stored = EVAC_TRY(load_location(group_index));
      const Location copy = EVAC_TRY(rewrite_group(stored, first_index, part));
      if (is_volatile) {
        volatile_groups_[group_index] = copy;
      } else {
        EVAC_TRY(store_location(group_index, copy));
      }
    }
    rest = rest.subspan(part.size());
    offset += part.size() * kSectorSize;
  }
  return {};
}

}  // namespace evac
