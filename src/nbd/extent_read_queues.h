#pragma once

#include <deque>
#include <map>
#include <optional>

#include "nbd/wire_format.h"

namespace evac::nbd {

/// Keeps the reads of an unavailable extent from taking all memory of their connection. The reads
/// in progress of one extent may hold only as much as all of them leave free of
/// kConnectionMemoryLimit. Further ones wait here, without memory.
class ExtentReadQueues {
 public:
  static constexpr size_t kMaximumQueuedReadCount = 8192;

  struct Read {
    Request request;
    uint32_t extent_index = 0;
    uint32_t memory_bytes = 0;
  };

  /// Returns false if `read` may start, or kMaximumQueuedReadCount reads are queued.
  bool try_enqueue(const Read& read);
  /// Returns a queued read that may start. The reads of one extent leave in their order.
  std::optional<Read> take_ready_read();
  bool is_empty() const { return queued_count_ == 0; }

  void record_start(const Read& read);
  void record_end(const Read& read);

 private:
  bool can_start(const Read& read) const;

  /// Both have the extent index as their key, and no empty value.
  std::map<uint32_t, size_t> started_bytes_;
  std::map<uint32_t, std::deque<Read>> queues_;
  size_t total_started_bytes_ = 0;
  size_t queued_count_ = 0;
};

}  // namespace evac::nbd
