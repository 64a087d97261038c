#pragma once

#include <algorithm>
#include <functional>

#include "client/volume.h"
#include "runtime/runtime.h"

namespace evac {

/// A Volume in memory, for testing its users. A block of zeros is a hole. It aborts on a request
/// outside the volume, which those users must have rejected.
class MemoryVolume final : public Volume {
 public:
  explicit MemoryVolume(size_t size, bool is_shared = false) : bytes(size), is_shared_(is_shared) {}

  uint64_t get_size() const override { return bytes.size(); }
  bool is_shared() const override { return is_shared_; }
  bool is_read_only() const override { return false; }
  std::optional<uint32_t> find_extent_index(uint64_t offset) const override {
    if (extent_size == 0) return std::nullopt;
    return static_cast<uint32_t>(offset / extent_size);
  }
  void set_write_gate(WriteGate gate) override { write_gate = std::move(gate); }
  Task<void> close() override {
    ++close_count;
    co_return;
  }

  Task<Result<std::vector<Buffer>>> read(uint64_t offset, size_t length) override {
    EVAC_CO_TRY(co_await begin_request(offset, length));
    std::vector<Buffer> chunks;
    for (const auto chunk : split_into_blocks(offset, length)) {
      chunks.push_back(Buffer::copy_from(chunk));
    }
    if (after_request) co_await after_request();
    co_return chunks;
  }

  Task<Result<void>> write(uint64_t offset, Buffer data) override {
    EVAC_CO_TRY(co_await begin_request(offset, data.size()));
    if (retains_payload) retained_payload = data;
    if (!drops_writes) std::ranges::copy(data.get_span(), bytes.data() + offset);
    if (after_request) co_await after_request();
    co_return {};
  }

  Task<Result<void>> write_zeroes(uint64_t offset, uint64_t length) override {
    EVAC_CO_TRY(co_await begin_request(offset, length));
    std::fill_n(bytes.data() + offset, length, std::byte{0});
    co_return {};
  }

  Task<Result<void>> acquire_writer() override { co_return acquisition_result; }

  Task<Result<std::vector<AllocationRange>>> get_allocation(uint64_t offset,
                                                            uint64_t length) override {
    EVAC_CO_TRY(co_await begin_request(offset, length));
    std::vector<AllocationRange> ranges;
    for (const auto chunk : split_into_blocks(offset, length)) {
      const bool is_hole =
          std::ranges::equal(chunk, get_zero_block().get_span().first(chunk.size()));
      if (ranges.empty() || ranges.back().is_hole != is_hole) ranges.push_back({0, is_hole});
      ranges.back().length += chunk.size();
    }
    co_return ranges;
  }

  std::vector<std::byte> bytes;
  /// Optional; runs with the offset before a request takes effect, and can delay or fail it.
  std::function<Task<Result<void>>(uint64_t)> before_request;
  /// Optional; runs after a read or write has taken effect.
  std::function<Task<void>()> after_request;
  /// That of the latest user. Only `before_request` awaits it.
  WriteGate write_gate;
  Result<void> acquisition_result;
  size_t close_count = 0;
  /// With 0, the volume has no extents.
  size_t extent_size = 0;
  /// Writes succeed without effect.
  bool drops_writes = false;
  /// The data of the latest write stays referenced in `retained_payload`.
  bool retains_payload = false;
  Buffer retained_payload;

 private:
  Task<Result<void>> begin_request(uint64_t offset, uint64_t length) {
    EVAC_CHECK(length > 0 && offset <= bytes.size() && length <= bytes.size() - offset);
    if (before_request) co_return co_await before_request(offset);
    co_return {};
  }

  std::vector<std::span<const std::byte>> split_into_blocks(uint64_t offset, size_t length) const {
    std::vector<std::span<const std::byte>> chunks;
    for (const uint64_t end = offset + length; offset < end; offset += chunks.back().size()) {
      chunks.emplace_back(&bytes[offset], std::min(end - offset, kBlockSize - offset % kBlockSize));
    }
    return chunks;
  }

  bool is_shared_;
};

}  // namespace evac
