#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace evac {

/// Returns the content of a file or pipe. More than `maximum_size` bytes are an error.
Result<std::string> read_text_file(const std::filesystem::path& path, size_t maximum_size);

/// Replaces the file atomically and durably. Only its owner can read it.
Result<void> write_text_file(const std::filesystem::path& path, std::string_view text);

/// Durably creates the directory with mode 0700, and any missing parents. An existing one is
/// unchanged.
Result<void> create_private_directory(const std::filesystem::path& path);

/// Makes the names in the directory durable. An empty `path` is the working directory.
Result<void> synchronize_directory(const std::filesystem::path& path);
/// Makes the name of `path` durable, and those of its parents on the same file system.
Result<void> synchronize_parents(const std::filesystem::path& path);

/// Returns the path at which the contents of `path` are prepared. It is overwritten without a
/// check, so it has a suffix that no user's file has.
std::string make_temporary_path(const std::filesystem::path& path);

}  // namespace evac
