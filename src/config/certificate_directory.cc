#include "config/certificate_directory.h"

#include "net/tls/certificates.h"

namespace evac {

Result<void> create_authorities(const std::filesystem::path& directory) {
  EVAC_TRY(create_certificate_authority(directory / kClusterAuthorityName));
  return create_certificate_authority(directory / kEtcdAuthorityName);
}

}  // namespace evac
