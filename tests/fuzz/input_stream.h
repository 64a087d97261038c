#pragma once

#include <algorithm>
#include <cstring>

#include "net/network.h"

namespace evac {

/// Delivers fixed bytes in chunks of at most `chunk_size`, and discards what is written.
class InputStream final : public Stream {
 public:
  InputStream(std::string_view input, size_t chunk_size) : input_(input), chunk_size_(chunk_size) {}

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
    if (input_.empty()) co_return make_error(ErrorCode::unavailable, "end of input");
    const size_t size = std::min({input_.size(), chunk_size_, buffers.front().iov_len});
    std::memcpy(buffers.front().iov_base, input_.data(), size);
    input_.remove_prefix(size);
    co_return size;
  }

  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
    co_return buffers.front().iov_len;
  }

 private:
  std::string_view input_;
  size_t chunk_size_;
};

}  // namespace evac
