#include "controller/web/admin_json.h"

#include <fmt/chrono.h>

#include <array>

namespace evac {

std::string format_json(const Json& document, int indentation) {
  return document.dump(indentation, ' ', false, Json::error_handler_t::replace);
}

std::string format_utc_time(WallTime time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

std::string_view get_state_name(DiskState state) {
  constexpr std::array kNames = {"active", "draining", "drained", "offline", "failed"};
  const size_t index = std::to_underlying(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string_view get_condition_name(FlashCondition condition) {
  constexpr std::array kNames = {"active", "starting", "stalled", "flagged", "offline", "failed"};
  const size_t index = std::to_underlying(condition);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string_view get_flash_state_name(FlashCondition condition) {
  if (condition == FlashCondition::failed) return "failed";
  return condition == FlashCondition::active ? "active" : "offline";
}

std::string_view get_health_name(ClusterHealth health) {
  if (health == ClusterHealth::ok) return "ok";
  return health == ClusterHealth::degraded ? "degraded" : "critical";
}

std::string_view get_severity_name(CheckSeverity severity) {
  return severity == CheckSeverity::info
             ? "info"
             : get_health_name(ClusterHealth{std::to_underlying(severity)});
}

std::string describe_pull_steps(const DiskSummary& disk) {
  const DiskRecord& record = disk.record;
  if (!disk.is_removed() && !disk.is_safe_to_pull()) return "";
  const std::string removal = fmt::format("Run `evac disk remove {}`", record.id);
  if (disk.successor != DiskId::none) {
    return fmt::format("{}, but pull nothing: {} has its drive or location",
                       disk.is_removed() ? "Removed" : removal, disk.successor);
  }
  if (!disk.is_removed()) return removal + ", and pull it only if that succeeds";
  // An outdated map can lack the disk that has the drive by now.
  if (disk.is_map_outdated) return "";
  if (record.is_encrypted()) return "Removed: pull it";
  return fmt::format("Removed: pull it once `evac disk remove {}` has reported on its erasure",
                     record.id);
}

Json convert_to_json(const DiskSummary& disk) {
  const DiskRecord& record = disk.record;
  return {{"id", fmt::format("{}", record.id)},
          {"server", record.server},
          {"rack", record.rack},
          {"firmware", record.firmware},
          {"kind", get_kind_name(record.kind)},
          {"state", get_state_name(disk.state)},
          {"risk", disk.risk.risk},
          {"used_bytes", disk.used_bytes},
          {"held_bytes", disk.held_bytes},
          {"capacity_bytes", record.capacity_bytes},
          {"extent_count", disk.extent_count},
          {"model", record.model},
          {"path", record.path},
          {"serial", record.serial.empty() ? Json() : Json(record.serial)},
          {"slot", record.slot.empty() ? Json() : Json(record.slot)},
          {"safe_to_pull", disk.is_safe_to_pull()},
          {"pull_steps", describe_pull_steps(disk)},
          {"encrypted", record.is_encrypted()},
          {"address", record.address},
          {"slow", record.is_slow},
          {"stalled", disk.is_stalled()},
          {"copied_block_count", disk.copied_block_count},
          {"client_request_count", disk.client_request_count},
          {"read_errors", disk.faults.read_errors},
          {"write_errors", disk.faults.write_errors},
          {"checksum_errors", disk.faults.checksum_errors},
          {"service_time_seconds", to_seconds(disk.service_time)},
          {"last_scrub_time",
           disk.last_scrub_time ? Json(format_utc_time(*disk.last_scrub_time)) : Json()},
          {"external_risk", record.external_risk ? Json(*record.external_risk) : Json()},
          {"risk_reasons", disk.risk.reasons},
          {"logged_write_count", disk.log.logged_write_count},
          {"direct_write_count", disk.log.direct_write_count},
          {"dirty_block_count", disk.log.dirty_block_count}};
}

Json convert_flash_to_json(const DiskSummary& device) {
  const DiskRecord& record = device.record;
  return {{"id", fmt::format("{}", record.id)},
          {"server", record.server},
          {"state", get_flash_state_name(device.flash_condition)},
          {"condition", get_condition_name(device.flash_condition)},
          {"path", record.path},
          {"model", record.model},
          {"serial", record.serial.empty() ? Json() : Json(record.serial)},
          {"slot", record.slot.empty() ? Json() : Json(record.slot)},
          {"encrypted", record.is_encrypted()},
          {"capacity_bytes", record.capacity_bytes},
          {"wear_percent",
           device.used_endurance_percent ? Json(*device.used_endurance_percent) : Json()},
          {"log_bytes", device.log.ring_bytes},
          {"log_used_bytes", device.log.ring_used_bytes},
          {"log_written_bytes", device.log.ring_written_bytes}};
}

Json convert_to_json(std::span<const RackShortfall> shortfalls) {
  Json racks = Json::array();
  for (const auto& [rack, byte_count, disk_class] : shortfalls) {
    racks.push_back({{"rack", rack}, {"bytes", byte_count}});
    if (disk_class) racks.back()["class"] = get_kind_name(*disk_class);
  }
  return racks;
}

Json convert_to_json(const CapacityStatus& capacity) {
  return {
      {"stored_bytes", capacity.stored_bytes},
      {"limit_bytes", capacity.limit_bytes},
      {"growth_bytes_per_day",
       capacity.growth_bytes_per_day ? Json(std::llround(*capacity.growth_bytes_per_day)) : Json()},
      {"growth_window_seconds", to_seconds(capacity.growth_window)},
      {"seconds_until_full",
       capacity.time_until_full ? Json(to_seconds(*capacity.time_until_full)) : Json()},
      {"can_absorb_storm", capacity.can_absorb_storm()},
      {"storm_disk_count", capacity.storm_disk_count},
      {"storm_limit_bytes", capacity.storm_limit_bytes},
      {"can_absorb_rack_loss", capacity.can_absorb_rack_loss()},
      {"largest_rack", capacity.largest_rack},
      {"rack_loss_limit_bytes", capacity.rack_loss_limit_bytes}};
}

Json convert_to_json(const ClusterStatus& status) {
  Json batches = Json::array();
  for (const BatchStatus& batch : status.batches) {
    batches.push_back({{"model", batch.model},
                       {"firmware", batch.firmware},
                       {"disk_count", batch.disk_count},
                       {"flagged_count", batch.flagged_count},
                       {"capacity_bytes", batch.capacity_bytes},
                       {"copy_limit", batch.copy_limit},
                       {"suspect", batch.is_suspect},
                       {"extents_with_two_copies", batch.extents_with_two_copies},
                       {"extents_with_all_copies", batch.extents_with_all_copies},
                       {"bytes_with_all_copies", batch.bytes_with_all_copies}});
  }
  Json classes = Json::array();
  for (const ClassStatus& entry : status.classes) {
    Json capacity = convert_to_json(entry.capacity);
    for (const char* key :
         {"growth_bytes_per_day", "growth_window_seconds", "seconds_until_full"}) {
      capacity.erase(key);
    }
    classes.push_back({{"class", get_kind_name(entry.kind)},
                       {"disk_count", entry.disk_count},
                       {"extents_blocked", entry.extents_blocked},
                       {"extents_misplaced", entry.extents_misplaced},
                       {"capacity", capacity}});
  }
  Json checks = Json::array();
  for (const HealthCheck& check : status.checks) checks.push_back(convert_to_json(check));
  return {{"health", get_health_name(status.health)},
          {"checks", checks},
          {"min_copies", status.min_copies},
          {"extents_at_risk", status.extents_at_risk},
          {"extents_blocked", status.extents_blocked},
          {"moves_active", status.moves_active},
          {"cutovers_total", status.cutovers_total},
          {"blocks_moved_total", status.blocks_moved_total},
          {"extent_count", status.extent_count},
          {"extents_degraded", status.extents_degraded},
          {"blocked_reason", status.blocked_reason},
          {"blocked_bytes", status.blocked_bytes},
          {"rack_shortfalls", convert_to_json(status.rack_shortfalls)},
          {"batches", batches},
          {"classes", classes},
          {"capacity", convert_to_json(status.capacity)},
          {"evacuation_paused", status.settings.is_evacuation_paused},
          {"read_p99_seconds", to_seconds(status.read_p99)},
          {"write_p99_seconds", to_seconds(status.write_p99)},
          {"failed_request_count", status.failed_request_count},
          {"waiting_request_count", status.waiting_request_count},
          {"leader", status.leader},
          {"revision", std::to_underlying(status.revision)}};
}

Json convert_to_json(const HealthCheck& check) {
  return {{"code", check.code},
          {"severity", get_severity_name(check.severity)},
          {"message", check.message},
          {"action", check.action}};
}

Json convert_to_json(const VolumeStatistics& volume) {
  const auto convert_requests = [](const RequestStatistics& requests) -> Json {
    return {{"requests_total", requests.request_count},
            {"failures_total", requests.failure_count},
            {"bytes_total", requests.byte_count},
            {"requests_per_second", requests.requests_per_second},
            {"bytes_per_second", requests.bytes_per_second},
            {"p99_seconds", to_seconds(requests.p99)}};
  };
  return {{"name", volume.name},
          {"size_bytes", volume.size_bytes},
          {"used_bytes", volume.used_bytes},
          {"reserved_bytes", volume.reserved_bytes},
          {"snapshot_count", volume.snapshot_count},
          {"snapshot_bytes", volume.snapshot_bytes},
          {"stalled_requests", volume.stalled_count},
          {"read", convert_requests(volume.reads)},
          {"write", convert_requests(volume.writes)}};
}

Json convert_to_json(const EventRecord& event) {
  return {{"time", format_utc_time(event.time)},
          {"kind", event.kind},
          {"disk", event.disk == DiskId::none ? "" : fmt::format("{}", event.disk)},
          {"message", event.message}};
}

}  // namespace evac
