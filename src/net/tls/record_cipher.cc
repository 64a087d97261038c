#include "net/tls/record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include "net/tls/tls_support.h"

namespace evac {
namespace {

OSSL_PARAM make_parameter(const char* name, const void* data, size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), size);
}

/// HKDF-Expand-Label with an empty context.
void expand_label(const TrafficSecret& secret, std::string_view label,
                  std::span<std::byte> destination) {
  constexpr std::string_view kPrefix = "tls13 ";
  const ForkGuard guard;
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      make_parameter(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      make_parameter(OSSL_KDF_PARAM_PREFIX, kPrefix.data(), kPrefix.size()),
      make_parameter(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  EVAC_CHECK(context != nullptr &&
             EVP_KDF_derive(context.get(), reinterpret_cast<uint8_t*>(destination.data()),
                            destination.size(), parameters.data()) == 1);
}

}  // namespace

RecordCipher::RecordCipher(const TrafficSecret& secret, AesGcm::Direction direction)
    : secret_(secret), cipher_(direction) {
  derive_key();
}

RecordCipher::~RecordCipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

AesGcm& RecordCipher::start_record(std::span<const std::byte> header) {
  AesGcm::Nonce nonce = base_nonce_;
  for (size_t index = 0; index < sizeof record_count_; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<std::byte>(record_count_ >> (8 * index));
  }
  ++record_count_;
  cipher_.start_message(nonce, header);
  return cipher_;
}

void RecordCipher::update_key() {
  TrafficSecret next_secret{};
  expand_label(secret_, "traffic upd", next_secret);
  secret_ = next_secret;
  OPENSSL_cleanse(next_secret.data(), next_secret.size());
  derive_key();
}

void RecordCipher::derive_key() {
  AesGcm::Key key{};
  expand_label(secret_, "key", key);
  cipher_.set_key(key);
  OPENSSL_cleanse(key.data(), key.size());
  expand_label(secret_, "iv", base_nonce_);
  record_count_ = 0;
}

}  // namespace evac
