#pragma once

#include "config/state_directory.h"
#include "net/tls/certificate_registry.h"

namespace evac {

/// Makes a file in `directory` and then `registry` hold `serials` and the revoked serials of both.
/// `registry` gets `serials` even if the file fails or is slow.
Task<Result<void>> merge_revocation_file(StateDirectory& directory, CertificateRegistry& registry,
                                         std::vector<std::string> serials = {});

}  // namespace evac
