#include "tools/cli/image_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <cstdio>
#include <filesystem>

#include "base/ids.h"
#include "config/text_file.h"
#include "tools/backup/file_lock.h"

namespace evac {
namespace {

/// The default of 64 KiB would wake both ends of a pipe 16 times as often.
constexpr int kPipeSize = kMiB;

/// Calls `transfer` until it neither is interrupted nor would block.
ssize_t repeat_transfer(int descriptor, int16_t events, auto transfer) {
  while (true) {
    const ssize_t count = transfer();
    if (count >= 0 || (errno != EINTR && errno != EAGAIN)) return count;
    pollfd request{descriptor, events, 0};
    ::poll(&request, 1, -1);
  }
}

Result<FileDescriptor> duplicate_stream(int descriptor, std::string_view name) {
  if (::isatty(descriptor) != 0) {
    return make_error(ErrorCode::invalid_argument, "{} is a terminal; redirect it, or name a file",
                      name);
  }
  return FileDescriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
}

/// True if output to `path` would mix with that to `descriptor`. That to /dev/null does not.
bool shares_stream(const std::filesystem::path& path, int descriptor) {
  std::error_code ignored_error;
  return is_open_as(path, descriptor) &&
         (::isatty(descriptor) != 0 || !std::filesystem::is_character_file(path, ignored_error));
}

std::unexpected<Error> make_existence_error(std::string_view path) {
  return make_error(ErrorCode::already_exists, "{} exists; add --force to overwrite it", path);
}

}  // namespace

bool is_standard_output(const std::string& path) {
  return path == "-" || shares_stream(path, STDOUT_FILENO);
}

Result<std::shared_ptr<ImageReader>> ImageReader::open_image(const std::string& path) {
  auto reader = std::make_shared<ImageReader>();
  reader->name_ = path == "-" ? "standard input" : path;
  reader->file_ = path == "-" ? EVAC_TRY(duplicate_stream(STDIN_FILENO, reader->name_))
                              : FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const int descriptor = reader->file_.get();
  struct stat status{};
  if (descriptor < 0 || ::fstat(descriptor, &status) != 0) {
    const int error_number = errno;
    return make_system_error(ErrorCode::io_error, "cannot open " + reader->name_, error_number);
  }
  if (S_ISREG(status.st_mode) || S_ISBLK(status.st_mode)) {
    const off_t start = std::max<off_t>(::lseek(descriptor, 0, SEEK_CUR), 0);
    reader->start_position_ = start;
    reader->size_bytes_ = std::max(::lseek(descriptor, 0, SEEK_END), start) - start;
  } else {
    ::fcntl(descriptor, F_SETPIPE_SZ, kPipeSize);
  }
  return reader;
}

Result<void> ImageReader::skip_hole() {
  const off_t position =
      ::lseek(file_.get(), static_cast<off_t>(start_position_ + offset_), SEEK_DATA);
  if (position >= 0) {
    offset_ = std::min((position - start_position_) / kBlockSize * kBlockSize, *size_bytes_);
  } else if (errno == ENXIO) {
    // A file that was truncated meanwhile must not count as zeros.
    const off_t end = ::lseek(file_.get(), 0, SEEK_END);
    if (std::cmp_greater_equal(end, start_position_ + *size_bytes_)) offset_ = *size_bytes_;
  }
  if (::lseek(file_.get(), static_cast<off_t>(start_position_ + offset_), SEEK_SET) >= 0) return {};
  const int error_number = errno;
  return make_system_error(ErrorCode::io_error, "cannot seek in " + name_, error_number);
}

Result<ImageReader::Chunk> ImageReader::read_chunk(std::span<std::byte> buffer) {
  if (size_bytes_) {
    EVAC_TRY(skip_hole());
    buffer = buffer.first(std::min<uint64_t>(buffer.size(), *size_bytes_ - offset_));
  }
  Chunk chunk{offset_};
  while (chunk.length < buffer.size()) {
    const std::span rest = buffer.subspan(chunk.length);
    const ssize_t count = repeat_transfer(
        file_.get(), POLLIN, [&] { return ::read(file_.get(), rest.data(), rest.size()); });
    if (count < 0) {
      const int error_number = errno;
      return make_system_error(ErrorCode::io_error, "cannot read " + name_, error_number);
    }
    if (count == 0) break;
    chunk.length += count;
  }
  offset_ += chunk.length;
  return chunk;
}

Result<std::shared_ptr<ImageWriter>> ImageWriter::create_image(const std::string& path,
                                                               bool may_overwrite) {
  auto writer = std::make_shared<ImageWriter>();
  const bool uses_stdout = is_standard_output(path);
  writer->name_ = uses_stdout ? "standard output" : path;
  writer->may_overwrite_ = may_overwrite;
  struct stat status{};
  const bool exists = !uses_stdout && ::stat(path.c_str(), &status) == 0;
  if (exists && !may_overwrite &&
      (S_ISBLK(status.st_mode) || (S_ISREG(status.st_mode) && status.st_size > 0))) {
    return make_existence_error(path);
  }
  // duplicate_stream has the better message for a terminal.
  if (shares_stream(uses_stdout ? "/dev/stdout" : path, STDERR_FILENO) &&
      (!uses_stdout || ::isatty(STDOUT_FILENO) == 0)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is also standard error, whose messages would damage the image",
                      writer->name_);
  }
  if (uses_stdout) {
    writer->file_ = EVAC_TRY(duplicate_stream(STDOUT_FILENO, writer->name_));
  } else if (exists && !S_ISREG(status.st_mode)) {
    // O_EXCL refuses a mounted device.
    writer->file_ = FileDescriptor(
        ::open(path.c_str(), O_WRONLY | O_CLOEXEC | (S_ISBLK(status.st_mode) ? O_EXCL : 0)));
  } else {
    std::error_code error;
    // The rename must replace the file, not a link to it.
    if (const auto target = std::filesystem::canonical(path, error); !error) writer->name_ = target;
    std::string temporary_path = writer->name_ + ".partial-XXXXXX";
    writer->file_ = FileDescriptor(::mkostemp(temporary_path.data(), O_CLOEXEC));
    if (writer->file_.is_valid()) writer->temporary_path_ = std::move(temporary_path);
  }
  const int descriptor = writer->file_.get();
  if (descriptor < 0 || ::fstat(descriptor, &status) != 0) return writer->make_write_error();
  writer->supports_holes_ =
      S_ISREG(status.st_mode) && status.st_size == 0 && ::lseek(descriptor, 0, SEEK_CUR) == 0;
  if (S_ISFIFO(status.st_mode)) ::fcntl(descriptor, F_SETPIPE_SZ, kPipeSize);
  return writer;
}

ImageWriter::~ImageWriter() {
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
}

std::unexpected<Error> ImageWriter::make_write_error() const {
  const int error_number = errno;
  return make_system_error(ErrorCode::io_error, "cannot write " + name_, error_number);
}

Result<void> ImageWriter::write_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = repeat_transfer(
        file_.get(), POLLOUT, [&] { return ::write(file_.get(), bytes.data(), bytes.size()); });
    if (count < 0) return make_write_error();
    bytes = bytes.subspan(count);
    offset_ += count;
  }
  return {};
}

Result<void> ImageWriter::advance_offset(uint64_t offset) {
  if (supports_holes_ && offset > offset_) {
    offset_ = offset;
    const auto position = static_cast<off_t>(offset);
    // With O_APPEND, the size decides where the next write goes.
    if (::ftruncate(file_.get(), position) != 0 || ::lseek(file_.get(), position, SEEK_SET) < 0)
      return make_write_error();
  }
  while (offset_ < offset) {
    EVAC_TRY(write_bytes(
        get_zero_block().get_span().first(std::min<uint64_t>(kBlockSize, offset - offset_))));
  }
  return {};
}

Result<void> ImageWriter::write_data(uint64_t offset, std::span<const std::byte> data) {
  EVAC_TRY(advance_offset(offset));
  return write_bytes(data);
}

Result<void> ImageWriter::finish_image(uint64_t size_bytes) {
  EVAC_TRY(advance_offset(size_bytes));
  // A pipe has nothing to flush.
  if (::fsync(file_.get()) != 0 && errno != EINVAL) return make_write_error();
  if (temporary_path_.empty()) return {};
  EVAC_TRY(rename_image());
  temporary_path_.clear();
  return synchronize_directory(std::filesystem::path(name_).parent_path());
}

Result<void> ImageWriter::rename_image() const {
  const char* source = temporary_path_.c_str();
  FileDescriptor empty_file;
  if (!may_overwrite_) {
    if (::renameat2(AT_FDCWD, source, AT_FDCWD, name_.c_str(), RENAME_NOREPLACE) == 0) return {};
    // NFS refuses the flag.
    if (errno != EEXIST && errno != EINVAL) return make_write_error();
    // Of several exports, only the first finds the file empty.
    empty_file = EVAC_TRY(lock_file(name_));
    if (::lseek(empty_file.get(), 0, SEEK_END) != 0) return make_existence_error(name_);
  }
  if (::rename(source, name_.c_str()) != 0) return make_write_error();
  return {};
}

}  // namespace evac
