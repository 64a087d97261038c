#include "controller/moves/shortfall.h"

#include <ranges>
#include <set>

#include "protocol/discovery_messages.h"

namespace evac {
namespace {

/// Planned moves can fill this much of a disk of any size.
constexpr uint64_t kLowestPlannedPercent = 81;

/// Rounds up to three digits that are a whole number of bytes, such as 1.25, 12.5 or 125 GiB.
uint64_t round_up_disk_size(uint64_t size_bytes) {
  size_bytes = std::max(size_bytes, kMinimumDiskSize);
  uint64_t unit_bytes = kMiB;
  while (size_bytes / unit_bytes >= kKiB) unit_bytes *= kKiB;
  const uint64_t unit_count = size_bytes / unit_bytes;
  const uint64_t step_bytes = unit_bytes / (unit_count < 10 ? 4 : unit_count < 100 ? 2 : 1);
  return divide_rounding_up(size_bytes, step_bytes) * step_bytes;
}

size_t count_racks(const Fleet& fleet, DiskKind kind) {
  std::set<uint32_t> racks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (disk.record.presence == DiskPresence::removed || disk.record.kind != kind) continue;
    racks.insert(fleet.get_domains().get_location(disk.record.id).rack);
  }
  return racks.size();
}

}  // namespace

DiskId Shortfall::find_rack_disk(DiskId disk, std::span<const DiskId> members) {
  // The server of a failed disk can run, and take a new one.
  if (fleet_.get_disk(disk).record.presence != DiskPresence::offline) return disk;
  const auto get_rack = [&](DiskId id) { return fleet_.get_domains().get_location(id).rack; };
  if (online_disks_.empty()) {
    for (const FleetDisk& other : fleet_.get_disks()) {
      if (other.record.is_online()) online_disks_[get_rack(other.record.id)] = other.record.id;
    }
  }
  if (online_disks_.contains(get_rack(disk))) return disk;
  for (const auto& [rack, other] : online_disks_) {
    if (std::ranges::count(members, rack, get_rack) == 0) return other;
  }
  return disk;
}

void Shortfall::add_copy(DiskId disk, uint64_t size_bytes, DiskClass disk_class,
                         std::span<const DiskId> members) {
  const DiskKind kind = disk_class.value_or(fleet_.get_disk(disk).record.kind);
  disk_bytes_[kind][find_rack_disk(disk, members)] += size_bytes;
  largest_copy_bytes_ = std::max(largest_copy_bytes_, size_bytes);
}

/// A copy can go to its own rack, and to any other but the two of its peers. With three racks, each
/// thus needs room for its own copies. With more, any copy can take the room of another, so the
/// racks that remain for one copy must have room for all.
void Shortfall::add_racks(DiskKind kind, std::vector<RackShortfall>& shortfalls) const {
  std::map<std::string, uint64_t> rack_bytes;
  uint64_t total_bytes = 0;
  for (const auto& [disk, byte_count] : disk_bytes_[kind]) {
    rack_bytes[fleet_.get_disk(disk).record.rack] += byte_count;
    total_bytes += byte_count;
  }
  if (rack_bytes.size() > 1 && count_racks(fleet_, kind) > kReplicaCount) {
    const size_t usable_count = std::max(rack_bytes.size(), kReplicaCount) - (kReplicaCount - 1);
    // Each of several racks can be left with less room than one copy needs.
    const uint64_t share_bytes =
        total_bytes / usable_count + (usable_count > 1 ? largest_copy_bytes_ : 0);
    std::ranges::fill(rack_bytes | std::views::values, share_bytes);
  }
  const bool is_only_kind = fleet_.get_domains().get_group(get_other_kind(kind)).disks.empty();
  for (const auto& [rack, byte_count] : rack_bytes) {
    shortfalls.push_back(
        {rack, round_up_disk_size(divide_rounding_up(byte_count * 100, kLowestPlannedPercent)),
         is_only_kind ? DiskClass() : kind});
  }
}

std::vector<RackShortfall> Shortfall::list_racks() const {
  std::vector<RackShortfall> shortfalls;
  for (const DiskKind kind : kDiskKinds) add_racks(kind, shortfalls);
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
