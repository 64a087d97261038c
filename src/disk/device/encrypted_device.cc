#include "disk/device/encrypted_device.h"

#include <cstring>

#include "keys/cipher.h"

namespace evac {
namespace {

class EncryptedDevice final : public Device {
 public:
  EncryptedDevice(std::unique_ptr<Device> inner, std::string_view disk_key, uint64_t start_offset,
                  uint64_t end_offset)
      : inner_(std::move(inner)),
        encryption_(disk_key, PageCipher::Direction::encrypt),
        decryption_(disk_key, PageCipher::Direction::decrypt),
        start_offset_(start_offset),
        end_offset_(end_offset) {}

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    EVAC_CO_TRY(co_await inner_->read(offset, destination));
    for (size_t position = 0; position < destination.size(); position += kPageSize) {
      std::byte* const page = destination.data() + position;
      if (is_encrypted(offset + position) &&
          std::memcmp(page, get_zero_block().data(), kPageSize) != 0) {
        decryption_.transform_page((offset + position) / kPageSize, page, page);
      }
    }
    co_return {};
  }

  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override {
    return inner_->write(offset, {encrypt_buffers(offset, buffers)});
  }
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override {
    return inner_->write_volatile(offset, {encrypt_buffers(offset, buffers)});
  }
  Task<Result<void>> flush() override { return inner_->flush(); }

  const DeviceProperties& get_properties() const override { return inner_->get_properties(); }
  bool is_dead() const override { return inner_->is_dead(); }
  HealthSample get_health_sample() override { return inner_->get_health_sample(); }
  Result<void> inject_faults(const FaultInjection& faults) override {
    return inner_->inject_faults(faults);
  }

 private:
  bool is_encrypted(uint64_t offset) const {
    return offset >= start_offset_ && offset < end_offset_;
  }

  /// Returns a new buffer, because `buffers` are shared.
  Buffer encrypt_buffers(uint64_t offset, const std::vector<Buffer>& buffers) {
    Buffer ciphertext = Buffer::allocate(get_total_size(buffers));
    std::byte* destination = ciphertext.data();
    for (const Buffer& buffer : buffers) {
      for (size_t position = 0; position < buffer.size(); position += kPageSize) {
        if (is_encrypted(offset)) {
          encryption_.transform_page(offset / kPageSize, buffer.data() + position, destination);
        } else {
          std::memcpy(destination, buffer.data() + position, kPageSize);
        }
        offset += kPageSize;
        destination += kPageSize;
      }
    }
    return ciphertext;
  }

  std::unique_ptr<Device> inner_;
  PageCipher encryption_;
  PageCipher decryption_;
  uint64_t start_offset_;
  uint64_t end_offset_;
};

}  // namespace

std::unique_ptr<Device> create_encrypted_device(std::unique_ptr<Device> inner,
                                                std::string_view disk_key, uint64_t start_offset,
                                                uint64_t end_offset) {
  return std::make_unique<EncryptedDevice>(std::move(inner), disk_key, start_offset, end_offset);
}

}  // namespace evac
