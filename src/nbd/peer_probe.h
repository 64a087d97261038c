#pragma once

#include <deque>
#include <functional>

#include "nbd/socket_state.h"
#include "runtime/signal.h"

namespace evac::nbd {

/// Decides whether the peer of a connection still had its socket open at some moment. A closed
/// socket answers data with a reset, even while its FIN waits behind unsent requests, so the proof
/// is TCP's acknowledgement of any output that was written after that moment.
class PeerProbe {
 public:
  /// Identifies a moment. Later ones are greater, and the socket was open at 0.
  using Mark = uint64_t;

  struct Transport {
    /// Absent if no input can arrive after the peer has closed the stream.
    std::function<SendProgress()> get_send_progress;
    /// True if a reply, which renews the prefix bytes, will follow without a further proof.
    std::function<bool()> is_reply_due;
    /// How many bytes of the next reply can still be sent before that reply is known.
    std::function<size_t()> count_prefix_bytes;
    /// Sends one of them, unless other output is queued.
    std::function<bool()> try_send_prefix_byte;
  };

  void set_transport(Transport transport) { transport_ = std::move(transport); }

  Mark create_mark() { return ++latest_mark_; }
  /// Makes the acknowledgement of the following output confirm the existing marks.
  void record_output_start();
  /// Returns true if the socket was open after `mark`, and false if no proof of that can
  /// follow: it has been closed, or has no prefix byte left and no reply due.
  /// Concurrent calls share their prefix bytes.
  Task<bool> confirm_open(Mark mark);

 private:
  /// The output from `written_bytes` on was written after `mark`.
  struct Sample {
    Mark mark = 0;
    uint64_t written_bytes = 0;
  };

  bool is_decided(Mark mark) const { return mark <= confirmed_mark_ || is_closed_; }
  /// Returns false if `mark` cannot be decided.
  Task<bool> probe_until_decided(Mark mark);
  SendProgress poll_send_progress();
  void raise_confirmed_mark(Mark mark);

  Transport transport_;
  Mark latest_mark_ = 0;
  Mark sampled_mark_ = 0;
  Mark confirmed_mark_ = 0;
  /// Those that await their acknowledgement, oldest first.
  std::deque<Sample> samples_;
  bool is_closed_ = false;
  bool is_probing_ = false;
  Signal state_changed_;
};

}  // namespace evac::nbd
