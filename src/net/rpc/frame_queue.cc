#include "net/rpc/frame_queue.h"

namespace evac {
namespace {

/// Frames wait in the backlog, where they can be overtaken, while the writer has this much.
constexpr size_t kWriterBytes = 256 * kKiB;

size_t get_frame_size(const OutgoingFrame& frame) {
  return kFrameHeaderSize + frame.message.body.size() + get_payload_size(frame.message);
}

}  // namespace

void FrameQueue::add_frame(OutgoingFrame&& frame) {
  if (backlog_.empty() && writer_.get_queued_bytes() < kWriterBytes) {
    return pass_frame(std::move(frame));
  }
  const size_t size = get_frame_size(frame);
  uint64_t finish_time = backlog_.empty() ? virtual_time_ : backlog_.rbegin()->first;
  if (frame.volume != VolumeId::none) {
    finish_time = finish_times_.try_emplace(frame.volume, virtual_time_).first->second += size;
  }
  backlog_bytes_ += size;
  backlog_.emplace(finish_time, std::move(frame));
}

Task<void> FrameQueue::wait_until_at_most(size_t byte_count) {
  // The writer is empty only if the backlog is.
  while (get_queued_bytes() > byte_count) {
    co_await writer_.wait_until_at_most(writer_.get_queued_bytes() - 1);
  }
}

void FrameQueue::pass_frame(OutgoingFrame&& frame) {
  write_frame(writer_, frame.kind, frame.method, frame.call_id, std::move(frame.message));
}

void FrameQueue::refill_writer() {
  while (!backlog_.empty() && writer_.get_queued_bytes() < kWriterBytes) {
    auto& [finish_time, frame] = *backlog_.begin();
    virtual_time_ = finish_time;
    const auto last = finish_times_.find(frame.volume);
    if (last != finish_times_.end() && last->second == finish_time) finish_times_.erase(last);
    backlog_bytes_ -= get_frame_size(frame);
    pass_frame(std::move(frame));
    backlog_.erase(backlog_.begin());
  }
}

}  // namespace evac
