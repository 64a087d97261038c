#include "config/authority_rotation.h"

#include "config/atomic_directory.h"
#include "config/certificate_directory.h"
#include "config/credentials.h"
#include "config/text_file.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

/// This file marks the new authorities until the rotation ends.
constexpr std::string_view kNewMarkerName = "new";

bool has_path(const fs::path& path) {
  std::error_code ignored_error;
  return fs::exists(path, ignored_error);
}

bool is_signing_with_new_authorities(const fs::path& directory) {
  return has_path(directory / kAuthoritiesName / kNewMarkerName);
}

Result<void> remove_path(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return make_system_error(ErrorCode::io_error, "cannot delete " + path.string(), error.value());
}

}  // namespace

fs::path get_new_cluster_authority(const fs::path& directory) {
  return directory /
         (is_signing_with_new_authorities(directory) ? kAuthoritiesName : kOtherAuthoritiesName) /
         kClusterAuthorityName;
}

Result<void> check_rotation_step(const fs::path& directory, RotationStep step) {
  EVAC_TRY(list_credential_names(directory));
  const bool is_reissued = is_signing_with_new_authorities(directory);
  const bool is_trusted = has_path(directory / kOtherAuthoritiesName);
  if (step == RotationStep::retire ? is_reissued
                                   : (step == RotationStep::reissue ? is_trusted : !is_reissued)) {
    return {};
  }
  return make_error(ErrorCode::conflict, "the next step of the rotation in {} is `{}`",
                    directory.string(),
                    is_reissued ? "retire" : (is_trusted ? "reissue" : "trust"));
}

Result<size_t> take_rotation_step(const fs::path& directory, RotationStep step) {
  EVAC_TRY(check_rotation_step(directory, step));
  const std::vector<std::string> names = EVAC_TRY(list_unrevoked_names(directory));
  const fs::path other_authorities = directory / kOtherAuthoritiesName;
  if (step == RotationStep::trust && !has_path(other_authorities)) {
    EVAC_TRY(
        create_directory_atomically(other_authorities, [&](const fs::path& output) -> Result<void> {
          EVAC_TRY(create_authorities(output, directory / kAuthoritiesName));
          return write_text_file(output / kNewMarkerName, "");
        }));
  }
  if (step == RotationStep::reissue && !is_signing_with_new_authorities(directory)) {
    EVAC_TRY(exchange_paths(other_authorities, directory / kAuthoritiesName));
  }
  if (step == RotationStep::retire) {
    for (const std::string& name : names) {
      if (EVAC_TRY(has_current_authority(directory, name))) continue;
      return make_error(ErrorCode::conflict,
                        "{} is from the former authority; repeat the step `reissue`",
                        (directory / name).string());
    }
    EVAC_TRY(remove_path(other_authorities));
  }
  for (const std::string& name : names) {
    if (step == RotationStep::reissue && !EVAC_TRY(has_current_authority(directory, name))) {
      EVAC_TRY(renew_credentials(directory, name, std::nullopt));
    } else {
      EVAC_TRY(update_trusted_authorities(directory, name));
    }
  }
  if (step == RotationStep::retire)
    EVAC_TRY(remove_path(directory / kAuthoritiesName / kNewMarkerName));
  return names.size();
}

}  // namespace evac
