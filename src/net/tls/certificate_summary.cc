#include "net/tls/certificate_summary.h"

#include <algorithm>
#include <ctime>

#include "net/tls/tls_stream.h"

namespace evac {

CertificateSummary summarize_certificate(const X509& certificate) {
  const OpensslPointer<BIGNUM, BN_free> number(
      ASN1_INTEGER_to_BN(X509_get0_serialNumber(&certificate), nullptr));
  char* const digits = BN_bn2hex(number.get());
  EVAC_CHECK(digits != nullptr);
  PeerIdentity identity = read_identity(certificate);
  CertificateSummary summary{digits, std::move(identity.role), std::move(identity.name)};
  OPENSSL_free(digits);

  // A WallTime overflows in the year 2262, and a certificate can last until the year 9999.
  constexpr time_t kMaximumSeconds = Duration::max() / 1s;
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry);
  summary.expiry_time = WallTime(std::clamp<time_t>(::timegm(&expiry), 0, kMaximumSeconds) * 1s);
  return summary;
}

}  // namespace evac
