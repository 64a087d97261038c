#include "protocol/controller_client.h"

namespace evac {
namespace {

constexpr Duration kHedgeDelay = 100ms;
constexpr Duration kFirstRetryDelay = 10ms;
constexpr Duration kMaximumRetryDelay = 200ms;

}  // namespace

ControllerClient::ControllerClient(RpcClientPool& connections,
                                   const std::vector<std::string>& addresses)
    : preferred_index_(get_random().draw_below(addresses.size())) {
  EVAC_CHECK(!addresses.empty());
  for (const std::string& address : addresses) {
    connections_.push_back(&connections.get_client(address));
  }
}

Task<Result<Frame>> ControllerClient::exchange_frames(uint16_t method, Encoder request,
                                                      Duration timeout) {
  std::optional<Result<Frame>> answer;
  Error last_error{ErrorCode::timeout, "no answer"};
  size_t rejection_count = 0;
  Signal attempt_ended;
  const auto call_controller = [&](size_t index) -> Task<void> {
    for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaximumRetryDelay)) {
      Result<Frame> frame = co_await connections_[index]->exchange_frames(method, request);
      attempt_ended.notify_all();
      // One controller with an expired or wrong certificate must not fail the request.
      const bool is_handshake_rejected = !frame && connections_[index]->is_down() &&
                                         frame.error().code == ErrorCode::permission_denied;
      if (is_handshake_rejected && ++rejection_count < connections_.size()) {
        last_error = std::move(frame).error();
        co_return;
      }
      if (frame || !is_transient(frame.error().code)) {
        preferred_index_ = index;
        if (!answer) answer = std::move(frame);
        co_return;
      }
      // A reason given by a controller says more than a refused connection.
      if (last_error.code != ErrorCode::retry) last_error = std::move(frame).error();
      co_await sleep_for(delay / 2 + Duration(get_random().draw_below(delay.count())));
    }
  };

  const TimePoint deadline = get_now() + timeout;
  const size_t first_index = preferred_index_;
  TaskScope attempts;
  for (size_t count = 0; !answer && get_now() < deadline; ++count) {
    const bool has_untried_controller = count < connections_.size();
    if (has_untried_controller) {
      attempts.spawn(call_controller((first_index + count) % connections_.size()));
    }
    co_await attempt_ended.wait_until(
        has_untried_controller ? std::min(deadline, get_now() + kHedgeDelay) : deadline);
  }
  if (answer) co_return std::move(*answer);
  co_return make_error(ErrorCode::unavailable,
                       "no controller completed the request within timeout={:.3g}s: {}",
                       to_seconds(timeout), last_error.message);
}

}  // namespace evac
