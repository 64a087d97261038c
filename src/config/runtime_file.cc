#include "config/runtime_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <memory>

#include "base/file_descriptor.h"

namespace evac {
namespace {

/// The size of the content in one byte, the content, and zeros.
using FileBytes = std::array<char, 256>;

/// One write within one page is atomic even if the process is killed.
bool write_bytes(const FileDescriptor& file, std::string_view content) {
  FileBytes bytes{static_cast<char>(content.size())};
  EVAC_CHECK(content.size() < bytes.size());
  std::ranges::copy(content, bytes.begin() + 1);
  return ::pwrite(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes);
}

}  // namespace

Result<RuntimeFile> open_runtime_file(const std::string& name) {
  const char* variable = std::getenv("RUNTIME_DIRECTORY");
  const std::string directory = variable != nullptr ? variable : "/dev/shm";
  // Any other file system can block, or be rolled back.
  struct statfs file_system{};
  if (::statfs(directory.c_str(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::invalid_argument, "directory={} is not on a tmpfs", directory);
  }
  const std::string path = fmt::format("{}/{}", directory, name);
  const auto file = std::make_shared<FileDescriptor>(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!file->is_valid() || ::fstat(file->get(), &status) != 0) {
    return make_system_error(ErrorCode::io_error, "cannot open " + path, errno);
  }
  if (status.st_uid != ::geteuid() || status.st_nlink != 1) {
    return make_error(ErrorCode::permission_denied,
                      "path={} has uid={} and link_count={}; expected uid={} and one link", path,
                      status.st_uid, status.st_nlink, ::geteuid());
  }
  FileBytes bytes{};
  std::string content;
  if (::pread(file->get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes)) {
    content.assign(bytes.data() + 1, static_cast<uint8_t>(bytes[0]));
  }
  // This allocates the page, so that no later write needs space.
  if (!write_bytes(*file, content)) {
    const int error_number = errno;
    ::unlink(path.c_str());
    return make_system_error(ErrorCode::io_error, "cannot write " + path, error_number);
  }
  return RuntimeFile{
      std::move(content), [file](std::string_view new_content) {
        // An outdated content must not remain.
        EVAC_CHECK(write_bytes(*file, new_content) || ::ftruncate(file->get(), 0) == 0);
      }};
}

}  // namespace evac
