#include "controller/web/metrics.h"

#include <fmt/format.h>

#include <cmath>
#include <set>
#include <utility>

#include "controller/web/admin_json.h"

namespace evac {
namespace {

using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;

class MetricWriter {
 public:
  /// Starts the metric "evac_" + `name`, which is a counter if it ends in "_total".
  MetricWriter& start_metric(std::string_view name, std::string_view help) {
    name_ = fmt::format("evac_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                         name.ends_with("_total") ? "counter" : "gauge");
    return *this;
  }

  template <typename Number>
  MetricWriter& add_sample(Number value, Labels labels = {}) {
    text_ += name_;
    for (char separator = '{'; const auto& [label, text] : labels) {
      fmt::format_to(std::back_inserter(text_), "{}{}=", std::exchange(separator, ','), label);
      append_quoted(text);
    }
    fmt::format_to(std::back_inserter(text_), "{} {}\n", labels.size() == 0 ? "" : "}", +value);
    return *this;
  }

  std::string take_text() { return std::move(text_); }

 private:
  void append_quoted(std::string_view text) {
    // The round trip through JSON replaces invalid UTF-8, which would fail the whole scrape.
    const bool is_ascii = std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
    const std::string valid_text =
        is_ascii ? std::string(text) : Json::parse(format_json(text)).get<std::string>();
    text_ += '"';
    for (const char letter : valid_text) {
      if (letter == '\\' || letter == '"' || letter == '\n') text_ += '\\';
      text_ += letter == '\n' ? 'n' : letter;
    }
    text_ += '"';
  }

  std::string name_;
  std::string text_;
};

void write_status(MetricWriter& writer, const ClusterStatus& status) {
  const auto write_value = [&](std::string_view name, std::string_view help, auto value) {
    writer.start_metric(name, help).add_sample(value);
  };
  write_value("leader_elected", "1 if a controller is the leader.", !status.leader.empty());
  write_value("health", "0 is ok, 1 degraded and 2 critical.", std::to_underlying(status.health));
  write_value("min_copies", "Available copies of the block with the fewest.", status.min_copies);
  write_value("extents", "Extents in the map.", status.extent_count);
  write_value("extents_degraded", "Extents with fewer than three available copies.",
              status.extents_degraded);
  write_value("extents_at_risk", "Extents with two or more copies on flagged or failed disks.",
              status.extents_at_risk);
  write_value("extents_blocked", "Extents that cannot move.", status.extents_blocked);
  write_value("blocked_bytes", "Capacity to add for the blocked extents.", status.blocked_bytes);
  const CapacityStatus& capacity = status.capacity;
  write_value("stored_bytes", "Stored and reserved data, counting one copy.",
              capacity.stored_bytes);
  write_value("stored_limit_bytes", "The most data that the cluster can hold.",
              capacity.limit_bytes);
  write_value("storm_limit_bytes", "The most data with which a storm can drain.",
              capacity.storm_limit_bytes);
  write_value("rack_loss_limit_bytes", "The most data with which the largest rack can be repaired.",
              capacity.rack_loss_limit_bytes);
  const auto write_classes = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    for (const ClassStatus& entry : status.classes) {
      writer.add_sample(std::invoke(get_value, entry), {{"class", get_kind_name(entry.kind)}});
    }
  };
  write_classes("class_stored_bytes", "Stored and reserved data on each kind of disk.",
                [](auto& entry) { return entry.capacity.stored_bytes; });
  write_classes("class_stored_limit_bytes", "The most data that each kind of disk can hold.",
                [](auto& entry) { return entry.capacity.limit_bytes; });
  write_classes("class_extents_blocked", "Extents of each class that cannot move.",
                &ClassStatus::extents_blocked);
  write_classes("class_extents_misplaced", "Extents of each class with a copy outside it.",
                &ClassStatus::extents_misplaced);
  write_value("evacuation_paused", "1 if planned moves are paused.",
              status.settings.is_evacuation_paused);
  write_value("moves_active", "Extents that are moving.", status.moves_active);
  write_value("cutovers_total", "Completed moves.", status.cutovers_total);
  write_value("moved_bytes_total", "Data of the completed moves.",
              status.blocks_moved_total * kBlockSize);
  write_value("map_revision", "Revision of this controller's map.",
              std::to_underlying(status.revision));
  writer.start_metric("health_check", "1 for each check that `evac status` lists.");
  std::set<std::string_view> codes;
  for (const HealthCheck& check : status.checks) {
    if (!codes.insert(check.code).second) continue;
    writer.add_sample(1, {{"code", check.code}, {"severity", get_severity_name(check.severity)}});
  }
  writer.start_metric("client_p99_seconds", "Client p99 over 5 s; 0 without traffic.")
      .add_sample(to_seconds(status.read_p99), {{"operation", "read"}})
      .add_sample(to_seconds(status.write_p99), {{"operation", "write"}});
  write_value("client_waiting_requests", "Requests in progress for over 200 ms.",
              status.waiting_request_count);
  write_value("latency_ratio", "Limit of the client p99 during moves, relative to its baseline.",
              status.settings.latency_ratio);
}

void write_baseline(MetricWriter& writer, const LatencyBaseline& baseline) {
  writer.start_metric("client_baseline_p99_seconds", "Client p99 without moves; 0 if unknown.")
      .add_sample(to_seconds(baseline.get_read_p99()), {{"operation", "read"}})
      .add_sample(to_seconds(baseline.get_write_p99()), {{"operation", "write"}});
}

void write_volumes(MetricWriter& writer, const ListVolumeStatisticsRequest::Response& listing) {
  writer.start_metric("volumes", "Volumes, without those in the trash.")
      .add_sample(listing.volume_count);
  const auto write_values = [&](std::string_view name, std::string_view help, auto field) {
    writer.start_metric(name, help);
    for (const VolumeStatistics& volume : listing.volumes) {
      writer.add_sample(volume.*field, {{"volume", volume.name}});
    }
  };
  write_values("volume_size_bytes", "Size.", &VolumeStatistics::size_bytes);
  write_values("volume_used_bytes", "Space in use, before replication.",
               &VolumeStatistics::used_bytes);
  write_values("volume_reserved_bytes", "Reservation.", &VolumeStatistics::reserved_bytes);
  write_values("volume_snapshots", "Ready snapshots.", &VolumeStatistics::snapshot_count);
  write_values("volume_snapshot_bytes", "Data that only snapshots retain, before replication.",
               &VolumeStatistics::snapshot_bytes);
  write_values("volume_stalled_requests", "Requests that have waited for over 10 s.",
               &VolumeStatistics::stalled_count);
  const auto write_requests = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    for (const VolumeStatistics& volume : listing.volumes) {
      writer
          .add_sample(std::invoke(get_value, volume.reads),
                      {{"volume", volume.name}, {"operation", "read"}})
          .add_sample(std::invoke(get_value, volume.writes),
                      {{"volume", volume.name}, {"operation", "write"}});
    }
  };
  write_requests("volume_requests_total", "Requests since the controller started.",
                 &RequestStatistics::request_count);
  write_requests("volume_failures_total", "Failed requests since the controller started.",
                 &RequestStatistics::failure_count);
  write_requests("volume_transferred_bytes_total", "Data since the controller started.",
                 &RequestStatistics::byte_count);
  write_requests("volume_p99_seconds", "p99 over 10 to 20 s; 0 without traffic.",
                 [](auto& requests) { return to_seconds(requests.p99); });
}

void write_fleet(MetricWriter& writer, const ClusterSnapshot& snapshot) {
  writer.start_metric("disks", "Disks in each state.");
  for (const DiskState state : {DiskState::active, DiskState::draining, DiskState::drained,
                                DiskState::offline, DiskState::failed}) {
    writer.add_sample(std::ranges::count(snapshot.disks, state, &DiskSummary::state),
                      {{"state", get_state_name(state)}});
  }
  uint64_t used_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t capacity_bytes = 0;
  for (const DiskSummary& disk : snapshot.disks) {
    used_bytes += disk.used_bytes;
    held_bytes += disk.held_bytes;
    if (disk.state != DiskState::failed && !disk.record.is_flagged()) {
      capacity_bytes += disk.record.capacity_bytes;
    }
  }
  writer.start_metric("used_bytes", "Space that all copies use.").add_sample(used_bytes);
  writer.start_metric("held_bytes", "Space that reservations hold beyond that.")
      .add_sample(held_bytes);
  writer
      .start_metric("capacity_bytes", "Capacity of the disks that are neither flagged nor failed.")
      .add_sample(capacity_bytes);
  writer.start_metric("drain_remaining_extents", "Copies of extents on flagged or failed disks.")
      .add_sample(sum_estimates(snapshot.drains).remaining_extents);
}

void write_disks(MetricWriter& writer, std::span<const DiskSummary> disks) {
  writer.start_metric("disk_info", "Location, batch and state of the disk; always 1.");
  for (const DiskSummary& disk : disks) {
    const DiskRecord& record = disk.record;
    writer.add_sample(1, {{"disk", fmt::format("{}", record.id)},
                          {"server", record.server},
                          {"rack", record.rack},
                          {"model", record.model},
                          {"firmware", record.firmware},
                          {"serial", record.serial},
                          {"slot", record.slot},
                          {"state", get_state_name(disk.state)}});
  }
  const auto write_values = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    for (const DiskSummary& disk : disks) {
      writer.add_sample(std::invoke(get_value, disk),
                        {{"disk", fmt::format("{}", disk.record.id)}});
    }
  };
  write_values("disk_risk", "Risk score in 0..1.", [](auto& disk) { return disk.risk.risk; });
  write_values("disk_slow", "1 if the disk is kept off the write path.",
               [](auto& disk) { return disk.record.is_slow; });
  write_values("disk_used_bytes", "Space in use.", &DiskSummary::used_bytes);
  write_values("disk_capacity_bytes", "Capacity.",
               [](auto& disk) { return disk.record.capacity_bytes; });
  write_values("disk_extents", "Extents with a copy on the disk.", &DiskSummary::extent_count);
  write_values("disk_service_time_seconds", "Recent service time of the device.",
               [](auto& disk) { return to_seconds(disk.service_time); });
  write_values(
      "disk_last_scrub_timestamp_seconds", "End of the last complete scrub; 0 if none.",
      [](auto& disk) { return disk.last_scrub_time.value_or(WallTime()).time_since_epoch() / 1s; });
  write_values("disk_client_requests_total", "Client requests since the server started.",
               &DiskSummary::client_request_count);
  write_values("disk_read_errors_total", "Failed reads since the server started.",
               [](auto& disk) { return disk.faults.read_errors; });
  write_values("disk_write_errors_total", "Failed writes since the server started.",
               [](auto& disk) { return disk.faults.write_errors; });
  write_values("disk_checksum_errors_total", "Checksum mismatches since the server started.",
               [](auto& disk) { return disk.faults.checksum_errors; });
  write_values("disk_logged_writes_total", "Logged client writes since the server started.",
               [](auto& disk) { return disk.log.logged_write_count; });
  write_values("disk_direct_writes_total", "Other client writes since the server started.",
               [](auto& disk) { return disk.log.direct_write_count; });
  write_values("disk_dirty_blocks", "Blocks that only the write log has.",
               [](auto& disk) { return disk.log.dirty_block_count; });
}

void write_flash_devices(MetricWriter& writer, std::span<const DiskSummary> devices) {
  writer.start_metric("flash_info", "Location and state of the flash device; always 1.");
  for (const DiskSummary& device : devices) {
    writer.add_sample(1, {{"flash", fmt::format("{}", device.record.id)},
                          {"server", device.record.server},
                          {"serial", device.record.serial},
                          {"state", get_flash_state_name(device.flash_condition)},
                          {"condition", get_condition_name(device.flash_condition)}});
  }
  const auto write_values = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    for (const DiskSummary& device : devices) {
      if (const std::optional<uint64_t> value = get_value(device)) {
        writer.add_sample(*value, {{"flash", fmt::format("{}", device.record.id)}});
      }
    }
  };
  write_values("flash_wear_percent", "Used share of the rated writes; absent if unknown.",
               [](auto& device) { return device.used_endurance_percent; });
  write_values("flash_log_bytes", "Size of the ring.",
               [](auto& device) { return device.log.ring_bytes; });
  write_values("flash_log_used_bytes", "Part of the ring that the disks still need.",
               [](auto& device) { return device.log.ring_used_bytes; });
  write_values("flash_written_bytes_total", "Writes to the ring since the server started.",
               [](auto& device) { return device.log.ring_written_bytes; });
}

}  // namespace

std::string format_metrics(const WebOptions& options, const ClusterSnapshot* snapshot) {
  const std::string& controller_name = options.controller_name;
  const std::optional<WallTime>& expiry_time = options.certificate_expiry_time;
  MetricWriter writer;
  writer.start_metric("controller_ready", "1 if the controller can report the cluster's state.")
      .add_sample(snapshot != nullptr, {{"controller", controller_name}});
  writer.start_metric("controller_leader", "1 if the controller is the leader.")
      .add_sample(snapshot != nullptr && snapshot->status.leader == controller_name,
                  {{"controller", controller_name}});
  writer
      .start_metric("certificate_remaining_seconds",
                    "Time until the controller's certificate expires; infinite without TLS.")
      .add_sample(expiry_time ? to_seconds(*expiry_time - get_wall_time()) : INFINITY,
                  {{"controller", controller_name}});
  if (snapshot != nullptr) {
    write_status(writer, snapshot->status);
    write_baseline(writer, snapshot->baseline);
    write_volumes(writer, snapshot->volumes);
    write_fleet(writer, *snapshot);
    write_disks(writer, snapshot->disks);
    write_flash_devices(writer, snapshot->flash_devices);
  }
  return writer.take_text();
}

}  // namespace evac
