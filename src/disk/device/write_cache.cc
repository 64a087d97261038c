#include "disk/device/write_cache.h"

namespace evac {
namespace {

/// Bounds the time for which a write to tmpfs blocks the thread: 16 slots of two buffers.
constexpr size_t kMaximumWriteBackBufferCount = 32;

}  // namespace

Task<Result<void>> WriteCache::read(uint64_t offset, Buffer destination) {
  if (ranges_.empty()) return inner_->read(offset, std::move(destination));
  return read_through_cache(offset, std::move(destination));
}

Task<Result<void>> WriteCache::write(uint64_t offset, std::vector<Buffer> buffers) {
  if (ranges_.empty()) return inner_->write(offset, std::move(buffers));
  return write_through_cache(offset, std::move(buffers));
}

Task<Result<void>> WriteCache::write_volatile(uint64_t offset, std::vector<Buffer> buffers) {
  erase_ranges(offset, get_total_size(buffers));
  for (const Buffer& buffer : buffers) {
    ranges_[offset] = buffer;
    offset += buffer.size();
  }
  co_return {};
}

Task<Result<void>> WriteCache::flush() {
  const Semaphore::Permit permit = co_await write_back_lock_.acquire();
  const Ranges flushed_ranges = ranges_;
  for (auto first = flushed_ranges.begin(); first != flushed_ranges.end();) {
    std::vector<Buffer> buffers;
    auto last = first;
    for (uint64_t end_offset = first->first;
         last != flushed_ranges.end() && last->first == end_offset &&
         buffers.size() < kMaximumWriteBackBufferCount;
         ++last) {
      buffers.push_back(last->second);
      end_offset += last->second.size();
    }
    EVAC_CO_TRY(co_await inner_->write_volatile(first->first, std::move(buffers)));
    for (; first != last; ++first) {
      const auto& [offset, buffer] = *first;
      // A range that was rewritten meanwhile has other memory, and stays cached.
      const auto end = split_ranges(offset + buffer.size());
      for (auto range = split_ranges(offset); range != end;) {
        const bool is_written = range->second.data() == buffer.data() + (range->first - offset);
        range = is_written ? ranges_.erase(range) : std::next(range);
      }
    }
  }
  co_return co_await inner_->flush();
}

WriteCache::Ranges::iterator WriteCache::split_ranges(uint64_t offset) {
  const auto next = ranges_.lower_bound(offset);
  if (next == ranges_.begin()) return next;
  auto& [start_offset, buffer] = *std::prev(next);
  const uint64_t head_size = offset - start_offset;
  if (head_size >= buffer.size()) return next;
  const Buffer tail = buffer.slice(head_size, buffer.size() - head_size);
  buffer = buffer.slice(0, head_size);
  return ranges_.emplace_hint(next, offset, tail);
}

void WriteCache::erase_ranges(uint64_t offset, uint64_t size) {
  const auto end = split_ranges(offset + size);
  ranges_.erase(split_ranges(offset), end);
}

Task<Result<void>> WriteCache::read_through_cache(uint64_t offset, Buffer destination) {
  const auto end = split_ranges(offset + destination.size());
  const Ranges cached_ranges(split_ranges(offset), end);
  EVAC_CO_TRY(co_await inner_->read(offset, destination));
  for (const auto& [start_offset, buffer] : cached_ranges) {
    std::ranges::copy(buffer.get_span(), destination.data() + (start_offset - offset));
  }
  co_return {};
}

Task<Result<void>> WriteCache::write_through_cache(uint64_t offset, std::vector<Buffer> buffers) {
  const uint64_t size = get_total_size(buffers);
  Semaphore::Permit permit;
  if (const auto end = split_ranges(offset + size); split_ranges(offset) != end) {
    permit = co_await write_back_lock_.acquire();
    erase_ranges(offset, size);
  }
  co_return co_await inner_->write(offset, std::move(buffers));
}

}  // namespace evac
