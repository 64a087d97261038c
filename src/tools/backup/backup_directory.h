#pragma once

#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "tools/backup/manifest.h"

namespace evac {

/// A directory of backups, which no other process changes while this object exists.
class BackupDirectory {
 public:
  /// Creates and locks the directory, cleans up after interrupted backups, and makes the names of
  /// all complete ones durable. It waits for the backup of another volume, after one call of
  /// `report_wait`. A running backup of `volume_name` is ErrorCode::conflict, so that scheduled
  /// backups do not accumulate behind it.
  static Result<std::unique_ptr<BackupDirectory>> lock_directory(
      const std::filesystem::path& path, const std::string& volume_name,
      const std::function<void()>& report_wait);
  BackupDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}
  BackupDirectory(const BackupDirectory&) = delete;
  /// Deletes the files of a backup that was not published.
  ~BackupDirectory();

  /// Is canonical.
  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_backup_path(Uuid uuid) const { return path_ / make_backup_name(uuid); }

  Result<FileDescriptor> create_temporary_file(Uuid uuid) const;
  /// Gives `file`, which create_temporary_file has returned, its name. It replaces an existing
  /// backup together with its manifest, and returns once that is durable.
  Result<void> publish_backup(const FileDescriptor& file, const BackupManifest& manifest) const;

 private:
  /// False if somebody has deleted the lock file.
  bool is_locked() const;
  /// Completes each backup whose file has been renamed, and deletes the files of the others.
  Result<void> resolve_pending_backups() const;

  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace evac
