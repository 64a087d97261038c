#pragma once

#include <map>

#include "disk/device/compact_group.h"
#include "disk/device/disk_file.h"

namespace evac {

/// Makes the empty file `descriptor` a compact disk of `size_bytes` zeros.
Result<void> format_compact_file(int descriptor, uint64_t size_bytes);
/// Returns the size of the disk if `descriptor` is a compact disk's file.
std::optional<uint64_t> read_compact_size(int descriptor);

/// A simulated disk whose file is much smaller than the disk: a header, a directory with the
/// location of each CompactGroup, and a heap of encoded groups.
///
/// A write encodes its groups into free heap space, and takes effect with their directory entries,
/// so a killed process tears no sector. The entries of volatile writes stay in memory until a
/// flush. The file is never synchronized, so it does not survive a power loss of the host.
class CompactDevice final : public Device {
 public:
  /// Reads the directory of `file`. Blocks the calling thread.
  static Result<std::unique_ptr<Device>> open_file(const DiskFile& file);

  explicit CompactDevice(DiskFile file) : file_(std::move(file)) {}

  const DeviceProperties& get_properties() const override { return file_.properties; }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> flush() override;
  bool is_dead() const override { return false; }
  HealthSample get_health_sample() override { return {}; }
  Result<void> inject_faults(const FaultInjection& faults) override;

 private:
  /// A directory entry. A group of zeros has size 0.
  struct Location {
    uint64_t offset : 44 = 0;
    uint64_t size : 20 = 0;
  };

  Result<void> find_free_ranges();
  Location allocate_range(uint64_t size);
  /// Overwrites the range, so that the file keeps no former contents.
  Result<void> free_range(uint64_t offset, uint64_t size);
  Result<Location> load_location(uint64_t group_index) const;
  /// Writes the directory entry, and frees the range that it replaces.
  Result<void> store_location(uint64_t group_index, Location location);
  Result<CompactGroup> load_group(Location location) const;
  /// Returns the location of a copy of the group at `location`, with `sectors` from `first_index`
  /// on.
  Result<Location> rewrite_group(Location location, size_t first_index,
                                 std::span<const CompactGroup::Sector> sectors);
  Result<void> write_sectors(uint64_t offset, const std::vector<Buffer>& buffers, bool is_volatile);

  DiskFile file_;
  /// By group index: the current contents of the groups that hold unflushed writes.
  std::map<uint64_t, Location> volatile_groups_;
  /// The offsets of the free heap ranges, by size.
  std::multimap<uint64_t, uint64_t> free_ranges_;
  uint64_t heap_end_ = 0;
};

}  // namespace evac
