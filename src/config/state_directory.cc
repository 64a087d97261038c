#include "config/state_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/ids.h"
#include "config/text_file.h"
#include "runtime/event_loop.h"

namespace evac {
namespace {

constexpr size_t kMaximumStateFileSize = 16 * kMiB;

Result<std::string> update_locked_file(const std::filesystem::path& path,
                                       const StateDirectory::Update& update) {
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.is_valid() || ::flock(directory.get(), LOCK_EX) != 0) {
    return make_system_error(ErrorCode::io_error, "cannot lock the directory of " + path.string(),
                             errno);
  }
  const Result<std::string> stored = read_text_file(path, kMaximumStateFileSize);
  if (!stored && stored.error().code != ErrorCode::not_found)
    return std::unexpected(stored.error());
  Result<std::string> content = update(stored.value_or(""));
  if (!content)
    return make_error(content.error().code, "{}: {}", path.string(), content.error().message);
  if (*content == stored.value_or("")) return content;
  EVAC_TRY(write_text_file(path, *content));
  return content;
}

class FileStateDirectory final : public StateDirectory {
 public:
  explicit FileStateDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  Task<Result<std::string>> update_file(std::string name, Update update) override {
    return EventLoop::get_current().run_blocking([path = path_ / name, update = std::move(update)] {
      return update_locked_file(path, update);
    });
  }

 private:
  std::filesystem::path path_;
};

}  // namespace

std::unique_ptr<StateDirectory> open_state_directory(std::filesystem::path path) {
  return std::make_unique<FileStateDirectory>(std::move(path));
}

}  // namespace evac
