#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace evac {

/// The bytes of a backup file that one checksum covers.
inline constexpr uint64_t kBackupChunkSize = 4 * kMiB;

/// The contents of `UUID.json`, which describes `UUID.qcow2`.
struct BackupManifest {
  std::string volume;
  std::string snapshot;
  /// Of the snapshot, and of the one in the backing file.
  Uuid uuid;
  std::optional<Uuid> base_uuid;
  /// Of the snapshot, in RFC 3339.
  std::string creation_time;
  uint64_t size_bytes = 0;
  uint64_t file_bytes = 0;
  /// compute_hash of each chunk.
  std::vector<uint64_t> checksums;
  /// VolumeRecord::creation_id, which tells volumes of one name apart. Zero if it is unknown.
  Uuid volume_creation_id;
  /// Of a full backup: each `--full` raises it within its directory, whatever the order of the
  /// snapshots. Absent up to release 0.4.
  std::optional<uint64_t> chain_generation;
  /// The volume has had a role in a mirror. A source does not know that it is pulled from.
  bool has_mirror_role = false;
};

std::string make_backup_name(Uuid uuid);
/// In these four, `backup_path` is that of the qcow2 file.
std::filesystem::path get_manifest_path(std::filesystem::path backup_path);
/// The pending manifest describes the temporary qcow2 file, or the backup once that is renamed.
/// So that one rename replaces both files of an existing backup.
std::filesystem::path get_pending_manifest_path(std::filesystem::path backup_path);
Result<BackupManifest> load_manifest(const std::filesystem::path& backup_path);
Result<void> store_pending_manifest(const std::filesystem::path& backup_path,
                                    const BackupManifest& manifest);

/// Returns the paths of the complete backup files in `directory`.
Result<std::vector<std::filesystem::path>> list_backup_paths(
    const std::filesystem::path& directory);

}  // namespace evac
