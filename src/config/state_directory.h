#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "runtime/task.h"

namespace evac {

/// The small files that a process keeps on its own machine, outside the map and the disks. Any
/// thread may use it.
class StateDirectory {
 public:
  /// Maps a file's content to its new content. It can run on another thread and after a
  /// cancellation, so it must own everything that it uses.
  using Update = std::function<Result<std::string>(const std::string&)>;

  virtual ~StateDirectory() = default;

  /// Atomically and durably applies `update`, and returns the new content. A missing file is empty.
  virtual Task<Result<std::string>> update_file(std::string name, Update update) = 0;
};

/// Its users run on EventLoops.
std::unique_ptr<StateDirectory> open_state_directory(std::filesystem::path path);

}  // namespace evac
