#include "controller/services/placement_status.h"

#include "config/units.h"
#include "controller/fleet/disk_risk.h"
#include "controller/moves/placement.h"
#include "controller/services/class_status.h"
#include "controller/services/health_checks.h"

namespace evac {
namespace {

using Checks = std::vector<HealthCheck>;

constexpr Duration kFillingWarningTime = 30 * 24h;
/// A shorter observation would mistake one import for the cluster's growth.
constexpr Duration kFillingObservationTime = 1h;

std::string list_disks(const Fleet& fleet, auto predicate) {
  std::vector<std::string> names;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!disk.record.is_lost() && predicate(disk))
      names.push_back(fmt::format("{}", disk.record.id));
  }
  return summarize_names(names);
}

std::string describe_batch(std::string_view model, std::string_view firmware) {
  return fmt::format("model='{}' firmware='{}'", model, firmware);
}

void check_blocked_extents(const ClusterStatus& status, Checks& checks) {
  if (status.extents_blocked == 0) return;
  std::vector<std::string> additions;
  additions.reserve(status.rack_shortfalls.size());
  std::ranges::transform(status.rack_shortfalls, std::back_inserter(additions),
                         describe_rack_shortfall);
  checks.push_back(
      {"extents_blocked", CheckSeverity::degraded,
       fmt::format("{} extents cannot move: {}", status.extents_blocked, status.blocked_reason),
       additions.empty() ? "Remove that cause; the moves are retried by themselves."
                         : fmt::format("Add disks: {}.", summarize_names(additions))});
}

void check_racks(const Fleet& fleet, const MapState& state, Checks& checks) {
  if (const uint64_t count = fleet.get_census().count_shared_servers(); count > 0) {
    checks.push_back(
        {"shared_server", CheckSeverity::degraded,
         fmt::format("{} extents have several copies on one server", count),
         "Stop no server until their moves have ended. They need another server with free space."});
  }
  const uint32_t rack_count = fleet.get_domains().get_expected_rack_count();
  if (const uint64_t count = fleet.get_census().count_missing_racks(fleet.get_domains());
      count > 0) {
    checks.push_back(
        {"shared_rack", CheckSeverity::degraded,
         fmt::format("{} extents have their copies in fewer than {} racks", count, rack_count),
         "Stop no rack until their moves have ended. They need a running rack with free space, and "
         "evacuation must not be paused."});
  }
  if (rack_count < kReplicaCount && state.get_extent_count() > 0) {
    checks.push_back({"too_few_racks", CheckSeverity::info,
                      fmt::format("Only {} racks have disks in service", rack_count),
                      "Add servers in further racks, so that a rack can fail without an outage."});
  } else if (!fleet.get_domains().has_three_racks_per_class() && state.get_extent_count() > 0) {
    checks.push_back(
        {"too_few_racks", CheckSeverity::info,
         "The disks in service of one class are in fewer than 3 racks",
         "Add disks of that kind in further racks, so that a rack can fail without an outage."});
  }
}

void check_batches(const Fleet& fleet, const ClusterStatus& status, Checks& checks) {
  std::vector<std::string> suspects;
  std::vector<std::string> dominant;
  for (const BatchStatus& batch : status.batches) {
    const std::string text =
        fmt::format("{} ({} of {} disks flagged; its loss would destroy {})",
                    describe_batch(batch.model, batch.firmware), batch.flagged_count,
                    batch.disk_count, format_size(batch.bytes_with_all_copies));
    if (batch.is_suspect) suspects.push_back(text);
    if (batch.copy_limit > 1) dominant.push_back(text);
  }
  if (!suspects.empty()) {
    checks.push_back(
        {"suspect_batch", CheckSeverity::info,
         "Unusually many disks were flagged or have failed in " + summarize_names(suspects),
         "Ask the vendor about the firmware, and replace disks with another batch."});
  }
  if (!dominant.empty()) {
    checks.push_back({"uniform_fleet", CheckSeverity::info,
                      "Over a third of the capacity is in " + summarize_names(dominant),
                      "Buy other models, so that no batch holds two copies of an extent."});
  }
  if (const uint64_t count = fleet.get_census().count_over_limit(fleet.get_domains()); count > 0) {
    checks.push_back(
        {"batch_limit_exceeded", CheckSeverity::info,
         fmt::format("At least {} extents have too many copies in one model or batch", count),
         "Keep rebalancing enabled. It moves them where racks and space allow, once their model "
         "has "
         "had no firmware change for 7 days."});
  }
}

void check_disks(const Fleet& fleet, const MapState& state, Checks& checks) {
  const std::string refilled = list_disks(fleet, [&](const FleetDisk& disk) {
    return disk.record.is_refilled && !state.get_disk_extents(disk.record.id).empty();
  });
  if (!refilled.empty()) {
    checks.push_back({"drained_disk_in_use", CheckSeverity::critical,
                      "Drained disks hold data again, for lack of another target: " + refilled,
                      "Do not pull them. Start stopped servers or add disks."});
  }
  const std::string overruled =
      list_disks(fleet, [](const FleetDisk& disk) { return is_telemetry_overruled(disk.record); });
  if (!overruled.empty()) {
    checks.push_back(
        {"risk_overruled", CheckSeverity::info,
         "`undrain` keeps disks in service whose risk score predicts a failure: " + overruled,
         "Read the reasons in `evac disk show`, and drain the disks if they are valid."});
  }
  std::set<std::string> addresses;
  if (const std::optional<LeaderRecord>& leader = state.get_leader()) {
    for (const DiskId disk : leader->blocked.unreachable_disks) {
      const DiskRecord& record = fleet.get_disk(disk).record;
      addresses.insert(fmt::format("{} at {}", record.server, record.address));
    }
  }
  if (!addresses.empty()) {
    checks.push_back({"server_unreachable", CheckSeverity::degraded,
                      "Servers send heartbeats, but moves cannot reach them: " +
                          summarize_names({addresses.begin(), addresses.end()}),
                      "Check their firewalls and advertised addresses."});
  }
}

/// Returns true if it adds a check.
bool check_free_space(const Fleet& fleet, const MapState& state, DiskClass disk_class,
                      Checks& checks) {
  std::set<uint32_t> servers;
  std::set<uint32_t> servers_with_room;
  // A write that a full disk refuses succeeds if its whole extent can move.
  const uint64_t extent_size = state.get_cluster()->get_extent_size();
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (servers_with_room.size() == kReplicaCount) return false;
    if (!disk.record.has_capacity() || !is_in_class(disk.record.kind, disk_class)) continue;
    const uint32_t server = fleet.get_domains().get_location(disk.record.id).server;
    servers.insert(server);
    if (!fleet.is_available(disk) ||
        get_free_bytes(fleet, disk.record.id, SpaceClass::planned_move) > 0 ||
        get_free_bytes(fleet, disk.record.id, SpaceClass::client) >= extent_size) {
      servers_with_room.insert(server);
    }
  }
  if (servers_with_room.size() >= std::min(servers.size(), kReplicaCount)) return false;
  checks.push_back(
      {"cluster_full", CheckSeverity::degraded,
       fmt::format("Only {} servers have free space{}, so writes of new blocks can fail",
                   servers_with_room.size(),
                   disk_class ? fmt::format(" on {} disks", get_kind_name(*disk_class)) : ""),
       "Add disks to servers in three racks, delete or trim data, or unreserve a volume."});
  return true;
}

/// Returns true if it adds a check. `owner` has the disks of `capacity`.
bool check_data_limit(const char* code, std::string_view owner, const CapacityStatus& capacity,
                      uint64_t limit_bytes, std::string_view event, Checks& checks) {
  // With too few servers, no amount of space would help.
  if (limit_bytes == 0 || capacity.is_within(limit_bytes)) return false;
  checks.push_back(
      {code, CheckSeverity::info,
       fmt::format("{} stores {}, but could hold only {} after {}", owner,
                   format_size(capacity.stored_bytes), format_size(limit_bytes), event),
       "Add disks, and keep the racks equal in capacity."});
  return true;
}

void check_capacity(const ClusterStatus& status, Checks& checks) {
  const CapacityStatus& capacity = status.capacity;
  if (capacity.time_until_full && *capacity.time_until_full < kFillingWarningTime &&
      capacity.growth_window >= kFillingObservationTime) {
    checks.push_back({"cluster_filling", CheckSeverity::info,
                      fmt::format("At the growth of the last {}, the cluster is full in {}",
                                  format_duration(capacity.growth_window),
                                  format_duration(*capacity.time_until_full)),
                      "Add disks to servers in three racks, or delete or trim data."});
  }
  const auto check_storm = [&](std::string_view owner, const CapacityStatus& part) {
    return check_data_limit("no_room_for_storm", owner, part, part.storm_limit_bytes,
                            fmt::format("the drain of its {} largest disks", part.storm_disk_count),
                            checks);
  };
  // A repair can leave its class, but a drain cannot.
  const auto check_class = [&](const ClassStatus& part) {
    return check_storm(fmt::format("Class {}", get_kind_name(part.kind)), part.capacity);
  };
  if (status.classes.size() < 2 || std::ranges::none_of(status.classes, check_class)) {
    check_storm("The cluster", capacity);
  }
  check_data_limit("no_room_for_rack_loss", "The cluster", capacity, capacity.rack_loss_limit_bytes,
                   fmt::format("the loss of {}", capacity.largest_rack), checks);
}

void check_reservations(const Fleet& fleet, Checks& checks) {
  size_t disk_count = 0;
  uint64_t missing_bytes = 0;
  for (const FleetDisk& disk : fleet.get_disks()) {
    const uint64_t overcommitted_bytes = disk.report.usage.get_overcommitted_bytes();
    if (overcommitted_bytes == 0 || disk.record.is_lost()) continue;
    ++disk_count;
    missing_bytes += overcommitted_bytes;
  }
  if (disk_count == 0) return;
  checks.push_back({"reservation_at_risk", CheckSeverity::critical,
                    fmt::format("Reserved volumes lack {} on {} disks, so their "
                                "writes of new blocks can fail",
                                format_size(missing_bytes), disk_count),
                    "Replace the failed disks, add disks, or delete or trim data."});
}

void check_indexes(const Fleet& fleet, Checks& checks) {
  const std::string disks = list_disks(
      fleet, [](const FleetDisk& disk) { return disk.report.usage.has_excess_retained_trims; });
  if (disks.empty()) return;
  checks.push_back({"snapshots_fill_index", CheckSeverity::degraded,
                    "Trim records that snapshots retain take a quarter of the index of " + disks,
                    "Delete snapshots of the volumes that trim most. Their further snapshots are "
                    "refused."});
}

/// No drain leaves its class, so only the disks of `kind` count. Returns true if it adds a check.
bool check_drain_space(const Fleet& fleet, DiskKind kind, Checks& checks) {
  const FailureDomains& domains = fleet.get_domains();
  // What each batch holds, and the free space that it would take out of service.
  std::vector<uint64_t> required_bytes(domains.get_batches().size());
  uint64_t free_bytes = 0;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!disk.record.has_capacity() || disk.record.kind != kind) continue;
    const DiskId id = disk.record.id;
    const uint64_t room =
        disk.record.is_flagged() ? 0 : get_free_bytes(fleet, id, SpaceClass::planned_move);
    required_bytes[domains.get_location(id).batch] +=
        disk.report.usage.get_committed_bytes() + room;
    free_bytes += room;
  }
  const auto largest = std::ranges::max_element(required_bytes);
  if (largest == required_bytes.end() || *largest <= free_bytes) return false;
  const FailureDomains::Batch& batch = domains.get_batches()[largest - required_bytes.begin()];
  // `uniform_fleet` reports a fleet of one batch.
  const auto has_disks = [&](const FailureDomains::Batch& other) {
    return other.disk_count > 0 && other.kind == kind;
  };
  if (std::ranges::count_if(domains.get_batches(), has_disks) == 1) return false;
  checks.push_back({"batch_cannot_drain", CheckSeverity::info,
                    fmt::format("The other disks lack {} to take the data of {}",
                                format_size(*largest - free_bytes),
                                describe_batch(batch.model_name, batch.firmware)),
                    "Add disks of another model or firmware."});
  return true;
}

}  // namespace

std::string describe_rack_shortfall(const RackShortfall& shortfall) {
  return fmt::format(
      "{}{} in {}", format_size(shortfall.byte_count),
      shortfall.disk_class ? fmt::format(" of {}", get_kind_name(*shortfall.disk_class)) : "",
      shortfall.rack);
}

std::vector<BatchStatus> summarize_batches(const Fleet& fleet, const MapState& state) {
  const FailureDomains& domains = fleet.get_domains();
  // The used bytes and the extents of each batch.
  std::vector<std::pair<uint64_t, uint64_t>> totals(domains.get_batches().size());
  for (const FleetDisk& disk : fleet.get_disks()) {
    const uint64_t extent_count = state.get_disk_extents(disk.record.id).size();
    if (extent_count == 0) continue;
    auto& total = totals[domains.get_location(disk.record.id).batch];
    total.first += disk.record.is_lost() ? state.get_assigned_bytes(disk.record.id)
                                         : disk.report.usage.used_bytes;
    total.second += extent_count;
  }
  std::vector<BatchStatus> batches;
  for (size_t index = 0; index < totals.size(); ++index) {
    const FailureDomains::Batch& batch = domains.get_batches()[index];
    const auto [used_bytes, extent_count] = totals[index];
    if (batch.disk_count == 0 && extent_count == 0) continue;
    const ExtentCensus::Histogram counts = fleet.get_census().get_batch_histogram(index);
    const auto whole_count = static_cast<uint64_t>(counts[kReplicaCount]);
    batches.push_back({batch.model_name, batch.firmware, batch.disk_count, batch.flagged_count,
                       batch.capacity_bytes, batch.copy_limit, batch.is_suspect,
                       static_cast<uint64_t>(counts[2]), whole_count,
                       used_bytes / std::max<uint64_t>(extent_count, 1) * whole_count});
  }
  std::ranges::sort(batches, {},
                    [](const BatchStatus& batch) { return std::tie(batch.model, batch.firmware); });
  return batches;
}

void check_placement(const Fleet& fleet, const MapState& state, const ClusterStatus& status,
                     std::vector<HealthCheck>& checks) {
  check_blocked_extents(status, checks);
  check_racks(fleet, state, checks);
  check_batches(fleet, status, checks);
  check_disks(fleet, state, checks);
  check_classes(fleet, state, checks);
  if (!check_free_space(fleet, state, std::nullopt, checks)) {
    for (const DiskKind kind : kDiskKinds) {
      if (fleet.get_domains().can_hold_extents(kind)) check_free_space(fleet, state, kind, checks);
    }
  }
  check_capacity(status, checks);
  check_reservations(fleet, checks);
  check_indexes(fleet, checks);
  for (const DiskKind kind : kDiskKinds) {
    if (check_drain_space(fleet, kind, checks)) break;
  }
}

}  // namespace evac
