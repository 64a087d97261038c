#include "tools/backup/backup_writer.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "config/text_file.h"
#include "runtime/worker_pool.h"
#include "tools/backup/qcow2_layout.h"

namespace evac {
namespace {

constexpr size_t kConcurrentChunkWrites = 16;

std::unexpected<Error> make_write_error(const std::filesystem::path& path, int error_number) {
  return make_system_error(ErrorCode::io_error, "cannot write " + path.string(), error_number);
}

Result<void> synchronize_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_valid() && ::fsync(directory.get()) == 0) return {};
  return make_write_error(path, errno);
}

/// Precondition: the caller has locked the temporary file of `backup_path`.
void remove_temporary_files(const std::filesystem::path& backup_path) {
  // Without the temporary file, the pending manifest would apply to the existing backup.
  const bool has_manifest = ::unlink(get_pending_manifest_path(backup_path).c_str()) == 0;
  if (has_manifest ? synchronize_directory(backup_path.parent_path()).has_value() : errno == ENOENT)
    ::unlink(make_temporary_path(backup_path).c_str());
}

/// Precondition: `backup_path` has no temporary file.
Result<void> commit_pending_manifest(const std::filesystem::path& backup_path) {
  const std::filesystem::path path = get_manifest_path(backup_path);
  if (::rename(get_pending_manifest_path(backup_path).c_str(), path.c_str()) != 0) {
    if (errno == ENOENT) return {};
    return make_write_error(path, errno);
  }
  return synchronize_directory(backup_path.parent_path());
}

/// Deletes the files of interrupted backups. A running one holds a lock on its file.
void remove_abandoned_files(const std::filesystem::path& directory) {
  const std::string suffix = make_temporary_path(".qcow2");
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!entry->path().string().ends_with(suffix)) continue;
    const FileDescriptor file(::open(entry->path().c_str(), O_RDWR | O_CLOEXEC));
    if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) continue;
    std::string backup_path = entry->path().string();
    backup_path.replace(backup_path.size() - suffix.size(), suffix.size(), ".qcow2");
    if (std::filesystem::exists(entry->path(), error)) remove_temporary_files(backup_path);
  }
}

Result<FileDescriptor> create_locked_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_valid() && errno == EEXIST) {
    return make_error(ErrorCode::already_exists, "another command is writing {}", path.string());
  }
  if (!file.is_valid() || ::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_write_error(path, errno);
  }
  return file;
}

/// Returns 0 or an error number. Any thread may call it.
int write_chunk(const FileDescriptor& file, off_t offset, std::span<const std::byte> chunk) {
  for (off_t size = 0; std::cmp_less(size, chunk.size());) {
    const ssize_t count =
        ::pwrite(file.get(), chunk.data() + size, chunk.size() - size, offset + size);
    if (count < 0) return errno;
    size += count;
  }
  // The device then writes while the next chunks arrive.
  ::sync_file_range(file.get(), offset, std::ssize(chunk), SYNC_FILE_RANGE_WRITE);
  return 0;
}

}  // namespace

Task<Result<void>> write_backup(Volume& snapshot, ChangedRanges ranges,
                                std::filesystem::path directory, BackupManifest manifest,
                                TransferProgress progress) {
  const uint64_t total_bytes = count_data_bytes(ranges);
  const Qcow2Layout layout({manifest.size_bytes,
                            manifest.base_uuid ? make_backup_name(*manifest.base_uuid) : "",
                            std::move(ranges)});
  manifest.file_bytes = layout.get_file_size();
  manifest.checksums.resize(divide_rounding_up(manifest.file_bytes, kBackupChunkSize));
  const std::filesystem::path path = directory / make_backup_name(manifest.uuid);
  const std::string temporary_path = make_temporary_path(path);
  remove_abandoned_files(directory);
  if (std::error_code absence; !std::filesystem::exists(temporary_path, absence))
    EVAC_CO_TRY(commit_pending_manifest(path));
  const FileDescriptor file = EVAC_CO_TRY(create_locked_file(temporary_path));
  bool is_renamed = false;
  const ScopeExit remove_files([&] {
    if (!is_renamed) remove_temporary_files(path);
  });

  uint64_t copied_bytes = 0;
  const auto copy_chunk = [&](size_t index) -> Task<Result<void>> {
    const uint64_t offset = index * kBackupChunkSize;
    const Buffer chunk = Buffer::allocate(std::min(kBackupChunkSize, manifest.file_bytes - offset));
    layout.fill_metadata(offset, chunk.get_span());
    const std::vector<Qcow2Layout::DataRun> runs = layout.list_data_runs(offset, chunk.size());
    EVAC_CO_TRY(co_await run_concurrently(runs.size(), runs.size(), [&](size_t run) {
      return read_exactly(
          snapshot, runs[run].volume_offset,
          chunk.get_span().subspan(runs[run].file_offset - offset, runs[run].length));
    }));
    int error_number = 0;
    co_await run_on_worker(chunk.size(), [&] {
      manifest.checksums[index] = compute_hash(chunk.get_span());
      error_number = write_chunk(file, static_cast<off_t>(offset), chunk.get_span());
    });
    if (error_number != 0) co_return make_write_error(path, error_number);
    for (const Qcow2Layout::DataRun& run : runs) copied_bytes += run.length;
    if (progress) progress(copied_bytes, total_bytes);
    co_return {};
  };
  EVAC_CO_TRY(
      co_await run_concurrently(manifest.checksums.size(), kConcurrentChunkWrites, copy_chunk));

  if (::fdatasync(file.get()) != 0) co_return make_write_error(path, errno);
  EVAC_CO_TRY(synchronize_directory(directory));
  EVAC_CO_TRY(store_pending_manifest(path, manifest));
  EVAC_CO_TRY(synchronize_directory(directory));
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) co_return make_write_error(path, errno);
  is_renamed = true;
  EVAC_CO_TRY(synchronize_directory(directory));
  co_return commit_pending_manifest(path);
}

}  // namespace evac
