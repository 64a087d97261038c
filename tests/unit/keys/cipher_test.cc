#include "keys/cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "base/buffer.h"
#include "base/random.h"

namespace evac::cipher_test {
namespace {

/// Existing disks were encrypted by OpenSSL.
TEST(PageCipherTest, MatchesTheXtsOfOpenssl) {
  Random random(1);
  std::string key(kDiskKeySize, '\0');
  std::vector<uint8_t> plaintext(kPageSize);
  for (char& byte : key) byte = static_cast<char>(random());
  for (uint8_t& byte : plaintext) byte = static_cast<uint8_t>(random());
  PageCipher encryption(key, PageCipher::Direction::encrypt);
  PageCipher decryption(key, PageCipher::Direction::decrypt);
  for (const uint64_t page_index : {uint64_t{0}, uint64_t{1}, uint64_t{5} << 32U}) {
    const std::array<uint64_t, 2> tweak{page_index, 0};
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    std::vector<uint8_t> expected(kPageSize);
    int size = 0;
    EVP_EncryptInit(context.get(), EVP_aes_128_xts(), reinterpret_cast<const uint8_t*>(key.data()),
                    reinterpret_cast<const uint8_t*>(tweak.data()));
    EVP_EncryptUpdate(context.get(), expected.data(), &size, plaintext.data(), kPageSize);

    std::vector<uint8_t> page(kPageSize);
    auto* const bytes = reinterpret_cast<std::byte*>(page.data());
    encryption.transform_page(page_index, reinterpret_cast<std::byte*>(plaintext.data()), bytes);
    EXPECT_TRUE(page == expected);
    decryption.transform_page(page_index, bytes, bytes);
    EXPECT_TRUE(page == plaintext);
  }
}

}  // namespace
}  // namespace evac::cipher_test
