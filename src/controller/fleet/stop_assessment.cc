#include "controller/fleet/stop_assessment.h"

#include "config/numeric_hosts.h"
#include "controller/moves/placement.h"
#include "controller/services/health_checks.h"
#include "map/volume_layout.h"

namespace evac {
namespace {

using Assessment = StartMaintenanceRequest::Response;
using Names = std::set<std::string>;

constexpr size_t kExtentsPerRound = 1024;

/// What a list of targets covers.
struct Outage {
  boost::unordered_flat_set<DiskId> disks;
  Names servers;
  Names racks;
  Names hosts;
};

Outage expand_targets(const MapState& state, const std::vector<MaintenanceTarget>& targets) {
  std::set<std::string_view> hosts_with_disks;
  for (const auto& [id, disk] : state.get_disks()) {
    if (!disk.is_lost()) hosts_with_disks.insert(get_host(disk.address));
  }
  Outage outage;
  for (const MaintenanceTarget& target : targets) {
    if (target.scope == MaintenanceScope::host) outage.hosts.insert(target.name);
    for (const auto& [id, disk] : state.get_disks()) {
      if (!covers_disk(target, disk)) continue;
      if (disk.is_lost()) {
        // A machine without working disks can still run etcd or a controller.
        const std::string_view host = get_host(disk.address);
        if (!hosts_with_disks.contains(host)) outage.hosts.emplace(host);
        continue;
      }
      outage.disks.insert(id);
      outage.servers.insert(disk.server);
      outage.racks.insert(disk.rack);
      outage.hosts.emplace(get_host(disk.address));
    }
  }
  return outage;
}

std::string format_names(const Names& names) {
  return summarize_names({names.begin(), names.end()});
}

Task<void> assess_copies(const ControllerState& controller, const Outage& requested,
                         const Outage& outage, Assessment& assessment) {
  const Fleet& fleet = controller.fleet;
  ExtentSet short_extents;
  ExtentSet flagged_extents;
  Names other_servers;
  const auto assess_copy_set = [&](ExtentId extent, const ReplicaSet& disks) {
    DiskList remaining;
    for (const DiskId id : disks) {
      const FleetDisk& disk = fleet.get_disk(id);
      if (!outage.disks.contains(id) && fleet.is_writable(disk) && !disk.is_degraded(extent)) {
        remaining.push_back(id);
      }
    }
    const auto is_flagged = [&](DiskId id) { return fleet.get_disk(id).record.is_flagged(); };
    if (remaining.size() >= kMajority) {
      if (std::ranges::all_of(remaining, is_flagged)) flagged_extents.insert(extent);
      return;
    }
    short_extents.insert(extent);
    for (const DiskId id : disks) {
      if (!contains_disk(remaining, id)) other_servers.insert(fleet.get_disk(id).record.server);
    }
  };
  LoopSlicer slicer(kExtentsPerRound);
  for (const DiskId disk : requested.disks) {
    const DiskExtents extents = controller.get_map().get_disk_extents(disk);
    controller.get_map().visit_entries(extents, [&](ExtentId extent, const ExtentEntry* entry) {
      for (const ReplicaSet& disks : entry->get_copy_sets()) {
        if (contains_disk(disks, disk)) assess_copy_set(extent, disks);
      }
    });
    if (slicer.add_steps(extents.size())) co_await yield_round();
  }
  if (!short_extents.empty()) {
    assessment.hazards.push_back(
        fmt::format("{} extents would have fewer than {} copies; their other copies are offline, "
                    "slow, catching up or under maintenance, on the servers {}",
                    short_extents.size(), kMajority, format_names(other_servers)));
  }
  if (!flagged_extents.empty()) {
    assessment.hazards.push_back(
        fmt::format("{} extents would have copies only on flagged disks; wait for their drain",
                    flagged_extents.size()));
  }
}

void assess_placement(const ControllerState& controller, const Outage& outage,
                      Assessment& assessment) {
  const Fleet& fleet = controller.fleet;
  // Extents are created and moved until the servers stop, and only racks keep their copies apart.
  if (outage.racks.size() > 1 ||
      (outage.servers.size() > 1 && !fleet.get_domains().has_three_racks_per_class())) {
    assessment.hazards.push_back(
        fmt::format("the servers {} would be under maintenance together, and one extent can have "
                    "copies on several of them; see `evac maintenance list`",
                    format_names(outage.servers)));
  }
  std::set<uint32_t> writable_servers;
  Names writable_racks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (fleet.is_writable(disk) && !outage.disks.contains(disk.record.id)) {
      writable_servers.insert(disk.server_number);
      writable_racks.insert(disk.record.rack);
    }
  }
  if (writable_racks.size() == 1 &&
      Placement(fleet, controller.get_map()).needs_two_racks(/*is_for_space=*/false)) {
    assessment.hazards.push_back(
        fmt::format("writes would wait, because they need 2 racks and only {} would remain",
                    format_names(writable_racks)));
  }
  if (writable_servers.size() >= kReplicaCount) return;
  assessment.hazards.push_back(
      fmt::format("writes would wait, because they need {} servers and only {} would remain",
                  kReplicaCount, writable_servers.size()));
}

/// The numbers of the servers with the other two copies of an extent, which no substitute may use.
using PeerServers = std::set<uint32_t>;

/// Returns the space that the substitutes of the reserved extents of `outage` hold.
Task<std::map<PeerServers, uint64_t>> sum_substitute_reservations(const ControllerState& controller,
                                                                  const Outage& outage) {
  const MapState& state = controller.get_map();
  std::map<PeerServers, uint64_t> byte_counts;
  LoopSlicer slicer(kExtentsPerRound);
  for (const DiskId disk : outage.disks) {
    const DiskExtents extents = state.get_disk_extents(disk);
    state.visit_entries(extents, [&](ExtentId extent, const ExtentEntry* entry) {
      const VolumeRecord* volume = state.find_volume(extent.volume);
      if (volume == nullptr || !volume->holds_name() || volume->reserved_bytes == 0 ||
          !contains_disk(entry->get_write_set(), disk)) {
        return;
      }
      PeerServers peers;
      for (const DiskId member : entry->get_write_set()) {
        if (member != disk) peers.insert(controller.fleet.get_disk(member).server_number);
      }
      byte_counts[peers] +=
          kBlockSize * VolumeLayout(*state.get_cluster(), *volume)
                           .count_extent_blocks(extent.index, volume->reserved_bytes);
    });
    if (slicer.add_steps(extents.size())) co_await yield_round();
  }
  co_return byte_counts;
}

/// A substitute holds space for the whole reserved extent that it joins, and would take it from
/// other reservations. Writes choose their substitutes in any order, so the servers that one extent
/// can use must have room for all extents that can use them too.
Task<void> assess_reservations(const ControllerState& controller, const Outage& outage,
                               Assessment& assessment) {
  const std::map<PeerServers, uint64_t> demands =
      co_await sum_substitute_reservations(controller, outage);
  uint64_t total_required_bytes = 0;
  for (const auto& [peers, byte_count] : demands) total_required_bytes += byte_count;
  const Fleet& fleet = controller.fleet;
  std::map<uint32_t, uint64_t> free_bytes_by_server;
  uint64_t total_free_bytes = 0;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!fleet.is_writable(disk) || outage.disks.contains(disk.record.id)) continue;
    const uint64_t free_bytes = get_free_bytes(fleet, disk.record.id, SpaceClass::repair);
    free_bytes_by_server[disk.server_number] += free_bytes;
    total_free_bytes += free_bytes;
  }
  // Of three remaining servers, each is the only choice of its own extents.
  const bool do_extents_compete = free_bytes_by_server.size() > kReplicaCount;
  for (const auto& [peers, byte_count] : demands) {
    const uint64_t required_bytes = do_extents_compete ? total_required_bytes : byte_count;
    uint64_t free_bytes = total_free_bytes;
    for (const uint32_t server : peers) free_bytes -= free_bytes_by_server[server];
    if (required_bytes <= free_bytes) continue;
    assessment.hazards.push_back(fmt::format(
        "reserved volumes could get ENOSPC, because their writes would need required_bytes={} on "
        "the servers without a copy, which have free_bytes={}",
        required_bytes, free_bytes));
    co_return;
  }
}

/// Returns `hosts` and their numeric addresses, because configurations can mix both forms.
Task<Names> resolve_hosts(Names hosts) {
  Names forms = hosts;
  for (const std::string& host : hosts) {
    const std::vector<std::string> numeric_hosts =
        list_numeric_hosts((co_await look_up_address(format_address({host, 1}))).value_or(nullptr));
    forms.insert(numeric_hosts.begin(), numeric_hosts.end());
  }
  co_return forms;
}

/// A window covers only the disks whose address spells the host as its target does.
Task<void> assess_host_spellings(const MapState& state, const StartMaintenanceRequest& request,
                                 const Outage& requested, Assessment& assessment) {
  Names hosts;
  for (const MaintenanceTarget& target : request.targets) {
    if (target.scope == MaintenanceScope::host) hosts.insert(target.name);
  }
  if (hosts.empty()) co_return;
  std::map<std::string, std::string> servers_by_host;
  for (const auto& [id, disk] : state.get_disks()) {
    const std::string host(get_host(disk.address));
    if (!disk.is_lost() && !requested.hosts.contains(host)) servers_by_host[host] = disk.server;
  }
  hosts = co_await resolve_hosts(hosts);
  for (const auto& [host, server] : servers_by_host) {
    const Names forms = co_await resolve_hosts({host});
    if (std::ranges::find_first_of(forms, hosts) == forms.end()) continue;
    assessment.hazards.push_back(fmt::format(
        "the machine also runs the storage server at {}; pass --server {}", host, server));
  }
}

struct ProcessGroup {
  std::string_view kind;
  /// Whether the process at each address works.
  std::map<std::string, bool> states;
  size_t required_count = 0;
};

Task<void> assess_group(const ProcessGroup& group, const Names& requested_hosts,
                        const Names& stopped_hosts, Assessment& assessment) {
  size_t remaining_count = 0;
  bool is_affected = false;
  Names other_addresses;
  for (const auto& [address, is_working] : group.states) {
    const Names forms = co_await resolve_hosts({std::string(get_host(address))});
    const auto is_on = [&](const Names& hosts) {
      return std::ranges::find_first_of(forms, hosts) != forms.end();
    };
    if (is_on(requested_hosts)) {
      assessment.processes.push_back(fmt::format("{} at {}", group.kind, address));
      is_affected |= is_working;
    } else if (is_working && !is_on(stopped_hosts)) {
      ++remaining_count;
    } else {
      other_addresses.insert(address);
    }
  }
  if (!is_affected || remaining_count >= group.required_count) co_return;
  assessment.hazards.push_back(fmt::format(
      "{} {}s would remain, and the map needs {}{}{}", remaining_count, group.kind,
      group.required_count, other_addresses.empty() ? "" : "; down or under maintenance: ",
      format_names(other_addresses)));
}

Task<void> assess_map_service(ControllerState& controller, const StartMaintenanceRequest& request,
                              const Outage& requested, const Outage& outage,
                              Assessment& assessment) {
  ProcessGroup members{"etcd member"};
  Names member_hosts;
  for (const StoreMember& member : co_await controller.cache.probe_members()) {
    members.states[member.address] = member.error.empty();
    member_hosts.emplace(get_host(member.address));
  }
  // On a cluster of one machine, a server is only a process.
  if (member_hosts.size() <= 1) co_return;
  members.required_count = members.states.size() / 2 + 1;
  ProcessGroup controllers{.kind = "controller", .required_count = 1};
  for (const std::string& address : request.controllers) controllers.states[address] = true;
  const Names requested_hosts = co_await resolve_hosts(requested.hosts);
  const Names stopped_hosts = co_await resolve_hosts(outage.hosts);
  co_await assess_group(members, requested_hosts, stopped_hosts, assessment);
  co_await assess_group(controllers, requested_hosts, stopped_hosts, assessment);
}

}  // namespace

Task<Assessment> assess_stop(ControllerState& controller, const StartMaintenanceRequest& request) {
  std::vector<MaintenanceTarget> all_targets = request.targets;
  for (const MaintenanceWindow& window : controller.get_map().get_maintenance().windows) {
    all_targets.push_back(window.target);
  }
  const Outage requested = expand_targets(controller.get_map(), request.targets);
  const Outage outage = expand_targets(controller.get_map(), all_targets);
  Assessment assessment{.disk_count = static_cast<uint32_t>(requested.disks.size())};
  co_await assess_map_service(controller, request, requested, outage, assessment);
  co_await assess_host_spellings(controller.get_map(), request, requested, assessment);
  if (requested.disks.empty()) co_return assessment;
  co_await assess_copies(controller, requested, outage, assessment);
  assess_placement(controller, outage, assessment);
  co_await assess_reservations(controller, outage, assessment);
  co_return assessment;
}

}  // namespace evac
