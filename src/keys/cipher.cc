#include "keys/cipher.h"

#include <gcrypt.h>
#include <openssl/err.h>
#include <openssl/evp.h>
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
