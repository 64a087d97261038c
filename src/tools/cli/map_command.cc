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
  bool accepts_data_loss = false;
};

Result<MapBackup> read_backup(const std::string& path) {
  const std::string content = EVAC_TRY(read_text_file(path, kMaximumBodySize));
  if (!content.starts_with(kBackupMagic)) {
    return make_error(ErrorCode::invalid_argument, "{} is not a map backup", path);
  }
  const Result<BackupFile> file =
      decode_value<BackupFile>(std::string_view(content).substr(kBackupMagic.size()));
  if (!file || file->checksum != compute_crc32c(to_bytes(file->record))) {
    return make_error(ErrorCode::corrupt, "the map backup {} is truncated or damaged", path);
  }
  return decode_record<MapBackup>(file->record);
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

Result<void> back_up_map(Invocation& invocation, ClusterSession& session,
                         const MapOptions& options) {
  const MapBackup backup = EVAC_TRY(session.call_controller(BackupMapRequest{}));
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
  print_backup(invocation, backup, "Restored",
               ". Start every storage server, then run `evac map reconcile`.");
  return {};
}

Result<void> reconcile_map(Invocation& invocation, ClusterSession& session,
                           const MapOptions& options) {
  std::vector<std::string> lines =
      EVAC_TRY(options.accepts_data_loss
                   ? session.call_controller(ForceReconcileMapRequest{}, options.timeout)
                   : session.call_controller(ReconcileMapRequest{}, options.timeout))
          .notes;
  const Json document = {{"notes", lines}};
  lines.emplace_back("The map agrees with the disks; writers have to reconnect");
  print_result(invocation, document, fmt::to_string(fmt::join(lines, "\n")));
  return {};
}

}  // namespace

void register_map_commands(Command root) {
  Command map = root.add_group("map", "Back up the map, and recover from the loss of etcd");
  const auto options = std::make_shared<MapOptions>();
  const OptionSpecification file_option{"FILE", "", "The backup file", Presence::required};
  map.add_command("backup", "Save the records of the cluster, its disks and its volumes",
                  {"evac map backup map.backup"}, make_cluster_action(back_up_map, options))
      .add_option(file_option, options->path, parse_text);
  map.add_command("restore", "Load a backup into etcd members that were all started empty",
                  {"evac map restore map.backup"}, make_cluster_action(restore_map, options))
      .add_option(file_option, options->path, parse_text);
  map.add_command("reconcile", "Rebuild a restored map from the disks, and resume service",
                  {"evac map reconcile"}, make_cluster_action(reconcile_map, options))
      .add_option({"--timeout", "DURATION", "How long to wait for every disk (default: 10m)"},
                  options->timeout, parse_duration)
      .add_flag("--accept-data-loss",
                "Proceed even if extents may have lost all copies; they then read as zeros",
                options->accepts_data_loss);
}

}  // namespace evac
