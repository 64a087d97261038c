#include "tools/backup/backup_reader.h"

#include <fcntl.h>

#include <set>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "client/paced_writer.h"
#include "nbd/export_name.h"
#include "runtime/worker_pool.h"

namespace evac {
namespace {

constexpr size_t kConcurrentChunkReads = 16;

Result<FileDescriptor> open_backup_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.is_valid()) return file;
  return make_system_error(ErrorCode::io_error, "cannot read " + path.string(), errno);
}

Buffer allocate_chunk(const BackupManifest& manifest, size_t index) {
  return Buffer::allocate(
      std::min(kBackupChunkSize, manifest.file_bytes - index * kBackupChunkSize));
}

/// Any thread may call it.
Result<void> read_chunk(const FileDescriptor& file, const BackupManifest& manifest, size_t index,
                        std::span<std::byte> chunk) {
  const uint64_t offset = index * kBackupChunkSize;
  for (size_t size = 0; size < chunk.size();) {
    const ssize_t count = ::pread(file.get(), chunk.data() + size, chunk.size() - size,
                                  static_cast<off_t>(offset + size));
    if (count <= 0) {
      return make_system_error(ErrorCode::io_error,
                               fmt::format("cannot read offset={}", offset + size),
                               count < 0 ? errno : ENODATA);
    }
    size += count;
  }
  if (compute_hash(chunk) == manifest.checksums[index]) return {};
  return make_error(ErrorCode::corrupt, "the {} bytes at offset={} do not match their checksum",
                    chunk.size(), offset);
}

std::unexpected<Error> make_damage_error(const std::filesystem::path& path, const Error& cause) {
  return make_error(ErrorCode::corrupt, "{} is damaged: {}", path.string(), cause.message);
}

Result<Qcow2Layout> read_layout(const FileDescriptor& file, const BackupManifest& manifest) {
  if (const off_t size = ::lseek(file.get(), 0, SEEK_END);
      std::cmp_not_equal(size, manifest.file_bytes) || size % kBlockSize != 0) {
    return make_error(ErrorCode::corrupt, "it has {} bytes instead of {}", size,
                      manifest.file_bytes);
  }
  Buffer chunk;
  std::optional<size_t> chunk_index;
  Qcow2Layout layout(EVAC_TRY(parse_qcow2([&](uint64_t offset) -> Result<Buffer> {
    if (offset >= manifest.file_bytes || offset % kBlockSize != 0) {
      return make_error(ErrorCode::corrupt, "it has no cluster at offset={}", offset);
    }
    if (const size_t index = offset / kBackupChunkSize;
        std::exchange(chunk_index, index) != index) {
      chunk = allocate_chunk(manifest, index);
      EVAC_TRY(read_chunk(file, manifest, index, chunk.get_span()));
    }
    return chunk.slice(offset % kBackupChunkSize, kBlockSize);
  })));
  const Qcow2Contents& contents = layout.get_contents();
  if (layout.get_file_size() == manifest.file_bytes && contents.size_bytes == manifest.size_bytes &&
      contents.backing_name == (manifest.base_uuid ? make_backup_name(*manifest.base_uuid) : "")) {
    return layout;
  }
  return make_error(ErrorCode::corrupt, "its size or backing file differs from its manifest");
}

/// Receives a verified chunk and its offset in the file.
using ChunkConsumer = std::function<Task<Result<void>>(uint64_t, Buffer)>;

/// Reports the progress through all files of one operation.
class ChunkScanner {
 public:
  ChunkScanner(std::span<const BackupFile> files, TransferProgress progress)
      : progress_(std::move(progress)) {
    for (const BackupFile& file : files) total_bytes_ += file.manifest.file_bytes;
  }

  uint64_t get_scanned_bytes() const { return scanned_bytes_; }

  /// `consume` can be empty.
  Task<Result<void>> scan_file(const BackupFile& backup, ChunkConsumer consume) {
    const FileDescriptor file = EVAC_CO_TRY(open_backup_file(backup.path));
    const BackupManifest& manifest = backup.manifest;
    co_return co_await run_concurrently(
        manifest.checksums.size(), kConcurrentChunkReads, [&](size_t index) -> Task<Result<void>> {
          const Buffer chunk = allocate_chunk(manifest, index);
          Result<void> result;
          co_await run_on_worker(
              chunk.size(), [&] { result = read_chunk(file, manifest, index, chunk.get_span()); });
          if (!result) co_return make_damage_error(backup.path, result.error());
          if (consume) EVAC_CO_TRY(co_await consume(index * kBackupChunkSize, chunk));
          scanned_bytes_ += chunk.size();
          if (progress_) progress_(scanned_bytes_, total_bytes_);
          co_return {};
        });
  }

 private:
  TransferProgress progress_;
  uint64_t total_bytes_ = 0;
  uint64_t scanned_bytes_ = 0;
};

}  // namespace

Result<std::vector<BackupFile>> load_backup_chain(std::filesystem::path path) {
  if (path.extension() == ".json") path.replace_extension(".qcow2");
  std::vector<BackupFile> chain;
  std::set<Uuid> uuids;
  while (true) {
    const FileDescriptor file = EVAC_TRY(open_backup_file(path));
    BackupManifest manifest = EVAC_TRY(load_manifest(path));
    const std::optional<Uuid> named_uuid = nbd::parse_uuid(path.stem().string());
    if (named_uuid.value_or(manifest.uuid) != manifest.uuid ||
        !uuids.insert(manifest.uuid).second) {
      return make_error(ErrorCode::corrupt,
                        "{} is damaged: its manifest has the unexpected uuid={}", path.string(),
                        manifest.uuid);
    }
    Result<Qcow2Layout> layout = read_layout(file, manifest);
    if (!layout) return make_damage_error(path, layout.error());
    const std::optional<Uuid> base_uuid = manifest.base_uuid;
    chain.push_back({path, std::move(manifest), *std::move(layout)});
    if (!base_uuid) return chain;
    path.replace_filename(make_backup_name(*base_uuid));
  }
}

Task<BackupVerification> verify_backup_files(std::span<const BackupFile> files,
                                             TransferProgress progress) {
  ChunkScanner scanner(files, std::move(progress));
  BackupVerification verification;
  for (const BackupFile& file : files) {
    if (const Result<void> result = co_await scanner.scan_file(file, nullptr); !result) {
      verification.errors.push_back(result.error().message);
    }
  }
  verification.checked_bytes = scanner.get_scanned_bytes();
  co_return verification;
}

Task<Result<void>> restore_backup_chain(std::span<const BackupFile> chain, Volume& target,
                                        TransferProgress progress) {
  ChunkScanner scanner(chain, std::move(progress));
  PacedWriter writer(target);
  // A block has its contents from the newest file that lists it.
  std::vector<bool> is_restored(divide_rounding_up(target.get_size(), kBlockSize));
  uint64_t end_offset = target.get_size();
  for (const BackupFile& file : chain) {
    // An image reads as zeros after its end, whatever its backing file has there.
    end_offset = std::min(end_offset, file.manifest.size_bytes);
    const auto write_chunk = [&](uint64_t file_offset, Buffer chunk) -> Task<Result<void>> {
      std::vector<Qcow2Layout::DataRun> runs;
      for (const auto& run : file.layout.list_data_runs(file_offset, chunk.size())) {
        for (uint64_t position = 0; position < run.length; position += kBlockSize) {
          const uint64_t offset = run.volume_offset + position;
          if (offset >= end_offset || is_restored[offset / kBlockSize]) continue;
          if (runs.empty() || runs.back().volume_offset + runs.back().length != offset) {
            runs.push_back({run.file_offset + position, offset});
          }
          runs.back().length += std::min(kBlockSize, end_offset - offset);
        }
      }
      co_return co_await run_concurrently(runs.size(), runs.size(), [&](size_t index) {
        const Qcow2Layout::DataRun& run = runs[index];
        return writer.write(run.volume_offset,
                            chunk.slice(run.file_offset - file_offset, run.length));
      });
    };
    EVAC_CO_TRY(co_await scanner.scan_file(file, write_chunk));
    for (const ChangedRange& range : file.layout.get_contents().ranges) {
      const uint64_t end = divide_rounding_up(range.offset + range.length, kBlockSize);
      for (uint64_t block = range.offset / kBlockSize; block < std::min(end, is_restored.size());
           ++block) {
        is_restored[block] = true;
      }
    }
  }
  co_return {};
}

}  // namespace evac
