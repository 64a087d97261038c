#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/result.h"

namespace evac {

/// Alignment that O_DIRECT requires of addresses, offsets and lengths.
inline constexpr size_t kPageSize = 4096;

/// A reference-counted view of bytes. Copies and slices share the memory, so a buffer must not be
/// modified after it has been passed to another component.
class Buffer {
 public:
  Buffer() = default;
  /// Views `bytes`, which stay valid for as long as `owner` is referenced.
  Buffer(std::shared_ptr<void> owner, std::span<std::byte> bytes)
      : data_(std::move(owner), bytes.data()), size_(bytes.size()) {}

  /// Returns uninitialized, page-aligned memory from a per-thread pool.
  static Buffer allocate(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(std::span<const std::byte> bytes);

  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<std::byte> get_span() const { return {data(), size_}; }

  Buffer slice(size_t offset, size_t length) const {
    EVAC_CHECK(offset <= size_ && length <= size_ - offset);
    return {data_, get_span().subspan(offset, length)};
  }

 private:
  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
};

/// Returns a shared, read-only buffer of kBlockSize zero bytes.
const Buffer& get_zero_block();

}  // namespace evac
