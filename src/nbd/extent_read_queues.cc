#include "nbd/extent_read_queues.h"

#include "nbd/request_memory.h"

namespace evac::nbd {

bool ExtentReadQueues::try_enqueue(const Read& read) {
  if (queued_count_ == kMaximumQueuedReadCount ||
      (!queues_.contains(read.extent_index) && can_start(read))) {
    return false;
  }
  queues_[read.extent_index].push_back(read);
  ++queued_count_;
  return true;
}

std::optional<ExtentReadQueues::Read> ExtentReadQueues::take_ready_read() {
  for (auto entry = queues_.begin(); entry != queues_.end(); ++entry) {
    std::deque<Read>& queue = entry->second;
    const Read read = queue.front();
    if (!can_start(read)) continue;
    queue.pop_front();
    --queued_count_;
    if (queue.empty()) queues_.erase(entry);
    return read;
  }
  return std::nullopt;
}

void ExtentReadQueues::record_start(const Read& read) {
  started_bytes_[read.extent_index] += read.memory_bytes;
  total_started_bytes_ += read.memory_bytes;
}

void ExtentReadQueues::record_end(const Read& read) {
  const auto entry = started_bytes_.find(read.extent_index);
  entry->second -= read.memory_bytes;
  if (entry->second == 0) started_bytes_.erase(entry);
  total_started_bytes_ -= read.memory_bytes;
}

bool ExtentReadQueues::can_start(const Read& read) const {
  const auto entry = started_bytes_.find(read.extent_index);
  if (entry == started_bytes_.end()) return true;
  const size_t extent_bytes = entry->second + read.memory_bytes;
  return extent_bytes + total_started_bytes_ + read.memory_bytes <= kConnectionMemoryLimit;
}

}  // namespace evac::nbd
