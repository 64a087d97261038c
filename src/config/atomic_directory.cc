#include "config/atomic_directory.h"

#include <fcntl.h>

#include <cstdio>

namespace evac {
namespace {

namespace fs = std::filesystem;

/// Calls `use` with an empty sibling of `directory`, and then deletes what is at its path.
Result<void> use_temporary_directory(const fs::path& directory, const DirectoryFiller& use) {
  std::string temporary = directory.parent_path() / ".incomplete-XXXXXX";
  if (::mkdtemp(temporary.data()) == nullptr) {
    const int error_number = errno;
    return make_system_error(ErrorCode::io_error, "cannot create " + directory.string(),
                             error_number);
  }
  Result<void> status = use(temporary);
  std::error_code ignored_error;
  fs::remove_all(temporary, ignored_error);
  return status;
}

}  // namespace

Result<void> rename_path(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  fs::rename(source, destination, error);
  if (!error) return {};
  return make_system_error(ErrorCode::io_error, "cannot create " + destination.string(),
                           error.value());
}

Result<void> exchange_paths(const fs::path& first, const fs::path& second) {
  if (::renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE) == 0)
    return {};
  const int error_number = errno;
  return make_system_error(ErrorCode::io_error, "cannot atomically replace " + second.string(),
                           error_number);
}

Result<void> create_directory_atomically(const fs::path& directory, const DirectoryFiller& fill) {
  return use_temporary_directory(directory, [&](const fs::path& temporary) -> Result<void> {
    EVAC_TRY(fill(temporary));
    return rename_path(temporary, directory);
  });
}

Result<void> replace_directory_atomically(const fs::path& directory, const DirectoryFiller& fill) {
  return use_temporary_directory(directory, [&](const fs::path& temporary) -> Result<void> {
    std::error_code error;
    fs::copy(directory, temporary, fs::copy_options::recursive | fs::copy_options::copy_symlinks,
             error);
    if (error)
      return make_system_error(ErrorCode::io_error, "cannot copy " + directory.string(),
                               error.value());
    EVAC_TRY(fill(temporary));
    return exchange_paths(temporary, directory);
  });
}

}  // namespace evac
