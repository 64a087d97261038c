#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace evac {

/// True if `path` names the file that `descriptor` has open.
bool is_open_as(const std::filesystem::path& path, int descriptor);

/// Opens or creates the file at `path`, and locks it until it is closed. Only the holder may delete
/// or replace it. ErrorCode::conflict if another process holds the lock.
Result<FileDescriptor> lock_file(const std::filesystem::path& path);

}  // namespace evac
