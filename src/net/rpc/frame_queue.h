#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "net/rpc/frame.h"

namespace evac {

struct OutgoingFrame {
  FrameKind kind = FrameKind::keepalive;
  uint16_t method = 0;
  uint64_t call_id = 0;
  Encoder message;
  VolumeId volume = VolumeId::none;
};

/// The output of one connection. Volumes get equal shares of its bytes (self-clocked fair queuing),
/// and the frames of each keep their order. A frame without a volume follows all earlier frames.
class FrameQueue {
 public:
  explicit FrameQueue(Stream& stream) : writer_(stream, [this] { refill_writer(); }) {}
  FrameQueue(const FrameQueue&) = delete;

  void add_frame(OutgoingFrame&& frame);
  /// See StreamWriter for these three.
  Task<Error> run() { return writer_.run(); }
  size_t get_queued_bytes() const { return writer_.get_queued_bytes() + backlog_bytes_; }
  Task<void> wait_until_at_most(size_t byte_count);

 private:
  void pass_frame(OutgoingFrame&& frame);
  void refill_writer();

  StreamWriter writer_;
  /// By virtual finish time, in bytes of one volume.
  std::multimap<uint64_t, OutgoingFrame> backlog_;
  size_t backlog_bytes_ = 0;
  uint64_t virtual_time_ = 0;
  /// The finish time of each volume's last frame in `backlog_`.
  boost::unordered_flat_map<VolumeId, uint64_t> finish_times_;
};

}  // namespace evac
