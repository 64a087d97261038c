#include "disk/device/encrypted_device.h"

#include <gtest/gtest.h>

#include <cstring>
#include <numeric>

#include "keys/cipher.h"
#include "support/memory_device.h"
#include "support/virtual_runtime.h"

namespace evac::encrypted_device_test {
namespace {

uint64_t get_last_word(const Buffer& buffer) {
  uint64_t word = 0;
  std::memcpy(&word, buffer.get_span().last(sizeof word).data(), sizeof word);
  return word;
}

TEST(EncryptedDeviceTest, StoresAesXtsInItsRangeAndLeavesTheCallersBufferUnchanged) {
  constexpr uint64_t kPlaintext = 0x5a5a5a5a5a5a5a5a;
  // The end of data unit 2, computed from AES-ECB by the definition in IEEE 1619.
  constexpr uint64_t kCiphertext = 0xfc6ff604489feb51;
  VirtualRuntime runtime;
  std::string key(kDiskKeySize, '\0');
  std::iota(key.begin(), key.end(), 0);
  const auto disk = std::make_shared<MemoryDisk>(kMiB);
  const auto device =
      create_encrypted_device(std::make_unique<MemoryDevice>(disk), key, kPageSize, kMiB);
  const Buffer page = Buffer::allocate(kPageSize);
  std::ranges::fill(page.get_span(), std::byte{0x5a});
  ASSERT_TRUE(runtime.run(device->write(0, {page, page})));
  ASSERT_TRUE(runtime.run(device->write_volatile(2 * kPageSize, {page})));
  ASSERT_TRUE(runtime.run(device->flush()));
  EXPECT_EQ(get_last_word(page), kPlaintext);
  EXPECT_EQ(get_last_word(disk->pages.at(0)), kPlaintext);
  EXPECT_NE(get_last_word(disk->pages.at(1)), kPlaintext);
  EXPECT_NE(get_last_word(disk->pages.at(1)), kCiphertext);
  EXPECT_EQ(get_last_word(disk->pages.at(2)), kCiphertext);

  const Buffer bytes = Buffer::allocate(4 * kPageSize);
  ASSERT_TRUE(runtime.run(device->read(0, bytes)));
  EXPECT_EQ(std::ranges::count(bytes.get_span().first(3 * kPageSize), std::byte{0x5a}),
            3 * kPageSize);
  EXPECT_EQ(std::ranges::count(bytes.get_span().last(kPageSize), std::byte{0}), kPageSize);
}

}  // namespace
}  // namespace evac::encrypted_device_test
