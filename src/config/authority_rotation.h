#pragma once

#include <filesystem>

#include "base/result.h"

/// Replaces the authorities of a certificate directory in three steps, each of which can be
/// repeated; see docs/operations/certificates.md.
namespace evac {

enum class RotationStep : uint8_t {
  /// Creates new authorities, and makes all credentials trust them too.
  trust = 0,
  /// Issues all credentials again, from the new authorities.
  reissue = 1,
  /// Deletes the former authorities, and the trust in them.
  retire = 2,
};

/// Fails unless the preceding step has been taken, and the following one has not.
Result<void> check_rotation_step(const std::filesystem::path& certificate_directory,
                                 RotationStep step);
/// Returns the number of credential directories that it has rewritten.
Result<size_t> take_rotation_step(const std::filesystem::path& certificate_directory,
                                  RotationStep step);

/// Returns the directory of the new cluster authority. Precondition: a rotation is in progress.
std::filesystem::path get_new_cluster_authority(const std::filesystem::path& certificate_directory);

}  // namespace evac
