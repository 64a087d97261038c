#include <fmt/format.h>

#include "base/checksum.h"
#include "client/snapshot_holder.h"
#include "map/hold_name.h"
#include "tools/backup/backup_base.h"
#include "tools/backup/backup_reader.h"
#include "tools/backup/backup_writer.h"
#include "tools/cli/commands.h"
#include "tools/cli/shell_quoting.h"
#include "tools/cli/snapshot_lookup.h"
#include "tools/cli/transfer_progress.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

constexpr std::string_view kBackupHoldPrefix = "backup-";

struct BackupOptions {
  SnapshotPath source;
  std::string directory;
  std::string file;
  std::string new_name;
  bool is_full = false;
};

Json convert_uuid_to_json(const std::optional<Uuid>& uuid) {
  return uuid ? Json(fmt::format("{}", *uuid)) : Json();
}

/// Returns the manifest of the backup at `path`, if its whole chain is intact.
Task<std::optional<BackupManifest>> find_intact_backup(std::filesystem::path path) {
  const Result<std::vector<BackupFile>> chain = load_backup_chain(std::move(path));
  if (!chain) co_return std::nullopt;
  const BackupVerification verification =
      co_await verify_backup_files(*chain, make_progress_printer("Verifying"));
  co_return verification.errors.empty() ? std::optional(chain->front().manifest) : std::nullopt;
}

/// Each directory has its own chain, and so its own hold.
std::string make_hold_name(const FoundSnapshot& found, const std::string& directory) {
  std::error_code absence;
  std::string label = fmt::format(
      "{}{:08x}", kBackupHoldPrefix,
      compute_crc32c(to_bytes(std::filesystem::canonical(directory, absence).string())));
  if (found.required_hold.empty()) return label;
  return found.allows_hold_labels ? label + kHoldLabelSeparator + found.required_hold
                                  : found.required_hold;
}

/// A restricted certificate has few holds, and a mirror needs one. Makes room for `hold` by
/// releasing those of the other directories whose bases are the oldest.
Task<Result<void>> release_excess_holds(ControllerClient& controllers, const FoundSnapshot& found,
                                        const std::string& hold) {
  if (hold.find(kHoldLabelSeparator) == std::string::npos) co_return {};
  std::vector<std::string> other_holds;
  for (const SnapshotRecord& snapshot : found.volume.snapshots.records) {
    for (const std::string& other : snapshot.holds) {
      if (other == hold) co_return {};
      if (other.size() != hold.size() || !other.starts_with(kBackupHoldPrefix) ||
          remove_hold_label(other) != found.required_hold) {
        continue;
      }
      std::erase(other_holds, other);
      other_holds.push_back(other);
    }
  }
  for (size_t index = 0; other_holds.size() - index + 2 > kRestrictedHoldNamesPerVolume; ++index) {
    SnapshotHolder holder(controllers, found.volume, other_holds[index]);
    EVAC_CO_TRY(co_await holder.release_all());
    print_diagnostic(
        "evac: warning: released the hold {} of another directory, whose next backup can be a full "
        "one\n",
        other_holds[index]);
  }
  co_return {};
}

/// Moves `hold` to the snapshot of `found`, and leaves it on `base`. Concurrent backups of the same
/// certificate can take the room that this one has made.
Task<Result<SnapshotHolder>> acquire_hold(ControllerClient& controllers, FoundSnapshot found,
                                          std::string hold, Uuid base) {
  for (size_t attempt_count = 1;; ++attempt_count) {
    EVAC_CO_TRY(co_await release_excess_holds(controllers, found, hold));
    SnapshotHolder holder(controllers, found.volume, hold);
    const Result<void> result = co_await holder.hold_only(found.snapshot.uuid, base);
    if (result) co_return holder;
    if (result.error().code != ErrorCode::permission_denied ||
        attempt_count == kRestrictedHoldNamesPerVolume) {
      co_return std::unexpected(result.error());
    }
    const auto listing =
        EVAC_CO_TRY(co_await controllers.call(ListSnapshotsRequest{found.volume.name}));
    if (listing.volumes.at(0).id != found.volume.id) co_return std::unexpected(result.error());
    found.volume = listing.volumes.at(0);
  }
}

/// Other commands can wait with holds of the same name, so those stay unless the certificate has
/// its maximum, as after an interrupted backup.
Result<void> hold_waiting_snapshot(ClusterSession& session, const FoundSnapshot& found,
                                   const std::string& directory) {
  const Uuid uuid = found.snapshot.uuid;
  const std::string hold = make_hold_name(found, directory);
  const Result<EmptyResponse> added =
      session.call_controller(HoldSnapshotsRequest{{{found.volume.id, uuid}}, hold});
  if (added) return {};
  if (found.required_hold.empty()) return std::unexpected(added.error());
  const std::vector<SnapshotRecord> snapshots = list_ready_snapshots(found.volume);
  const BackupBase base =
      EVAC_TRY(choose_backup_base(directory, found.volume, snapshots, snapshots));
  SnapshotHolder holder(session.get_controllers(), found.volume, hold);
  return session.get_loop().run(holder.hold_only(uuid, base.uuid.value_or(uuid)));
}

Result<void> create_backup(Invocation& invocation, ClusterSession& session,
                           const BackupOptions& options) {
  // A wrong name creates no directory.
  const FoundSnapshot requested = EVAC_TRY(fetch_snapshot(session, options.source));
  const Uuid uuid = requested.snapshot.uuid;
  const std::unique_ptr<BackupDirectory> directory =
      EVAC_TRY(BackupDirectory::lock_directory(options.directory, options.source.volume_name, [&] {
        // The snapshot must not expire during the wait. A failure recurs after it.
        std::ignore = hold_waiting_snapshot(session, requested, options.directory);
        print_diagnostic("Waiting for the backup of another volume in {}\n", options.directory);
      }));
  // The former holder of the lock can have moved the hold.
  FoundSnapshot found = EVAC_TRY(fetch_snapshot(session, options.source));
  found.snapshot = EVAC_TRY(find_ready_snapshot(found.volume, uuid));
  const SnapshotRecord& snapshot = found.snapshot;
  const std::filesystem::path path =
      std::filesystem::path(options.directory) / make_backup_name(uuid);
  const std::string hold = make_hold_name(found, options.directory);
  const std::vector<SnapshotRecord> snapshots = list_ready_snapshots(found.volume);
  const auto position = std::ranges::find(snapshots, uuid, &SnapshotRecord::uuid);
  const auto choose_base = [&](std::span<const SnapshotRecord> candidates) {
    return choose_backup_base(directory->get_path(), found.volume, snapshots, candidates);
  };
  const BackupBase base = EVAC_TRY(choose_base({snapshots.begin(), position}));
  for (const std::string& warning : base.warnings) print_diagnostic("evac: warning: {}\n", warning);
  // The hold stays with a later snapshot if the next backup will continue that one's.
  const std::span<const SnapshotRecord> later_snapshots(position + 1, snapshots.end());
  const std::optional<Uuid> later_uuid = EVAC_TRY(choose_base(later_snapshots)).uuid;

  std::optional<Uuid> base_uuid;
  uint64_t copied_bytes = 0;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Uuid held_base = later_uuid.value_or(base.uuid.value_or(uuid));
    SnapshotHolder holder =
        EVAC_CO_TRY(co_await acquire_hold(client.get_controllers(), found, hold, held_base));
    const std::optional<BackupManifest> existing =
        options.is_full ? std::nullopt : co_await find_intact_backup(path);
    if (existing) {
      base_uuid = existing->base_uuid;
    } else {
      // The damage of an existing backup can be in its base.
      if (std::error_code absence; !options.is_full && !std::filesystem::exists(path, absence))
        base_uuid = base.uuid;
      std::optional<uint64_t> chain_generation;
      if (!base_uuid) {
        // Without `--full`, the generations of other volumes must not end this one's chain.
        const auto is_counted = [&](const BackupManifest& full) {
          return options.is_full || full.volume_creation_id == found.volume.creation_id ||
                 may_belong_to_mirror(full, found.volume) ||
                 std::ranges::count(snapshots, full.uuid, &SnapshotRecord::uuid) > 0;
        };
        chain_generation = EVAC_CO_TRY(find_chain_generation(directory->get_path(), is_counted)) +
                           (options.is_full ? 1 : 0);
      }
      const std::shared_ptr<Volume> source = EVAC_CO_TRY(co_await open_snapshot(client, found));
      ChangedRanges ranges =
          EVAC_CO_TRY(co_await list_changed_ranges(*source, base_uuid.value_or(Uuid())));
      copied_bytes = count_data_bytes(ranges);
      EVAC_CO_TRY(co_await write_backup(*source, std::move(ranges), *directory,
                                        {found.volume.name,
                                         snapshot.name,
                                         uuid,
                                         base_uuid,
                                         format_utc_time(snapshot.creation_time),
                                         snapshot.size_bytes,
                                         0,
                                         {},
                                         found.volume.creation_id,
                                         chain_generation,
                                         !found.volume.mirror.target.empty()},
                                        make_progress_printer("Backing up " + found.get_path())));
    }
    const Uuid next_base = EVAC_CO_TRY(choose_base(later_snapshots)).uuid.value_or(uuid);
    if (later_uuid && next_base == uuid) {
      print_diagnostic("evac: warning: {} is later, but belongs to the former chain\n",
                       directory->get_backup_path(*later_uuid).string());
    }
    const Result<void> last_hold = co_await holder.hold_only(next_base, next_base);
    if (!last_hold) {
      print_diagnostic("evac: warning: the next backup can be a full one: {}\n",
                       last_hold.error().message);
    }
    co_return {};
  }));
  print_result(
      invocation,
      {{"path", path.string()},
       {"uuid", convert_uuid_to_json(snapshot.uuid)},
       {"base_uuid", convert_uuid_to_json(base_uuid)},
       {"copied_bytes", copied_bytes}},
      fmt::format("{} has the {} backup of {}; copied {}", path.string(),
                  base_uuid ? "incremental" : "full", found.get_path(), format_size(copied_bytes)));
  return {};
}

Result<void> list_backups(const Invocation& invocation, const BackupOptions& options) {
  std::vector<std::pair<std::filesystem::path, BackupManifest>> backups;
  std::map<Uuid, std::optional<Uuid>> bases;
  for (const std::filesystem::path& path : EVAC_TRY(list_backup_paths(options.directory))) {
    Result<BackupManifest> manifest = load_manifest(path);
    if (!manifest) {
      print_diagnostic("evac: warning: omitting {}: {}\n", path.string(), manifest.error().message);
      continue;
    }
    manifest->checksums = {};
    bases[manifest->uuid] = manifest->base_uuid;
    backups.emplace_back(path, *std::move(manifest));
  }
  // The times have whole seconds, so the position in the chain decides between equal ones.
  std::ranges::sort(backups, {}, [&](const auto& backup) {
    size_t depth = 0;
    for (std::optional<Uuid> uuid = backup.second.base_uuid;
         uuid && bases.contains(*uuid) && depth < bases.size(); uuid = bases.at(*uuid)) {
      ++depth;
    }
    return std::tuple(backup.second.creation_time, depth, backup.second.snapshot);
  });
  Json document = Json::array();
  std::vector<TableRow> rows = {{"SNAPSHOT", "CREATED", "SIZE", "KIND", "FILE SIZE", "FILE"}};
  for (const auto& [path, manifest] : backups) {
    if (manifest.base_uuid && !bases.contains(*manifest.base_uuid)) {
      print_diagnostic("evac: warning: {} cannot be restored without its base {}\n", path.string(),
                       make_backup_name(*manifest.base_uuid));
    }
    document.push_back({{"path", path.string()},
                        {"volume", manifest.volume},
                        {"snapshot", manifest.snapshot},
                        {"uuid", convert_uuid_to_json(manifest.uuid)},
                        {"base_uuid", convert_uuid_to_json(manifest.base_uuid)},
                        {"creation_time", manifest.creation_time},
                        {"size_bytes", manifest.size_bytes}});
    rows.push_back({manifest.volume + '/' + manifest.snapshot, manifest.creation_time,
                    format_size(manifest.size_bytes), manifest.base_uuid ? "incremental" : "full",
                    format_size(manifest.file_bytes), path.string()});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> verify_backup(const Invocation& invocation, const BackupOptions& options) {
  BackupVerification verification;
  if (const Result<std::vector<BackupFile>> chain = load_backup_chain(options.file)) {
    verification = EventLoop().run(verify_backup_files(*chain, make_progress_printer("Verifying")));
  } else {
    verification.errors.push_back(chain.error().message);
  }
  print_result(invocation,
               {{"bytes_checked", verification.checked_bytes}, {"errors", verification.errors}},
               fmt::format("Checked {}, and found {} errors",
                           format_size(verification.checked_bytes), verification.errors.size()));
  if (verification.errors.empty()) return {};
  return make_error(ErrorCode::corrupt, "the backup cannot be restored: {}",
                    fmt::join(verification.errors, "; "));
}

Result<void> restore_backup(Invocation& invocation, ClusterSession& session,
                            const BackupOptions& options) {
  const std::vector<BackupFile> chain = EVAC_TRY(load_backup_chain(options.file));
  const BackupManifest& manifest = chain.front().manifest;
  const VolumeTransfer transfer{
      .source = manifest.uuid,
      .command = fmt::format("evac backup restore {} {}", quote_for_shell(options.file),
                             options.new_name)};
  // Reports an unreachable cluster after the short default timeout.
  EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  VolumeRecord restored;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const TransferTarget target = EVAC_CO_TRY(co_await begin_creating_transfer(
        client, {.name = options.new_name, .size_bytes = manifest.size_bytes}, transfer));
    restored = target.record;
    co_return co_await finish_transfer(
        client, target,
        co_await restore_backup_chain(chain, *target.volume,
                                      make_progress_printer("Restoring " + options.new_name)));
  }));
  print_result(invocation, convert_to_json(restored),
               fmt::format("Restored {}/{} as volume {}", manifest.volume, manifest.snapshot,
                           restored.name));
  return {};
}

}  // namespace

void register_backup_commands(Command root) {
  const auto options = std::make_shared<BackupOptions>();
  Command group = root.add_group("backup", "Copy snapshots to qcow2 files, and restore them");
  const OptionSpecification directory{"--directory", "DIR", "The directory of the backups",
                                      Presence::required};
  const OptionSpecification file{"FILE", "", "A backup's qcow2 file", Presence::required};
  group
      .add_command("create", "Back up a snapshot; only its changes if DIR has an earlier one",
                   {"evac backup create scans/monday --directory /backup/scans"},
                   make_cluster_action(create_backup, options))
      .add_option({"VOLUME/SNAPSHOT", "", "The snapshot", Presence::required}, options->source,
                  parse_snapshot_argument)
      .add_option(directory, options->directory, parse_text)
      .add_flag("--full", "Start a new chain, which needs no earlier file", options->is_full);
  group
      .add_command("list", "List the backups in a directory; needs no cluster",
                   {"evac backup list --directory /backup/scans"},
                   [options](Invocation& invocation) { return list_backups(invocation, *options); })
      .add_option(directory, options->directory, parse_text);
  group
      .add_command(
          "verify", "Compare a backup and its chain with their checksums; needs no cluster",
          {"evac backup verify /backup/scans/UUID.qcow2"},
          [options](Invocation& invocation) { return verify_backup(invocation, *options); })
      .add_option(file, options->file, parse_text);
  group
      .add_command("restore", "Create a volume from a backup and its chain",
                   {"evac backup restore /backup/scans/UUID.qcow2 scans-restored"},
                   make_cluster_action(restore_backup, options))
      .add_option(file, options->file, parse_text)
      .add_option({"NEW_NAME", "", "Name of the new volume", Presence::required}, options->new_name,
                  parse_text);
}

}  // namespace evac
