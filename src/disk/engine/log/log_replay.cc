#include "disk/engine/log/log_replay.h"

#include "base/log.h"
#include "disk/engine/log/log_ring.h"

namespace evac::store {
namespace {

constexpr Duration kRingPollInterval = 20ms;

Task<RecoveredStream> fetch_stream(LogBinding binding, WriteLog& log, TimePoint start_time) {
  for (;; co_await sleep_for(kRingPollInterval)) {
    const Duration remaining_time =
        start_time + log.get_options().get_ring_timeout(binding.host) - get_now();
    if (const std::shared_ptr<RingHandle> ring = log.find_ring(binding.host)) {
      Result<RecoveredStream> stream = co_await run_with_timeout(
          std::max(remaining_time, log.get_options().full_timeout),
          ring->call_method<RecoveredStream>(&LogRing::fetch_stream, binding.stream));
      if (stream) co_return std::move(*stream);
    }
    if (remaining_time <= 0s) co_return {.is_lost = true};
  }
}

}  // namespace

Task<ReplayedFrames> fetch_logged_frames(LogState state, WriteLog* log) {
  const TimePoint start_time = get_now();
  ReplayedFrames frames;
  for (const LogBinding& binding : state.position.bindings) {
    RecoveredStream stream{.is_lost = true};
    if (log != nullptr) stream = co_await fetch_stream(binding, *log, start_time);
    if (stream.is_lost) {
      log_message(LogLevel::error, "a ring of the write log is lost: host_uuid={}", binding.host);
    }
    frames.has_lost_ring |= stream.is_lost;
    StreamPosition position{binding.stream, binding.first_frame};
    for (LoggedBlock& logged : stream.blocks) {
      position.end_number = std::max(position.end_number, logged.number + 1);
      if (logged.number >= binding.first_frame && state.is_replayed(logged.extent, logged.number))
        frames.blocks.push_back(std::move(logged));
    }
    frames.positions.push_back(position);
  }
  co_return frames;
}

}  // namespace evac::store
