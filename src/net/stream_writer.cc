#include "net/stream_writer.h"

#include <algorithm>
#include <vector>

namespace evac {
namespace {

constexpr size_t kMaximumBuffersPerWrite = 256;

}  // namespace

void StreamWriter::append_copy(std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  if (bytes.size() > kPageSize) return append_buffer(Buffer::copy_from(bytes));
  if (bytes.size() > arena_.size() - arena_used_) {
    arena_ = Buffer::allocate(kPageSize);
    arena_used_ = 0;
  }
  std::byte* destination = arena_.data() + arena_used_;
  std::ranges::copy(bytes, destination);
  size_t start = arena_used_;
  arena_used_ += bytes.size();
  if (start > 0 && !queue_.empty() && queue_.back().data() + queue_.back().size() == destination) {
    start -= queue_.back().size();
    queued_bytes_ -= queue_.back().size();
    appended_bytes_ -= queue_.back().size();
    queue_.pop_back();
  }
  append_buffer(arena_.slice(start, arena_used_ - start));
}

void StreamWriter::append_buffer(Buffer buffer) {
  appended_bytes_ += buffer.size();
  if (buffer.empty() || has_failed_) return;
  queued_bytes_ += buffer.size();
  queue_.push_back(std::move(buffer));
  appended_.notify_all();
}

Task<Error> StreamWriter::run() {
  std::vector<iovec> buffers;
  while (true) {
    while (queue_.empty()) co_await appended_.wait();
    co_await yield_round();
    buffers.clear();
    for (size_t index = 0; index < std::min(queue_.size(), kMaximumBuffersPerWrite); ++index) {
      buffers.push_back({queue_[index].data(), queue_[index].size()});
    }
    Result<size_t> size = co_await stream_.write_some(buffers);
    has_failed_ = !size;
    sent_bytes_ += size.value_or(0);
    consume_bytes(size.value_or(queued_bytes_));
    if (!size) co_return std::move(size).error();
  }
}

Task<void> StreamWriter::wait_until_at_most(size_t byte_count) {
  while (queued_bytes_ > byte_count) co_await sent_.wait();
}

void StreamWriter::consume_bytes(size_t size) {
  queued_bytes_ -= size;
  for (; size > 0 && size >= queue_.front().size(); queue_.pop_front()) {
    size -= queue_.front().size();
  }
  if (size > 0) queue_.front() = queue_.front().slice(size, queue_.front().size() - size);
  if (on_sent_) on_sent_();
  sent_.notify_all();
}

}  // namespace evac
