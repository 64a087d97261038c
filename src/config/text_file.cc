#include "config/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/file_descriptor.h"

namespace evac {
namespace {

std::unexpected<Error> make_file_error(std::string_view verb, const std::filesystem::path& path) {
  const int error_number = errno;
  return make_system_error(error_number == ENOENT ? ErrorCode::not_found : ErrorCode::io_error,
                           fmt::format("cannot {} {}", verb, path.string()), error_number);
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path, size_t maximum_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_file_error("read", path);
  std::string text;
  std::array<char, 4096> chunk{};
  while (text.size() <= maximum_size) {
    const ssize_t size = ::read(file.get(), chunk.data(), chunk.size());
    if (size < 0) return make_file_error("read", path);
    if (size == 0) return text;
    text.append(chunk.data(), size);
  }
  return make_error(ErrorCode::invalid_argument, "{} is larger than the limit of {} bytes",
                    path.string(), maximum_size);
}

std::string make_temporary_path(const std::filesystem::path& path) {
  return path.string() + ".evac-incomplete.tmp";
}

Result<void> write_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = make_temporary_path(path);
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_file_error("write", path);
  while (!text.empty()) {
    const ssize_t size = ::write(file.get(), text.data(), text.size());
    if (size < 0) return make_file_error("write", path);
    text.remove_prefix(size);
  }
  if (::fdatasync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_error("write", path);
  }
  return synchronize_directory(path.parent_path());
}

Result<void> create_private_directory(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.has_filename() ? path : path.parent_path();
  // A failure to create the parents also fails mkdir, which reports it.
  std::error_code ignored_error;
  std::filesystem::create_directories(directory.parent_path(), ignored_error);
  if (::mkdir(directory.c_str(), 0700) == 0) return synchronize_parents(directory);
  if (errno == EEXIST && std::filesystem::is_directory(directory, ignored_error)) return {};
  return make_file_error("create the directory", directory);
}

Result<void> synchronize_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(
      ::open(path.empty() ? "." : path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_valid() && ::fsync(directory.get()) == 0) return {};
  // A directory can be writable without being readable, and some file systems cannot flush one.
  if (errno == (directory.is_valid() ? EINVAL : EACCES)) return {};
  return make_file_error("flush the directory", path);
}

Result<void> synchronize_parents(const std::filesystem::path& path) {
  std::error_code ignored_error;
  std::filesystem::path child = std::filesystem::canonical(path, ignored_error);
  struct stat status{};
  if (::stat(child.c_str(), &status) != 0) return make_file_error("flush the directory of", path);
  for (const dev_t device = status.st_dev; child.has_relative_path(); child = child.parent_path()) {
    if (::stat(child.parent_path().c_str(), &status) != 0 || status.st_dev != device) break;
    EVAC_TRY(synchronize_directory(child.parent_path()));
  }
  return {};
}

}  // namespace evac
