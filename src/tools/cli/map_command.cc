#include <fmt/ranges.h>

#include "base/checksum.h"
#include "config/text_file.h"
#include "map/map_keys.h"
#include "protocol/recovery_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr std::string_view kBackupMagic = "evacstore map backup\n";
/// Includes the time in which the servers register again.
constexpr Duration kReconcileTimeout = 10min;

/// Follows kBackupMagic.
struct BackupFile {
  /// A MapBackup in the encoding of map records, which starts with the format version.
  std::string record;
  uint32_t checksum = 0;
};

struct MapOptions {
  std::string path;
  Duration timeout = kReconcileTimeout;
  bool allows_incomplete = false;
};

Result<MapBackup> read_backup(const std::string& path) {
  const std::string content = EVAC_TRY(read_text_file(path, kMaximumStateSize));
  if (!content.starts_with(kBackupMagic)) {
    return make_error(ErrorCode::invalid_argument, "{} is not a map backup", path);
  }
  const Result<BackupFile> file =
      decode_value<BackupFile>(std::string_view(content).substr(kBackupMagic.size()));
  if (!file || file->checksum != compute_crc32c(to_bytes(file->record))) {
    return make_error(ErrorCode::corrupt, "the map backup {} is truncated or damaged", path);
  }
  MapBackup backup = EVAC_TRY(decode_record<MapBackup>(file->record));
  std::ranges::for_each(backup.volumes, migrate_volume_ownership);
  return backup;
}

void print_backup(const Invocation& invocation, const MapBackup& backup, std::string_view verb,
                  std::string_view advice) {
  // The record of a removed disk only serves to refuse that disk.
  const auto disk_count = std::ranges::count_if(
      backup.disks, [](const DiskRecord& disk) { return disk.presence != DiskPresence::removed; });
  print_result(
      invocation, {{"disks", disk_count}, {"volumes", backup.volumes.size()}},
      fmt::format("{} {} disks and {} volumes{}", verb, disk_count, backup.volumes.size(), advice));
}

/// After a loss or rollback of the map, a scheduled backup would replace the last good one.
Result<void> check_replaceable(const std::string& path, const MapBackup& backup) {
  const Result<MapBackup> existing = read_backup(path);
  if (!existing || (existing->cluster.id == backup.cluster.id &&
                    existing->last_volume_id <= backup.last_volume_id &&
                    existing->revision <= backup.revision)) {
    return {};
  }
  return make_error(ErrorCode::conflict,
                    "{} is a backup of cluster_id={} at revision={}, but the map has cluster_id={} "
                    "and revision={}; check `evac status`, or choose another file",
                    path, existing->cluster.id, existing->revision, backup.cluster.id,
                    backup.revision);
}

Result<void> back_up_map(Invocation& invocation, ClusterSession& session,
                         const MapOptions& options) {
  MapBackup backup = EVAC_TRY(session.call_controller(BackupMapRequest{}));
  // A later page can have volumes that were created after the first.
  for (const VolumeRecord& volume : backup.volumes) {
    backup.last_volume_id = std::max(backup.last_volume_id, volume.id);
  }
  EVAC_TRY(check_replaceable(options.path, backup));
  const std::string record = *encode_record("", backup).value;
  EVAC_TRY(write_text_file(options.path,
                           std::string(kBackupMagic) +
                               encode_value(BackupFile{record, compute_crc32c(to_bytes(record))})));
  print_backup(invocation, backup, "Saved", "");
  return {};
}

Result<void> restore_map(Invocation& invocation, ClusterSession& session,
                         const MapOptions& options) {
  const MapBackup backup = EVAC_TRY(read_backup(options.path));
  EVAC_TRY(session.call_controller(RestoreMapRequest{backup}, 1min));
  print_backup(invocation, backup, "Loaded a backup of",
               ". Start every storage server, then run `evac map reconcile`, which takes from the "
               "backup what the disks do not record.");
  return {};
}

/// Prints what the controllers wait for. The interval doubles, so that a slow request can complete.
Result<ReconcileMapRequest::Response> wait_for_reconciliation(ClusterSession& session,
                                                              const MapOptions& options) {
  const TimePoint deadline = get_now() + options.timeout;
  for (Duration interval = 5s;; interval *= 2) {
    auto report = session.call_controller(ReconcileMapRequest{options.allows_incomplete},
                                          std::min(interval, deadline - get_now()));
    if (report || !is_transient(report.error().code) || get_now() >= deadline) return report;
    const std::string& message = report.error().message;
    print_diagnostic("In progress:{}\n", message.substr(message.find(':') + 1));
  }
}

Result<void> reconcile_map(Invocation& invocation, ClusterSession& session,
                           const MapOptions& options) {
  const auto report = EVAC_TRY(wait_for_reconciliation(session, options));
  std::vector<std::string> lines = report.notes;
  lines.push_back(fmt::format("The map has {} volumes, {} online disks and {} offline disks",
                              report.volume_count, report.online_disk_count,
                              report.offline_disk_count));
  Json incomplete_volumes = Json::array();
  for (const auto& [name, extent_count] : report.incomplete_volumes) {
    incomplete_volumes.push_back({{"name", name}, {"extents", extent_count}});
    lines.push_back(fmt::format("volume '{}': {} extents return errors", name, extent_count));
  }
  print_result(invocation,
               {{"volumes", report.volume_count},
                {"online_disks", report.online_disk_count},
                {"offline_disks", report.offline_disk_count},
                {"incomplete_volumes", incomplete_volumes},
                {"notes", report.notes}},
               fmt::to_string(fmt::join(lines, "\n")));
  if (report.incomplete_volumes.empty()) return {};
  return make_error(ErrorCode::corrupt,
                    "{} volumes may have data on missing disks. Start their servers and repeat the "
                    "command. If the disks are destroyed, run `evac volume accept-loss NAME`",
                    report.incomplete_volumes.size());
}

}  // namespace

void register_map_commands(Command root) {
  Command map = root.add_group("map", "Back up the map, and rebuild it after a loss or rollback");
  const auto options = std::make_shared<MapOptions>();
  const OptionSpecification file_option{"FILE", "", "The backup file", Presence::required};
  map.add_command("backup", "Save the records of the cluster, its disks and its volumes",
                  {"evac map backup map.backup"}, make_cluster_action(back_up_map, options))
      .add_option(file_option, options->path, parse_text);
  map.add_command("restore",
                  "Load a backup for `evac map reconcile`; only disks of version 0.1 need one",
                  {"evac map restore map.backup"}, make_cluster_action(restore_map, options))
      .add_option(file_option, options->path, parse_text);
  map.add_command("reconcile",
                  "Rebuild a lost or rolled-back map from the disks, and resume service",
                  {"evac map reconcile"}, make_cluster_action(reconcile_map, options))
      .add_option({"--timeout", "DURATION", "How long to wait for every disk (default: 10m)"},
                  options->timeout, parse_duration)
      .add_flag("--allow-incomplete",
                "Do not wait for missing disks; extents that may need them return errors",
                options->allows_incomplete);
}

}  // namespace evac
