#include "net/tls/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <optional>
#include <vector>

#include "base/random.h"
#include "net/tls/tls_support.h"

namespace evac {
namespace {

using Bytes = std::vector<uint8_t>;
using CipherPointer = OpensslPointer<EVP_CIPHER, EVP_CIPHER_free>;

struct Message {
  bool operator==(const Message&) const = default;

  Bytes key;
  Bytes nonce;
  Bytes associated_data;
  Bytes text;
  Bytes tag;
};

/// Makes the calls of OpenSSL's TLS 1.3 record layer. Returns nothing if one fails.
std::optional<Message> transform_message(const CipherPointer& cipher, Message message,
                                         bool is_encrypting) {
  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> owner(EVP_CIPHER_CTX_new());
  EVP_CIPHER_CTX* context = owner.get();
  int size = 0;
  const auto update = [&](uint8_t* output, const Bytes& input) {
    return EVP_CipherUpdate(context, output, &size, input.data(), static_cast<int>(input.size()));
  };
  const auto transfer_tag = [&](int command) {
    return EVP_CIPHER_CTX_ctrl(context, command, static_cast<int>(message.tag.size()),
                               message.tag.data());
  };
  const bool has_succeeded =
      EVP_CipherInit(context, cipher.get(), message.key.data(), nullptr, is_encrypting) == 1 &&
      EVP_CipherInit(context, nullptr, nullptr, message.nonce.data(), is_encrypting) == 1 &&
      (is_encrypting || message.tag.empty() || transfer_tag(EVP_CTRL_AEAD_SET_TAG) == 1) &&
      update(nullptr, message.associated_data) == 1 &&
      update(message.text.data(), message.text) == 1 &&
      EVP_CipherFinal_ex(context, message.text.data(), &size) == 1 &&
      (!is_encrypting || transfer_tag(EVP_CTRL_AEAD_GET_TAG) == 1);
  ERR_clear_error();
  return has_succeeded ? std::optional(message) : std::nullopt;
}

class GcmProviderTest : public testing::Test {
 protected:
  void SetUp() override {
    OSSL_LIB_CTX* context = find_accelerated_gcm_context();
    if (context == nullptr) GTEST_SKIP() << "needs intel-ipsec-mb and a CPU with VAES";
    accelerated.reset(EVP_CIPHER_fetch(context, "AES-128-GCM", kAcceleratedGcmQuery));
    ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(accelerated.get())), "evac");
    ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(reference.get())), "default");
  }

  Message draw_message(size_t text_size) {
    const auto draw_bytes = [&](size_t size) {
      Bytes bytes(size);
      for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
      return bytes;
    };
    return {draw_bytes(16), draw_bytes(12), draw_bytes(5), draw_bytes(text_size), Bytes(16)};
  }

  Random random{1};
  CipherPointer accelerated;
  CipherPointer reference{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr)};
};

TEST_F(GcmProviderTest, MatchesOpensslAtEveryRecordSize) {
  for (size_t size = 1; size <= 16385; size += size < 2049 ? 1 : 7) {
    const Message plain = draw_message(size);
    const Message encrypted = transform_message(reference, plain, true).value();
    ASSERT_TRUE(transform_message(accelerated, plain, true) == encrypted) << "size=" << size;
    ASSERT_TRUE(transform_message(accelerated, encrypted, false).value().text == plain.text);
  }
}

TEST_F(GcmProviderTest, RejectsEveryChangedByteAndAShortOrMissingTag) {
  const Message encrypted = transform_message(reference, draw_message(100), true).value();
  for (const auto field :
       {&Message::key, &Message::nonce, &Message::associated_data, &Message::text, &Message::tag}) {
    for (size_t index = 0; index < (encrypted.*field).size(); ++index) {
      Message changed = encrypted;
      (changed.*field)[index] ^= 1U;
      EXPECT_FALSE(transform_message(accelerated, changed, false));
    }
  }
  for (const size_t tag_size : {15, 0}) {
    Message shortened = encrypted;
    shortened.tag.resize(tag_size);
    EXPECT_FALSE(transform_message(accelerated, shortened, false));
  }
}

}  // namespace
}  // namespace evac
