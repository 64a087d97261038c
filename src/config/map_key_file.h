#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

/// The file with the keys that encrypt the map in etcd; see docs/operations/encryption.md#the-map.
namespace evac {

/// In the directory of the authorities, and in a controller's credentials toward etcd.
inline constexpr std::string_view kMapKeyFileName = "map-keys";
inline constexpr size_t kMapKeySize = 32;

struct MapKeys {
  bool operator==(const MapKeys&) const = default;

  /// Encrypts new values, which are plaintext without it.
  std::optional<std::string> current;
  /// These only decrypt.
  std::vector<std::string> others;
};

/// Returns no keys if `directory` has no key file, like the credentials of releases before 0.4.
Result<MapKeys> read_map_keys(const std::filesystem::path& directory);

/// Writes a file with a new current key, and with the keys of `former_directory`, if any.
Result<void> create_map_keys(const std::filesystem::path& directory,
                             const std::optional<std::filesystem::path>& former_directory);

/// Writes the keys of `certificate_directory` into `etcd_credential_directory`. The key of an
/// authority that does not sign yet only decrypts, so all controllers have it before one uses it.
/// The keys of `former_directory`, which those credentials replace, stay for decryption: a rotation
/// by release 0.3 deletes the authority's copy.
Result<void> install_map_keys(const std::filesystem::path& certificate_directory,
                              const std::filesystem::path& former_directory,
                              const std::filesystem::path& etcd_credential_directory);

/// Creates and installs the first key of a certificate directory from before release 0.4, or
/// completes that. `etcd_credential_directories` are those of all controllers, none of which may
/// run. Does nothing during a rotation, or if one of them has other keys.
Result<void> introduce_map_key(
    const std::filesystem::path& certificate_directory,
    const std::vector<std::filesystem::path>& etcd_credential_directories);

}  // namespace evac
