#include "tools/backup/backup_writer.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "runtime/worker_pool.h"
#include "tools/backup/qcow2_layout.h"

namespace evac {
namespace {

constexpr size_t kConcurrentChunkWrites = 16;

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
                                const BackupDirectory& directory, BackupManifest manifest,
                                TransferProgress progress) {
  const uint64_t total_bytes = count_data_bytes(ranges);
  const Qcow2Layout layout({manifest.size_bytes,
                            manifest.base_uuid ? make_backup_name(*manifest.base_uuid) : "",
                            std::move(ranges)});
  manifest.file_bytes = layout.get_file_size();
  manifest.checksums.resize(divide_rounding_up(manifest.file_bytes, kBackupChunkSize));
  const FileDescriptor file = EVAC_CO_TRY(directory.create_temporary_file(manifest.uuid));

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
    if (error_number != 0) {
      co_return make_system_error(
          ErrorCode::io_error, "cannot write " + directory.get_backup_path(manifest.uuid).string(),
          error_number);
    }
    for (const Qcow2Layout::DataRun& run : runs) copied_bytes += run.length;
    if (progress) progress(copied_bytes, total_bytes);
    co_return {};
  };
  EVAC_CO_TRY(
      co_await run_concurrently(manifest.checksums.size(), kConcurrentChunkWrites, copy_chunk));
  co_return directory.publish_backup(file, manifest);
}

}  // namespace evac
