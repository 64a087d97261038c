#pragma once

#include <openssl/err.h>

#include <memory>

#include "base/result.h"

/// OpenSSL utilities of tls.cc and certificates.cc.
namespace evac {

template <auto Free>
struct OpensslDeleter {
  void operator()(auto* object) const { Free(object); }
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

}  // namespace evac
