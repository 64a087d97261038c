#pragma once

#include <openssl/types.h>

namespace evac {

/// The property query that selects the accelerated cipher, and OpenSSL's own for everything else.
inline constexpr const char* kAcceleratedGcmQuery = "?provider=evac";

/// Returns an OpenSSL library context whose AES-128-GCM is that of the intel-ipsec-mb library,
/// because OpenSSL 3.0 does not use the VAES instructions. The cipher supports only what TLS 1.3
/// needs. Returns null, which is OpenSSL's default context, if that library was absent at build
/// time or is not installed, the CPU lacks the instructions, or OpenSSL is in FIPS mode.
OSSL_LIB_CTX* find_accelerated_gcm_context();

}  // namespace evac
