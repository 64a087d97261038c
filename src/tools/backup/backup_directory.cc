#include "tools/backup/backup_directory.h"

#include <fcntl.h>

#include <set>
#include <thread>

#include "base/time.h"
#include "config/text_file.h"
#include "nbd/export_name.h"
#include "tools/backup/file_lock.h"

namespace evac {
namespace {

/// Contains the name of the volume whose backup holds the lock.
constexpr std::string_view kDirectoryLockName = "evac-backup.lock";
constexpr Duration kDirectoryLockPollInterval = 200ms;

std::unexpected<Error> make_update_error(const std::filesystem::path& path) {
  const int error_number = errno;
  return make_system_error(ErrorCode::io_error, "cannot write " + path.string(), error_number);
}

Result<FileDescriptor> acquire_directory_lock(const std::filesystem::path& directory,
                                              const std::string& volume_name,
                                              const std::function<void()>& report_wait) {
  const std::filesystem::path path = directory / kDirectoryLockName;
  for (bool is_first = true;; is_first = false) {
    Result<FileDescriptor> lock = lock_file(path);
    // On a full file system the name is missing, and the next command waits.
    if (lock && ::ftruncate(lock->get(), 0) == 0)
      std::ignore = ::write(lock->get(), volume_name.data(), volume_name.size());
    if (lock || lock.error().code != ErrorCode::conflict) return lock;
    if (read_text_file(path, kKiB) == volume_name) {
      return make_error(ErrorCode::conflict,
                        "another backup of volume '{}' is running in directory={}; repeat the "
                        "command when it has ended",
                        volume_name, directory.string());
    }
    if (is_first) report_wait();
    std::this_thread::sleep_for(kDirectoryLockPollInterval);
  }
}

/// Returns the backups that have a temporary file or a pending manifest.
Result<std::set<Uuid>> list_pending_backups(const std::filesystem::path& directory) {
  std::set<Uuid> uuids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const std::optional<Uuid> uuid = nbd::parse_uuid(name.substr(0, name.find('.')));
    if (uuid && (name == make_temporary_path(make_backup_name(*uuid)) ||
                 name == get_pending_manifest_path(make_backup_name(*uuid)))) {
      uuids.insert(*uuid);
    }
  }
  if (!error) return uuids;
  return make_system_error(ErrorCode::io_error, "cannot read " + directory.string(), error.value());
}

}  // namespace

Result<std::unique_ptr<BackupDirectory>> BackupDirectory::lock_directory(
    const std::filesystem::path& path, const std::string& volume_name,
    const std::function<void()>& report_wait) {
  EVAC_TRY(create_private_directory(path));
  std::error_code error;
  const std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
  if (error)
    return make_system_error(ErrorCode::io_error, "cannot read " + path.string(), error.value());
  auto directory = std::make_unique<BackupDirectory>(
      canonical_path, EVAC_TRY(acquire_directory_lock(canonical_path, volume_name, report_wait)));
  // An interrupted command can have created the directory.
  EVAC_TRY(synchronize_parents(canonical_path));
  EVAC_TRY(directory->resolve_pending_backups());
  return directory;
}

BackupDirectory::~BackupDirectory() {
  if (!is_locked()) return;
  // After a failure, the next command does it.
  std::ignore = resolve_pending_backups();
  ::unlink((path_ / kDirectoryLockName).c_str());
}

bool BackupDirectory::is_locked() const {
  return is_open_as(path_ / kDirectoryLockName, lock_.get());
}

Result<void> BackupDirectory::resolve_pending_backups() const {
  for (const Uuid uuid : EVAC_TRY(list_pending_backups(path_))) {
    const std::filesystem::path path = get_backup_path(uuid);
    const std::string temporary_path = make_temporary_path(path);
    const std::filesystem::path pending_path = get_pending_manifest_path(path);
    if (::access(temporary_path.c_str(), F_OK) == 0) {
      ::unlink(make_temporary_path(pending_path).c_str());
      // Without the temporary file, the pending manifest would apply to the existing backup.
      if (::unlink(pending_path.c_str()) != 0 && errno != ENOENT) return make_update_error(path);
      EVAC_TRY(synchronize_directory(path_));
      if (::unlink(temporary_path.c_str()) != 0) return make_update_error(path);
    } else {
      if (errno != ENOENT) return make_update_error(path);
      // The file's name must be durable before that of its manifest.
      EVAC_TRY(synchronize_directory(path_));
      if (::rename(pending_path.c_str(), get_manifest_path(path).c_str()) != 0)
        return make_update_error(path);
    }
  }
  return synchronize_directory(path_);
}

Result<FileDescriptor> BackupDirectory::create_temporary_file(Uuid uuid) const {
  const std::string path = make_temporary_path(get_backup_path(uuid));
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_update_error(path);
  return file;
}

Result<void> BackupDirectory::publish_backup(const FileDescriptor& file,
                                             const BackupManifest& manifest) const {
  const std::filesystem::path path = get_backup_path(manifest.uuid);
  const std::string temporary_path = make_temporary_path(path);
  if (::fdatasync(file.get()) != 0) return make_update_error(path);
  EVAC_TRY(synchronize_directory(path_));
  if (!is_locked() || !is_open_as(temporary_path, file.get())) {
    return make_error(ErrorCode::conflict, "{} or {} was deleted during the backup; repeat it",
                      temporary_path, kDirectoryLockName);
  }
  EVAC_TRY(store_pending_manifest(path, manifest));
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) return make_update_error(path);
  return resolve_pending_backups();
}

}  // namespace evac
