#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace evac {

using DirectoryFiller = std::function<Result<void>(const std::filesystem::path&)>;

/// Lets `fill` write a temporary directory, which then becomes `directory`.
Result<void> create_directory_atomically(const std::filesystem::path& directory,
                                         const DirectoryFiller& fill);
/// Likewise for a `directory` that exists. `fill` starts with a copy of it.
Result<void> replace_directory_atomically(const std::filesystem::path& directory,
                                          const DirectoryFiller& fill);
Result<void> rename_path(const std::filesystem::path& source,
                         const std::filesystem::path& destination);
Result<void> exchange_paths(const std::filesystem::path& first,
                            const std::filesystem::path& second);

}  // namespace evac
