#include "config/certificate_directory.h"

#include "config/map_key_file.h"
#include "net/tls/certificates.h"

namespace evac {

Result<void> create_authorities(const std::filesystem::path& directory,
                                const std::optional<std::filesystem::path>& former_directory) {
  EVAC_TRY(create_map_keys(directory, former_directory));
  EVAC_TRY(create_certificate_authority(directory / kClusterAuthorityName));
  return create_certificate_authority(directory / kEtcdAuthorityName);
}

}  // namespace evac
