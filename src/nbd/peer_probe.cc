#include "nbd/peer_probe.h"

namespace evac::nbd {
namespace {

constexpr Duration kMinimumPollInterval = 20us;
constexpr Duration kMaximumPollInterval = 5ms;
/// Linux delays its acknowledgement of one small segment, but not of two.
constexpr size_t kSegmentCount = 2;

}  // namespace

void PeerProbe::record_output_start() {
  if (transport_.get_send_progress && sampled_mark_ < latest_mark_) poll_send_progress();
}

Task<bool> PeerProbe::confirm_open(Mark mark) {
  if (!transport_.get_send_progress) co_return true;
  while (!is_decided(mark)) {
    if (is_probing_) {
      co_await state_changed_.wait();
    } else if (!co_await probe_until_decided(mark)) {
      break;
    }
  }
  co_return mark <= confirmed_mark_;
}

Task<bool> PeerProbe::probe_until_decided(Mark mark) {
  is_probing_ = true;
  const ScopeExit end_probe([&] {
    is_probing_ = false;
    state_changed_.notify_all();
  });
  // The last bytes serve one probe each.
  const size_t segment_limit = transport_.count_prefix_bytes() > kSegmentCount ? kSegmentCount : 1;
  size_t segment_count = 0;
  for (Duration interval = kMinimumPollInterval;;
       interval = std::min(2 * interval, kMaximumPollInterval)) {
    const SendProgress progress = poll_send_progress();
    if (is_decided(mark)) co_return true;
    if (transport_.count_prefix_bytes() > 0) {
      if (segment_count < segment_limit && transport_.try_send_prefix_byte()) ++segment_count;
    } else if (segment_count == 0 && progress.acknowledged_bytes == progress.written_bytes &&
               !transport_.is_reply_due()) {
      co_return false;
    }
    co_await sleep_for(interval);
  }
}

SendProgress PeerProbe::poll_send_progress() {
  const SendProgress progress = transport_.get_send_progress();
  while (!samples_.empty() && samples_.front().written_bytes < progress.acknowledged_bytes) {
    raise_confirmed_mark(samples_.front().mark);
    samples_.pop_front();
  }
  is_closed_ |= progress.is_closed;
  if (std::exchange(sampled_mark_, latest_mark_) == latest_mark_) return progress;
  if (!samples_.empty() && samples_.back().written_bytes == progress.written_bytes) {
    samples_.pop_back();
  }
  samples_.push_back({latest_mark_, progress.written_bytes});
  return progress;
}

void PeerProbe::raise_confirmed_mark(Mark mark) {
  confirmed_mark_ = std::max(confirmed_mark_, mark);
  state_changed_.notify_all();
}

}  // namespace evac::nbd
