#include "disk/device/encrypted_device.h"

#include <cstring>

#include "keys/cipher.h"
#include "runtime/worker_pool.h"

namespace evac {
namespace {

using Direction = PageCipher::Direction;

class EncryptedDevice final : public Device {
 public:
  EncryptedDevice(std::unique_ptr<Device> inner, std::string_view disk_key, uint64_t start_offset,
                  uint64_t end_offset)
      : inner_(std::move(inner)),
        disk_key_(disk_key),
        encryption_(disk_key, Direction::encrypt),
        decryption_(disk_key, Direction::decrypt),
        start_offset_(start_offset),
        end_offset_(end_offset) {}

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    EVAC_CO_TRY(co_await inner_->read(offset, destination));
    if (destination.size() < kMinimumWorkerBytes) {
      decrypt_buffer(decryption_, offset, destination);
    } else {
      co_await WorkerJob([&] {
        PageCipher cipher(disk_key_, Direction::decrypt);
        decrypt_buffer(cipher, offset, destination);
      }).wait_until_complete();
    }
    co_return {};
  }

  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override {
    return encrypt_and_write(&Device::write, offset, std::move(buffers));
  }
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override {
    return encrypt_and_write(&Device::write_volatile, offset, std::move(buffers));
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

  /// The ciphertext is a new buffer, because `buffers` are shared.
  Task<Result<void>> encrypt_and_write(decltype(&Device::write) write_method, uint64_t offset,
                                       std::vector<Buffer> buffers) {
    const Buffer ciphertext = Buffer::allocate(get_total_size(buffers));
    if (ciphertext.size() < kMinimumWorkerBytes) {
      encrypt_buffers(encryption_, offset, buffers, ciphertext.data());
    } else {
      co_await WorkerJob([&] {
        PageCipher cipher(disk_key_, Direction::encrypt);
        encrypt_buffers(cipher, offset, buffers, ciphertext.data());
      }).wait_until_complete();
    }
    buffers = {ciphertext};
    co_return co_await (*inner_.*write_method)(offset, std::move(buffers));
  }

  void decrypt_buffer(PageCipher& cipher, uint64_t offset, const Buffer& buffer) const {
    for (size_t position = 0; position < buffer.size(); position += kPageSize) {
      std::byte* const page = buffer.data() + position;
      if (is_encrypted(offset + position) &&
          std::memcmp(page, get_zero_block().data(), kPageSize) != 0) {
        cipher.transform_page((offset + position) / kPageSize, page, page);
      }
    }
  }

  void encrypt_buffers(PageCipher& cipher, uint64_t offset, const std::vector<Buffer>& buffers,
                       std::byte* destination) const {
    for (const Buffer& buffer : buffers) {
      for (size_t position = 0; position < buffer.size(); position += kPageSize) {
        if (is_encrypted(offset)) {
          cipher.transform_page(offset / kPageSize, buffer.data() + position, destination);
        } else {
          std::memcpy(destination, buffer.data() + position, kPageSize);
        }
        offset += kPageSize;
        destination += kPageSize;
      }
    }
  }

  std::unique_ptr<Device> inner_;
  /// A PageCipher serves one thread, so each WorkerJob creates its own.
  std::string disk_key_;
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
