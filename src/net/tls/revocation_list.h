#pragma once

#include <set>
#include <string>

#include "base/result.h"
#include "net/tls/tls_files.h"

/// X.509 certificate revocation lists in DER. Serial numbers are those of CertificateSummary.
namespace evac {

/// Signs the list with the key of `signer`, which need not be an authority.
Result<std::string> encode_revocation_list(const std::set<std::string>& serials,
                                           const TlsFiles& signer);
/// Does not verify the signature.
Result<std::set<std::string>> decode_revocation_list(std::string_view bytes);

}  // namespace evac
