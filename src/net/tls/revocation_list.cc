#include "net/tls/revocation_list.h"

#include <openssl/pem.h>

#include "net/tls/certificate_summary.h"
#include "net/tls/tls_support.h"

namespace evac {
namespace {

using Bio = OpensslPointer<BIO, BIO_free>;
using RevocationList = OpensslPointer<X509_CRL, X509_CRL_free>;

bool add_serial(X509_CRL& list, const std::string& serial, ASN1_TIME& time) {
  BIGNUM* parsed = nullptr;
  if (BN_hex2bn(&parsed, serial.c_str()) == 0) return false;
  const OpensslPointer<BIGNUM, BN_free> number(parsed);
  const OpensslPointer<ASN1_INTEGER, ASN1_INTEGER_free> integer(
      BN_to_ASN1_INTEGER(number.get(), nullptr));
  OpensslPointer<X509_REVOKED, X509_REVOKED_free> entry(X509_REVOKED_new());
  return integer && entry && X509_REVOKED_set_serialNumber(entry.get(), integer.get()) == 1 &&
         X509_REVOKED_set_revocationDate(entry.get(), &time) == 1 &&
         X509_CRL_add0_revoked(&list, entry.release()) == 1;
}

}  // namespace

Result<std::string> encode_revocation_list(const std::set<std::string>& serials,
                                           const TlsFiles& signer) {
  const Bio file(BIO_new_file(signer.private_key.c_str(), "r"));
  const OpensslPointer<EVP_PKEY, EVP_PKEY_free> key(
      file ? PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr) : nullptr);
  const RevocationList list(X509_CRL_new());
  const OpensslPointer<ASN1_TIME, ASN1_TIME_free> now(X509_gmtime_adj(nullptr, 0));
  const auto add_entry = [&](const std::string& serial) { return add_serial(*list, serial, *now); };
  const bool is_signed = key && list && now &&
                         X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
                         X509_CRL_set1_lastUpdate(list.get(), now.get()) == 1 &&
                         std::ranges::all_of(serials, add_entry) &&
                         X509_CRL_sign(list.get(), key.get(), EVP_sha256()) > 0;
  if (!is_signed) {
    return make_openssl_error(ErrorCode::invalid_argument,
                              "cannot sign a revocation list with " + signer.private_key.string());
  }
  std::string bytes(i2d_X509_CRL(list.get(), nullptr), '\0');
  auto* output = reinterpret_cast<unsigned char*>(bytes.data());
  i2d_X509_CRL(list.get(), &output);
  return bytes;
}

Result<std::set<std::string>> decode_revocation_list(std::string_view bytes) {
  const auto* input = reinterpret_cast<const unsigned char*>(bytes.data());
  const RevocationList list(d2i_X509_CRL(nullptr, &input, static_cast<long>(bytes.size())));
  if (!list) return make_openssl_error(ErrorCode::invalid_argument, "invalid revocation list");
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  std::set<std::string> serials;
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    serials.insert(
        format_serial(*X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return serials;
}

}  // namespace evac
