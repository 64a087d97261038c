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

}  // namespace evac
