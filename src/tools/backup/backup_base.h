#pragma once

#include <functional>
#include <span>

#include "map/volume_record.h"
#include "tools/backup/manifest.h"

/// Chooses the backup that an incremental one continues.
namespace evac {

/// qemu opens a chain recursively, with one descriptor for each file; it fails at about 1,000.
inline constexpr size_t kMaximumBackupChainLength = 400;

struct BackupBase {
  /// Absent if the backup must be a full one.
  std::optional<Uuid> uuid;
  /// Why later backups were not chosen.
  std::vector<std::string> warnings;
};

/// True if `backup` can be of the mirror of `volume`, which has another creation id.
bool may_belong_to_mirror(const BackupManifest& backup, const VolumeRecord& volume);

/// Returns the highest BackupManifest::chain_generation in `directory`, or 0. A `filter` selects
/// the backups.
Result<uint64_t> find_chain_generation(
    const std::filesystem::path& directory,
    const std::function<bool(const BackupManifest&)>& filter = {});

/// Returns the newest of the `candidates` that has a complete chain in `directory`, unless a later
/// full backup of the volume has ended that chain, or the chain has the maximum length.
/// `snapshots` are all ready ones of `volume`, oldest first. `candidates` are consecutive ones
/// among them, which end before the snapshot to back up, or with the newest one.
Result<BackupBase> choose_backup_base(const std::filesystem::path& directory,
                                      const VolumeRecord& volume,
                                      std::span<const SnapshotRecord> snapshots,
                                      std::span<const SnapshotRecord> candidates);

}  // namespace evac
