#pragma once

#include <filesystem>
#include <optional>

#include "fleet/inventory.h"

namespace evac {

inline constexpr std::string_view kBundleDirectoryName = "bundles";
inline constexpr std::string_view kFirstOperatorName = "admin";

/// The first preparation of a certificate directory fixes these. Later ones need not repeat them.
struct FleetOptions {
  std::optional<uint64_t> extent_size;
  /// Without it, each role uses its standard ports.
  std::optional<uint64_t> base_port;
};

/// Issues the credentials that the machines and the first operator lack, writes a bundle for each
/// machine, and updates the client configurations in `certificate_directory`. Gives the role etcd
/// to machines if none has it. Returns the number of credentials that it has issued.
Result<size_t> prepare_fleet(const std::filesystem::path& certificate_directory,
                             std::vector<Machine>& machines, FleetOptions options);

/// Adds the revocations that `certificate_directory` records to its bundles.
Result<void> update_bundled_revocations(const std::filesystem::path& certificate_directory);

}  // namespace evac
