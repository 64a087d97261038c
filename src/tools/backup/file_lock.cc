#include "tools/backup/file_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace evac {

bool is_open_as(const std::filesystem::path& path, int descriptor) {
  struct stat named{};
  struct stat opened{};
  return ::stat(path.c_str(), &named) == 0 && ::fstat(descriptor, &opened) == 0 &&
         named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
}

Result<FileDescriptor> lock_file(const std::filesystem::path& path) {
  while (true) {
    // NFS locks only a file that is open for writing.
    FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!file.is_valid() || ::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
      const int error_number = errno;
      return make_system_error(
          error_number == EWOULDBLOCK ? ErrorCode::conflict : ErrorCode::io_error,
          "cannot lock " + path.string(), error_number);
    }
    // The former holder can have deleted the file since it was opened.
    if (is_open_as(path, file.get())) return file;
  }
}

}  // namespace evac
