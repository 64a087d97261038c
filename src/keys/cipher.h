#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/ids.h"

struct gcry_cipher_handle;

/// The cryptography of the disks and the map; see docs/operations/encryption.md.
namespace evac {

inline constexpr size_t kClusterKeySize = 32;
/// XTS takes two AES keys.
inline constexpr size_t kDiskKeySize = 32;

/// Returns a hash that names `secret` without revealing it.
Uuid compute_key_id(std::string_view secret);

/// AES-256 key wrap (RFC 3394).
std::string wrap_key(std::string_view cluster_key, std::string_view disk_key);
/// Returns ErrorCode::permission_denied unless `cluster_key` has wrapped `wrapped_key`.
Result<std::string> unwrap_key(std::string_view cluster_key, std::string_view wrapped_key);

/// AES-256-GCM. Returns a random nonce, the ciphertext and a tag that also authenticates `name`.
std::string seal_value(std::string_view key, std::string_view name, std::string_view plaintext);
/// Returns nothing unless `sealed` is a result of seal_value for `key` and `name`.
std::optional<std::string> unseal_value(std::string_view key, std::string_view name,
                                        std::string_view sealed);

/// AES-128-XTS, with a page as the data unit and its index as the tweak. It is libgcrypt's, because
/// that of OpenSSL 3.0 does not use the VAES instructions.
class PageCipher {
 public:
  enum class Direction : uint8_t { decrypt = 0, encrypt = 1 };

  PageCipher(std::string_view disk_key, Direction direction);

  /// `destination` can equal `source`.
  void transform_page(uint64_t page_index, const std::byte* source, std::byte* destination);

 private:
  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> handle_;
  Direction direction_;
};

}  // namespace evac
