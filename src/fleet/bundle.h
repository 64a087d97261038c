#pragma once

#include <filesystem>
#include <map>

#include "fleet/inventory.h"

/// A bundle is the one file that `evac setup` needs on a machine. It holds private keys.
namespace evac {

inline constexpr size_t kMaximumBundleSize = 4U << 20U;

struct BundledRole {
  /// TOML without `data_directory`. Its `certificates` is the name of the role.
  std::string configuration;
  /// By path in the credential directory.
  std::map<std::string, std::string> credentials;
};

struct Bundle {
  std::string machine_name;
  std::string host;
  /// By the name of the role.
  std::map<std::string, BundledRole> roles;
};

std::string format_bundle(const Bundle& bundle);
/// Accepts only the known roles, and the files of a credential directory.
Result<Bundle> parse_bundle(std::string_view text);

struct CredentialPath {
  std::string path;
  bool is_optional = false;
};

/// Returns the paths in the credential directory of `role`.
std::vector<CredentialPath> list_credential_paths(std::string_view role);

}  // namespace evac
