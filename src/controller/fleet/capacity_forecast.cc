#include "controller/fleet/capacity_forecast.h"

#include <cmath>
#include <ranges>

namespace evac {
namespace {

constexpr Duration kGrowthSampleInterval = 5s;
/// The weight of a sample falls to 1/e in this time, which evens out the days of the week.
constexpr Duration kGrowthTimeConstant = 7 * 24h;
constexpr Duration kMinimumGrowthObservation = 1min;
constexpr Duration kMaximumForecast = 10 * 365 * 24h;
/// A storm flags one in this many disks: 400 of 12,000.
constexpr size_t kDisksPerStormDisk = 30;

/// By server or rack.
using BytesByDomain = std::map<uint32_t, uint64_t>;

/// Returns the stored and reserved data, counting one copy. It is extrapolated from the available
/// disks, so that outages and repairs do not look like growth. Nothing if no such disk has
/// reported.
std::optional<uint64_t> estimate_stored_bytes(const Fleet& fleet, const MapState& state,
                                              DiskClass disk_class = {}) {
  if (state.get_extent_count() == 0) return 0;
  double byte_count = 0;
  uint64_t assigned_bytes = 0;
  uint64_t class_assigned_bytes = 0;
  // Most targets of moves are still empty. Any data on them makes the estimate a little too high.
  boost::unordered_flat_map<DiskId, uint64_t> incoming_bytes;
  for (const ExtentId extent : state.get_moving_extents()) {
    const FoundEntry entry = state.find_entry(extent);
    for (const DiskId disk : entry->get_members()) {
      if (!contains_disk(entry->current, disk))
        incoming_bytes[disk] += state.get_extent_size(extent.volume);
    }
  }
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!is_in_class(disk.record.kind, disk_class)) continue;
    const uint64_t current_bytes =
        state.get_assigned_bytes(disk.record.id) - incoming_bytes[disk.record.id];
    class_assigned_bytes += current_bytes;
    if (!fleet.is_available(disk) || disk.report.usage.capacity_bytes == 0) continue;
    byte_count += static_cast<double>(disk.report.usage.get_committed_bytes());
    assigned_bytes += current_bytes;
  }
  if (assigned_bytes == 0) return std::nullopt;
  const uint64_t total_bytes =
      disk_class ? class_assigned_bytes / kReplicaCount : state.get_assigned_bytes();
  return std::llround(byte_count / static_cast<double>(assigned_bytes) *
                      static_cast<double>(total_bytes));
}

/// Returns the most data whose three copies fit into `domains`, with up to `copy_limit` in each.
uint64_t compute_fitting_bytes(const BytesByDomain& domains, size_t copy_limit) {
  std::array<uint64_t, kReplicaCount> largest{};
  std::ranges::partial_sort_copy(domains | std::views::values, largest, std::greater());
  uint64_t remaining_bytes = 0;
  for (const auto& [domain, byte_count] : domains) remaining_bytes += byte_count;
  uint64_t fitting_bytes = UINT64_MAX;
  // However large a domain is, the others must hold the copies beyond its limit.
  for (size_t index = 0; index * copy_limit < kReplicaCount; ++index) {
    fitting_bytes = std::min(fitting_bytes, remaining_bytes / (kReplicaCount - index * copy_limit));
    remaining_bytes -= largest[index];
  }
  return fitting_bytes;
}

struct DiskLimit {
  FailureDomains::Location location;
  uint64_t client_bytes = 0;
  uint64_t planned_bytes = 0;
  const std::string* rack = nullptr;
};

/// Returns the disks that are neither flagged nor lost, the largest first.
std::vector<DiskLimit> list_disk_limits(const Fleet& fleet, DiskClass disk_class) {
  std::vector<DiskLimit> disks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!disk.record.has_capacity() || disk.record.is_flagged() ||
        !is_in_class(disk.record.kind, disk_class))
      continue;
    const StoreUsage& usage = disk.report.usage;
    disks.push_back({fleet.get_domains().get_location(disk.record.id),
                     usage.get_limit(SpaceClass::client), usage.get_limit(SpaceClass::planned_move),
                     &disk.record.rack});
  }
  std::ranges::sort(disks, std::greater(), [](const DiskLimit& disk) {
    return std::tuple(disk.client_bytes, disk.location.rack, disk.location.server);
  });
  return disks;
}

/// Returns the most data that fits below `limit` on `disks`, in as many racks as they have.
uint64_t compute_data_limit(std::span<const DiskLimit> disks, uint64_t DiskLimit::* limit) {
  BytesByDomain servers;
  BytesByDomain racks;
  for (const DiskLimit& disk : disks) {
    servers[disk.location.server] += disk.*limit;
    racks[disk.location.rack] += disk.*limit;
  }
  const size_t rack_copy_limit = kReplicaCount + 1 - std::clamp(racks.size(), 1UZ, kReplicaCount);
  return std::min(compute_fitting_bytes(servers, 1), compute_fitting_bytes(racks, rack_copy_limit));
}

void add_rack_loss(std::vector<DiskLimit> disks, CapacityStatus& capacity) {
  BytesByDomain racks;
  for (const DiskLimit& disk : disks) racks[disk.location.rack] += disk.planned_bytes;
  const uint32_t largest_rack =
      std::ranges::max_element(racks, {}, &BytesByDomain::value_type::second)->first;
  const auto is_lost = [&](const DiskLimit& disk) { return disk.location.rack == largest_rack; };
  capacity.largest_rack = *std::ranges::find_if(disks, is_lost)->rack;
  std::erase_if(disks, is_lost);
  capacity.rack_loss_limit_bytes = compute_data_limit(disks, &DiskLimit::planned_bytes);
}

/// Precondition: `disks` is not empty.
void add_limits(const std::vector<DiskLimit>& disks, CapacityStatus& capacity) {
  capacity.limit_bytes = compute_data_limit(disks, &DiskLimit::client_bytes);
  capacity.storm_disk_count = divide_rounding_up(disks.size(), kDisksPerStormDisk);
  capacity.storm_limit_bytes = compute_data_limit(
      std::span(disks).subspan(capacity.storm_disk_count), &DiskLimit::planned_bytes);
  add_rack_loss(disks, capacity);
}

/// No drain leaves its class, so the class with the least room limits the data of a storm.
void limit_storm_to_classes(const Fleet& fleet, const MapState& state, CapacityStatus& capacity) {
  for (const DiskKind kind : kDiskKinds) {
    if (fleet.get_domains().get_group(kind).disks.empty()) return;
  }
  for (const DiskKind kind : kDiskKinds) {
    const CapacityStatus part = compute_kind_capacity(fleet, state, kind);
    if (part.stored_bytes == 0) continue;
    const uint64_t other_bytes =
        capacity.stored_bytes - std::min(capacity.stored_bytes, part.stored_bytes);
    capacity.storm_limit_bytes =
        std::min(capacity.storm_limit_bytes,
                 part.storm_limit_bytes > 0 ? other_bytes + part.storm_limit_bytes : 0);
  }
}

void add_growth(const DataGrowth& growth, CapacityStatus& capacity) {
  if (growth.weighted_seconds < to_seconds(kMinimumGrowthObservation)) return;
  const double bytes_per_second = growth.weighted_bytes / growth.weighted_seconds;
  capacity.growth_bytes_per_day = bytes_per_second * to_seconds(24h);
  capacity.growth_window = from_seconds(growth.weighted_seconds);
  const auto free_bytes = static_cast<double>(
      capacity.limit_bytes - std::min(capacity.stored_bytes, capacity.limit_bytes));
  if (free_bytes < bytes_per_second * to_seconds(kMaximumForecast)) {
    capacity.time_until_full = from_seconds(free_bytes / bytes_per_second);
  }
}

}  // namespace

void sample_growth(const Fleet& fleet, const MapState& state, DataGrowth& growth) {
  const WallTime now = get_wall_time();
  if (growth.sample_time && abs(now - *growth.sample_time) < kGrowthSampleInterval) return;
  const std::optional<uint64_t> stored_bytes = estimate_stored_bytes(fleet, state);
  if (!stored_bytes || !fleet.has_all_heartbeats()) return;
  if (growth.sample_time && now > *growth.sample_time) {
    const double seconds = to_seconds(now - *growth.sample_time);
    const double weight = std::exp(-seconds / to_seconds(kGrowthTimeConstant));
    growth.weighted_seconds = weight * growth.weighted_seconds + seconds;
    growth.weighted_bytes = weight * growth.weighted_bytes + static_cast<double>(*stored_bytes) -
                            static_cast<double>(growth.stored_bytes);
  }
  growth.sample_time = now;
  growth.stored_bytes = *stored_bytes;
}

CapacityStatus compute_capacity_status(const Fleet& fleet, const MapState& state) {
  const DataGrowth growth = state.get_leader() ? state.get_leader()->growth : DataGrowth();
  CapacityStatus capacity{.stored_bytes =
                              estimate_stored_bytes(fleet, state).value_or(growth.stored_bytes)};
  const std::vector<DiskLimit> disks = list_disk_limits(fleet, std::nullopt);
  if (disks.empty()) return capacity;
  add_limits(disks, capacity);
  limit_storm_to_classes(fleet, state, capacity);
  add_growth(growth, capacity);
  return capacity;
}

CapacityStatus compute_kind_capacity(const Fleet& fleet, const MapState& state, DiskKind kind) {
  CapacityStatus capacity{.stored_bytes = estimate_stored_bytes(fleet, state, kind).value_or(0)};
  const std::vector<DiskLimit> disks = list_disk_limits(fleet, kind);
  if (!disks.empty()) add_limits(disks, capacity);
  return capacity;
}

uint64_t compute_planned_limit(const Fleet& fleet, DiskKind kind) {
  return compute_data_limit(list_disk_limits(fleet, kind), &DiskLimit::planned_bytes);
}

}  // namespace evac
