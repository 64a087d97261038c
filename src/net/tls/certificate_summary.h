#pragma once

#include <string>

#include "base/time.h"

struct asn1_string_st;  // NOLINT(readability-identifier-naming): declared by OpenSSL.
struct x509_st;         // NOLINT(readability-identifier-naming): declared by OpenSSL.

namespace evac {

struct CertificateSummary {
  static constexpr size_t kPositionalFieldCount = 4;

  /// In upper-case hexadecimal, as `openssl x509 -serial` prints it.
  std::string serial;
  std::string role;
  std::string name;
  WallTime expiry_time;
};

std::string format_serial(const asn1_string_st& serial);
CertificateSummary summarize_certificate(const x509_st& certificate);

/// True for upper-case hexadecimal digits of up to 20 bytes, which is the limit of RFC 5280.
inline bool is_valid_serial(std::string_view serial) {
  constexpr size_t kMaximumSerialLength = 40;
  return !serial.empty() && serial.size() <= kMaximumSerialLength &&
         serial.find_first_not_of("0123456789ABCDEF") == std::string_view::npos;
}

}  // namespace evac
