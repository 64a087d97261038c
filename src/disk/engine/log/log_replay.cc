#include "disk/engine/log/log_replay.h"

#include "base/log.h"
#include "disk/engine/log/log_ring.h"

namespace evac::store {
namespace {

constexpr Duration kRingPollInterval = 20ms;
/// Bounds one attempt while no timeout runs.
constexpr Duration kFetchTimeout = 5min;

/// Returns nothing if the ring does not appear.
Task<std::optional<RecoveredStream>> fetch_stream(LogBinding binding, WriteLog& log,
                                                  TimePoint& start_time) {
  for (;; co_await sleep_for(kRingPollInterval)) {
    const std::optional<Duration> timeout = log.get_options().get_ring_timeout(binding.host);
    if (!timeout) start_time = get_now();
    const Duration remaining_time = timeout ? start_time + *timeout - get_now() : kFetchTimeout;
    if (const std::shared_ptr<RingHandle> ring = log.find_ring(binding.host)) {
      Result<RecoveredStream> stream = co_await run_with_timeout(
          std::max(remaining_time, log.get_options().full_timeout),
          ring->call_method<RecoveredStream>(&LogRing::fetch_stream, binding.stream));
      if (stream) co_return std::move(*stream);
    }
    if (remaining_time <= 0s) co_return std::nullopt;
  }
}

}  // namespace

Task<ReplayedFrames> fetch_logged_frames(LogState state, WriteLog* log) {
  TimePoint start_time = get_now();
  ReplayedFrames frames;
  for (const LogBinding& binding : state.position.bindings) {
    std::optional<RecoveredStream> fetched;
    if (log != nullptr) fetched = co_await fetch_stream(binding, *log, start_time);
    if (!fetched) frames.missing_bindings.push_back(binding);
    frames.has_damaged_ring |= fetched && fetched->is_lost;
    RecoveredStream stream = std::move(fetched).value_or(RecoveredStream{.is_lost = true});
    if (stream.is_lost) {
      log_message(LogLevel::error, "a ring of the write log is lost: host_uuid={}", binding.host);
    }
    StreamPosition position{binding.stream, binding.first_frame};
    for (LoggedBlock& logged : stream.blocks) {
      position.end_number = std::max(position.end_number, logged.number + 1);
      if (logged.number >= binding.first_frame && state.is_replayed(logged.extent, logged.number)) {
        frames.blocks.push_back(std::move(logged));
      }
    }
    frames.positions.push_back(position);
  }
  co_return frames;
}

}  // namespace evac::store
