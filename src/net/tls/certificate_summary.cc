#include "net/tls/certificate_summary.h"

#include <algorithm>
#include <ctime>

#include "base/fork_guard.h"
#include "net/tls/tls_stream.h"

namespace evac {

std::string format_serial(const ASN1_INTEGER& serial) {
  const OpensslPointer<BIGNUM, BN_free> number(ASN1_INTEGER_to_BN(&serial, nullptr));
  char* const digits = BN_bn2hex(number.get());
  EVAC_CHECK(digits != nullptr);
  std::string text = digits;
  OPENSSL_free(digits);
  return text;
}

CertificateSummary summarize_certificate(const X509& certificate) {
  const ForkGuard guard;  // timegm holds the C library's time zone lock.
  PeerIdentity identity = read_identity(certificate);
  CertificateSummary summary{format_serial(*X509_get0_serialNumber(&certificate)),
                             std::move(identity.role), std::move(identity.name)};

  // A WallTime overflows in the year 2262, and a certificate can last until the year 9999.
  constexpr time_t kMaximumSeconds = Duration::max() / 1s;
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry);
  summary.expiry_time = WallTime(std::clamp<time_t>(::timegm(&expiry), 0, kMaximumSeconds) * 1s);
  return summary;
}

}  // namespace evac
