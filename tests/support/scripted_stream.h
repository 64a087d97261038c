#pragma once

#include <algorithm>
#include <cstring>
#include <string>

#include "net/network.h"
#include "runtime/signal.h"

namespace evac {

/// A Stream that delivers given input and records the output.
class ScriptedStream final : public Stream {
 public:
  explicit ScriptedStream(std::string input = {}) : input_(std::move(input)) {}

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
    while (consumed_size_ == input_.size()) {
      if (is_input_closed_) co_return make_error(ErrorCode::unavailable, "end of input");
      co_await changed_.wait();
    }
    const size_t size = std::min(buffers.front().iov_len, input_.size() - consumed_size_);
    std::memcpy(buffers.front().iov_base, input_.data() + consumed_size_, size);
    consumed_size_ += size;
    co_return size;
  }

  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
    while (is_output_blocked_) co_await changed_.wait();
    const size_t previous_size = output.size();
    for (const iovec& buffer : buffers) {
      output.append(static_cast<const char*>(buffer.iov_base), buffer.iov_len);
    }
    co_return output.size() - previous_size;
  }

  void append_input(std::string_view bytes) {
    input_ += bytes;
    changed_.notify_all();
  }
  /// Reads fail once the input has been consumed.
  void close_input() {
    is_input_closed_ = true;
    changed_.notify_all();
  }
  void set_output_blocked(bool is_blocked) {
    is_output_blocked_ = is_blocked;
    changed_.notify_all();
  }

  std::string output;

 private:
  std::string input_;
  size_t consumed_size_ = 0;
  bool is_input_closed_ = false;
  bool is_output_blocked_ = false;
  Signal changed_;
};

}  // namespace evac
