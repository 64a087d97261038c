#include "nbd/write_replies.h"

namespace evac::nbd {
namespace {

/// Exceeds the delay of an acknowledgement, which is at most 500 ms (RFC 9293, 3.8.6.3).
constexpr Duration kDeliveryTimeout = 1s;
constexpr Duration kDeliveryPollInterval = 2ms;

}  // namespace

void WriteReplies::record_reply(const Result<void>& result) {
  if (!result) {
    latest_error_ = result;
    error_reply_end_ = output_.get_appended_bytes();
  }
  if (--pending_count_ == 0) replied_.notify_all();
}

Task<Result<void>> WriteReplies::find_undelivered_error() {
  while (pending_count_ > 0) co_await replied_.wait();
  co_await wait_until_received(error_reply_end_);
  co_return is_received(error_reply_end_) ? Result<void>() : latest_error_;
}

bool WriteReplies::is_received(uint64_t output_position) const {
  if (!get_send_progress_ || output_position == 0) return true;
  // TLS only adds bytes, so TCP's count is an upper bound of the unacknowledged output.
  const SendProgress progress = get_send_progress_();
  return output_position + (progress.written_bytes - progress.acknowledged_bytes) <=
         output_.get_sent_bytes();
}

Task<void> WriteReplies::wait_until_received(uint64_t output_position) const {
  const TimePoint deadline = get_now() + kDeliveryTimeout;
  while (!is_received(output_position) && !get_send_progress_().is_closed && get_now() < deadline) {
    co_await sleep_for(kDeliveryPollInterval);
  }
}

}  // namespace evac::nbd
