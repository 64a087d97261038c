#pragma once

#include "client/volume_transfer.h"
#include "tools/backup/manifest.h"
#include "tools/backup/qcow2_layout.h"

/// Reads backups, and compares every byte with its checksum.
namespace evac {

/// A backup whose size and tables match its manifest.
struct BackupFile {
  std::filesystem::path path;
  BackupManifest manifest;
  Qcow2Layout layout;
};

/// Returns the backup at `path`, followed by those on which it depends, down to a full one.
Result<std::vector<BackupFile>> load_backup_chain(std::filesystem::path path);

struct BackupVerification {
  uint64_t checked_bytes = 0;
  /// One for each damaged file.
  std::vector<std::string> errors;
};

Task<BackupVerification> verify_backup_files(std::span<const BackupFile> files,
                                             TransferProgress progress = {});

/// Writes the data of `chain` to `target`, which reads as zeros or has a part of that data. Fails
/// if any byte of the chain is damaged.
Task<Result<void>> restore_backup_chain(std::span<const BackupFile> chain, Volume& target,
                                        TransferProgress progress = {});

}  // namespace evac
