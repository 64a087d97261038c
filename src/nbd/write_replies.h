#pragma once

#include "nbd/socket_state.h"
#include "net/stream_writer.h"

namespace evac::nbd {

/// Knows whether the peer of a connection has received the errors of its writes. The proof is
/// TCP's acknowledgement, which a closed socket does not send.
class WriteReplies {
 public:
  /// Without `get_send_progress`, every queued reply counts as received.
  WriteReplies(const StreamWriter& output, std::function<SendProgress()> get_send_progress)
      : output_(output), get_send_progress_(std::move(get_send_progress)) {}

  void record_request() { ++pending_count_; }
  /// Precondition: the reply with `result` is the end of the output.
  void record_reply(const Result<void>& result);

  /// Waits until every write has a reply. Returns the latest error unless the peer receives it.
  Task<Result<void>> find_undelivered_error();

 private:
  bool is_received(uint64_t output_position) const;
  Task<void> wait_until_received(uint64_t output_position) const;

  const StreamWriter& output_;
  std::function<SendProgress()> get_send_progress_;
  size_t pending_count_ = 0;
  Signal replied_;
  Result<void> latest_error_;
  uint64_t error_reply_end_ = 0;
};

}  // namespace evac::nbd
