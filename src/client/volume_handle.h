#pragma once

#include "client/volume.h"
#include "client/volume_writer.h"

namespace evac {

/// Implements Volume by splitting byte ranges into blocks.
class VolumeHandle final : public Volume {
 public:
  /// `generation` is the one that opening the volume allocated.
  VolumeHandle(VolumeRecord record, Generation generation, std::shared_ptr<BlockRegister> blocks,
               std::shared_ptr<VolumeWriter> writer)
      : record_(std::move(record)),
        generation_(generation),
        blocks_(std::move(blocks)),
        writer_(std::move(writer)) {}

  uint64_t get_size() const override { return record_.size_bytes; }
  bool is_shared() const override { return record_.is_shared; }

  Task<Result<std::vector<Buffer>>> read(uint64_t offset, size_t length) override {
    return read_pieces(offset, length, {});
  }
  Task<Result<std::vector<Buffer>>> read_in_place(uint64_t offset,
                                                  std::span<std::byte> destination) override {
    return read_pieces(offset, destination.size(), destination);
  }
  Task<Result<void>> write(uint64_t offset, Buffer data) override;
  Task<Result<void>> write_zeroes(uint64_t offset, uint64_t length) override;
  Task<Result<std::vector<AllocationRange>>> get_allocation(uint64_t offset,
                                                            uint64_t length) override;

 private:
  /// `destination` is empty or has `length` bytes.
  Task<Result<std::vector<Buffer>>> read_pieces(uint64_t offset, size_t length,
                                                std::span<std::byte> destination);
  Result<void> validate_range(uint64_t offset, uint64_t length) const;
  Result<void> validate_write(uint64_t offset, uint64_t length) const;
  Task<Result<void>> zero_within_extent(uint64_t offset, uint64_t length);

  VolumeRecord record_;
  Generation generation_;
  std::shared_ptr<BlockRegister> blocks_;
  std::shared_ptr<VolumeWriter> writer_;
};

}  // namespace evac
