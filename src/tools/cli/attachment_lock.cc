#include "tools/cli/attachment_lock.h"

#include <fcntl.h>
#include <sys/file.h>

namespace evac {

Result<AttachmentLock> AttachmentLock::open_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file.is_valid()) return AttachmentLock(std::move(file));
  return make_system_error(ErrorCode::io_error, "open " + path.string(), errno);
}

bool AttachmentLock::try_lock_as_supervisor() const {
  return ::flock(file_.get(), LOCK_EX | LOCK_NB) == 0;
}

bool AttachmentLock::try_lock_bytes(off_t length) const {
  struct flock lock{.l_type = F_WRLCK, .l_len = length};
  return ::fcntl(file_.get(), F_SETLK, &lock) == 0;
}

pid_t AttachmentLock::find_holder(off_t offset) const {
  struct flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  return ::fcntl(file_.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

}  // namespace evac
