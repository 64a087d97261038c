#include "etcd/launcher/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <chrono>
#include <thread>

#include "config/text_file.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

/// A killed predecessor holds the lock until the kernel has finished removing it.
constexpr int kLockAttemptCount = 100;
constexpr std::chrono::milliseconds kLockRetryDelay{20};
constexpr std::string_view kFiveMembersPath = "member/five-members";

}  // namespace

Result<DataDirectory> DataDirectory::lock_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  FileDescriptor lock(::open(path.c_str(), O_RDONLY | O_DIRECTORY));
  if (!lock.is_valid() || ::fchmod(lock.get(), S_IRWXU) != 0) {
    const int error_number = error ? error.value() : errno;
    return make_system_error(ErrorCode::io_error, "cannot use data_directory=" + path.string(),
                             error_number);
  }
  for (int attempt = 0; attempt < kLockAttemptCount; ++attempt) {
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return DataDirectory(path, std::move(lock));
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  return make_error(ErrorCode::conflict, "data_directory={} is in use by another process",
                    path.string());
}

Result<void> DataDirectory::discard_data() const {
  const std::filesystem::path discarded = path_ / "member.discarded";
  std::error_code error;
  std::filesystem::remove_all(discarded, error);
  if (!error) std::filesystem::rename(path_ / "member", discarded, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  if (!error && ::fsync(lock_.get()) != 0) error.assign(errno, std::generic_category());
  if (!error) std::filesystem::remove_all(discarded, error);
  if (!error) return {};
  return make_system_error(ErrorCode::io_error, "cannot clear data_directory=" + path_.string(),
                           error.value());
}

Result<std::string> DataDirectory::load_bootstrap_token() const {
  const std::filesystem::path path = path_ / "member/bootstrap-token";
  if (Result<std::string> token = read_text_file(path, kKiB)) return token;
  std::string token = fmt::format("{}", get_random().draw_uuid());
  EVAC_TRY(create_private_directory(path.parent_path()));
  EVAC_TRY(write_text_file(path, token));
  return token;
}

Result<void> DataDirectory::record_five_members() const {
  const std::filesystem::path path = path_ / kFiveMembersPath;
  EVAC_TRY(create_private_directory(path.parent_path()));
  return write_text_file(path, "");
}

bool DataDirectory::has_seen_five_members() const {
  std::error_code ignored_error;
  return std::filesystem::exists(path_ / kFiveMembersPath, ignored_error);
}

bool DataDirectory::take_force_start() const {
  return ::unlink(get_force_start_path().c_str()) == 0;
}

}  // namespace evac
