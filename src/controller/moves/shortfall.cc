#include "controller/moves/shortfall.h"

namespace evac {
namespace {

/// Returns the disk capacity that planned moves need for `byte_count` of data.
uint64_t compute_required_capacity(const Fleet& fleet, uint64_t byte_count) {
  for (const FleetDisk& disk : fleet.get_disks()) {
    const StoreUsage& usage = disk.report.usage;
    const uint64_t limit_bytes = usage.limit_bytes[std::to_underlying(SpaceClass::planned_move)];
    if (limit_bytes == 0) continue;
    const auto capacity_bytes = static_cast<uint64_t>(static_cast<unsigned __int128>(byte_count) *
                                                      usage.capacity_bytes / limit_bytes);
    // Sizes are printed with three digits, and a disk of the printed size must suffice.
    return capacity_bytes + capacity_bytes / 100;
  }
  return byte_count;
}

}  // namespace

std::vector<RackShortfall> Shortfall::list_racks() const {
  std::map<std::string, uint64_t> rack_bytes;
  for (const auto& [disk, byte_count] : disk_bytes_) {
    rack_bytes[fleet_.get_disk(disk).record.rack] += byte_count;
  }
  std::vector<RackShortfall> shortfalls;
  shortfalls.reserve(rack_bytes.size());
  for (const auto& [rack, byte_count] : rack_bytes) {
    shortfalls.push_back({rack, compute_required_capacity(fleet_, byte_count)});
  }
  std::ranges::sort(shortfalls, [](const RackShortfall& left, const RackShortfall& right) {
    return std::tie(right.byte_count, left.rack) < std::tie(left.byte_count, right.rack);
  });
  return shortfalls;
}

uint64_t sum_shortfalls(std::span<const RackShortfall> shortfalls) {
  uint64_t byte_count = 0;
  for (const RackShortfall& shortfall : shortfalls) byte_count += shortfall.byte_count;
  return byte_count;
}

}  // namespace evac
