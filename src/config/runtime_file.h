#pragma once

#include <functional>
#include <string>

#include "base/result.h"

namespace evac {

/// A small file in the machine's memory. It outlives the process, and is part of no disk image.
struct RuntimeFile {
  /// What the previous process has written last, or nothing.
  std::string previous_content;
  /// Replaces the content with at most 255 bytes, without blocking.
  std::function<void(std::string_view)> write_content;
};

/// Opens or creates the file `name` in $RUNTIME_DIRECTORY, or else in /dev/shm.
Result<RuntimeFile> open_runtime_file(const std::string& name);

}  // namespace evac
