#pragma once

#include <openssl/err.h>
#include <openssl/sslerr.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/fork_guard.h"
#include "base/result.h"

/// OpenSSL utilities.
namespace evac {

template <auto Free>
struct OpensslDeleter {
  void operator()(auto* object) const {
    const ForkGuard guard;
    Free(object);
  }
};

template <typename T, auto Free>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<Free>>;

/// Returns `operation` followed by the first error in this thread's OpenSSL queue, and clears it.
inline std::unexpected<Error> make_openssl_error(ErrorCode code, std::string_view operation) {
  const unsigned long error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return make_system_error(code, operation, ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return make_error(code, "{}: {}", operation, reason != nullptr ? reason : "unknown error");
}

/// Like make_openssl_error, for a TLS connection. A rejected certificate is
/// ErrorCode::permission_denied.
inline Error take_tls_error() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  if (reason == 0) return {ErrorCode::unavailable, "connection closed by peer"};
  constexpr std::array kRejections = {SSL_R_CERTIFICATE_VERIFY_FAILED,
                                      SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE,
                                      SSL_R_TLSV1_ALERT_UNKNOWN_CA,
                                      SSL_R_SSLV3_ALERT_BAD_CERTIFICATE,
                                      SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED,
                                      SSL_R_TLSV1_ALERT_DECRYPT_ERROR,
                                      SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED,
                                      SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED};
  const bool is_rejection = std::ranges::count(kRejections, reason) > 0;
  return make_openssl_error(is_rejection ? ErrorCode::permission_denied : ErrorCode::unavailable,
                            "TLS")
      .error();
}

}  // namespace evac
