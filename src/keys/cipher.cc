#include "keys/cipher.h"

#include <gcrypt.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>
#include <bit>

#include "base/buffer.h"

namespace evac {
namespace {

using Direction = PageCipher::Direction;
using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

/// The integrity check value that key wrap adds.
constexpr size_t kWrapOverhead = 8;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;

const uint8_t* to_input(const void* bytes) { return static_cast<const uint8_t*>(bytes); }

CipherContext create_context(const EVP_CIPHER* cipher, std::string_view key, Direction direction) {
  EVAC_CHECK(std::cmp_equal(key.size(), EVP_CIPHER_get_key_length(cipher)));
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVAC_CHECK(context && EVP_CipherInit_ex2(context.get(), cipher, to_input(key.data()), nullptr,
                                           std::to_underlying(direction), nullptr) == 1);
  return context;
}

bool transform_bytes(const CipherContext& context, const void* source, size_t size,
                     void* destination) {
  int output_size = 0;
  return EVP_CipherUpdate(context.get(), static_cast<uint8_t*>(destination), &output_size,
                          to_input(source), static_cast<int>(size)) == 1 &&
         output_size > 0;
}

/// Applies AES-256-GCM to `text` in place. `tag` is written or verified.
bool transform_sealed(std::string_view key, std::string_view nonce, std::string_view name,
                      Direction direction, std::string& text, std::string& tag) {
  const CipherContext context = create_context(EVP_aes_256_gcm(), key, direction);
  const bool is_encryption = direction == Direction::encrypt;
  const auto transfer_tag = [&](int operation) {
    return EVP_CIPHER_CTX_ctrl(context.get(), operation, kTagSize, tag.data()) == 1;
  };
  int output_size = 0;
  EVAC_CHECK(EVP_CipherInit_ex2(context.get(), nullptr, nullptr, to_input(nonce.data()), -1,
                                nullptr) == 1);
  EVAC_CHECK(name.empty() || transform_bytes(context, name.data(), name.size(), nullptr));
  EVAC_CHECK(text.empty() || transform_bytes(context, text.data(), text.size(), text.data()));
  return (is_encryption || transfer_tag(EVP_CTRL_AEAD_SET_TAG)) &&
         EVP_CipherFinal_ex(context.get(), nullptr, &output_size) == 1 &&
         (!is_encryption || transfer_tag(EVP_CTRL_AEAD_GET_TAG));
}

gcry_cipher_hd_t create_xts_handle(std::string_view disk_key) {
  // The check initializes the library.
  static const bool kIsInitialized = gcry_check_version(nullptr) != nullptr;
  gcry_cipher_hd_t handle = nullptr;
  EVAC_CHECK(kIsInitialized && disk_key.size() == kDiskKeySize &&
             gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_XTS, 0) == 0 &&
             gcry_cipher_setkey(handle, disk_key.data(), disk_key.size()) == 0);
  return handle;
}

}  // namespace

Uuid compute_key_id(std::string_view secret) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  EVAC_CHECK(SHA256(to_input(secret.data()), secret.size(), digest.data()) != nullptr);
  return std::bit_cast<std::array<Uuid, 2>>(digest).front();
}

std::string wrap_key(std::string_view cluster_key, std::string_view disk_key) {
  std::string wrapped_key(disk_key.size() + kWrapOverhead, '\0');
  EVAC_CHECK(transform_bytes(create_context(EVP_aes_256_wrap(), cluster_key, Direction::encrypt),
                             disk_key.data(), disk_key.size(), wrapped_key.data()));
  return wrapped_key;
}

Result<std::string> unwrap_key(std::string_view cluster_key, std::string_view wrapped_key) {
  std::string disk_key(wrapped_key.size(), '\0');
  if (wrapped_key.size() != kDiskKeySize + kWrapOverhead ||
      !transform_bytes(create_context(EVP_aes_256_wrap(), cluster_key, Direction::decrypt),
                       wrapped_key.data(), wrapped_key.size(), disk_key.data())) {
    // The thread's TLS connections share the error queue.
    ERR_clear_error();
    return make_error(ErrorCode::permission_denied,
                      "the cluster key with key_id={} does not unlock the disk",
                      compute_key_id(cluster_key));
  }
  disk_key.resize(kDiskKeySize);
  return disk_key;
}

std::string seal_value(std::string_view key, std::string_view name, std::string_view plaintext) {
  std::string nonce(kNonceSize, '\0');
  std::string text(plaintext);
  std::string tag(kTagSize, '\0');
  EVAC_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(nonce.data()), kNonceSize) == 1);
  EVAC_CHECK(transform_sealed(key, nonce, name, Direction::encrypt, text, tag));
  return nonce + text + tag;
}

std::optional<std::string> unseal_value(std::string_view key, std::string_view name,
                                        std::string_view sealed) {
  if (sealed.size() < kNonceSize + kTagSize) return std::nullopt;
  std::string text(sealed.substr(kNonceSize, sealed.size() - kNonceSize - kTagSize));
  std::string tag(sealed.substr(sealed.size() - kTagSize));
  if (transform_sealed(key, sealed.substr(0, kNonceSize), name, Direction::decrypt, text, tag)) {
    return text;
  }
  // The thread's TLS connections share the error queue.
  ERR_clear_error();
  return std::nullopt;
}

PageCipher::PageCipher(std::string_view disk_key, Direction direction)
    : handle_(create_xts_handle(disk_key), gcry_cipher_close), direction_(direction) {}

void PageCipher::transform_page(uint64_t page_index, const std::byte* source,
                                std::byte* destination) {
  const std::array<uint64_t, 2> tweak{page_index, 0};
  const auto transform =
      direction_ == Direction::encrypt ? gcry_cipher_encrypt : gcry_cipher_decrypt;
  EVAC_CHECK(gcry_cipher_setiv(handle_.get(), tweak.data(), sizeof tweak) == 0 &&
             transform(handle_.get(), destination, kPageSize, source, kPageSize) == 0);
}

}  // namespace evac
