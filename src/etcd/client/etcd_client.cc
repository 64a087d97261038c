#include "etcd/client/etcd_client.h"

#include <algorithm>

namespace evac {
namespace {

constexpr Duration kCallTimeout = 4s;
/// By RequestKind.
constexpr std::array<Duration, 3> kMinimumHedgeDelays = {30ms, 30ms, 1s};
constexpr Duration kMaximumHedgeDelay = 1500ms;
constexpr int kHedgeDelayFactor = 3;
constexpr size_t kLatencySampleCount = 9;
/// Delay before a member that returned an error receives the same request again.
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kTermPollInterval = 50ms;
constexpr Duration kTermPollTimeout = 500ms;

}  // namespace

struct EtcdClient::Call : LateCall {
  RequestKind kind = RequestKind::read;
  HttpRequest request;
  /// The term in which the pending attempts were sent.
  uint64_t term = 0;
  TimePoint next_attempt_time;
  /// By member: the earliest time of another attempt, or the maximum while one is pending.
  std::vector<TimePoint> eligible_times;
  Error last_error{ErrorCode::timeout, "no member answered"};
  std::optional<Result<Json>> result;
  TaskScope attempts;
};

EtcdClient::EtcdClient(Network& network, std::vector<std::string> addresses) {
  EVAC_CHECK(!addresses.empty());
  for (std::string& address : addresses) members_.emplace_back(network, std::move(address));
}

Task<Result<Json>> EtcdClient::call(RequestKind kind, HttpRequest request) {
  if (term_pollers_.is_empty()) {
    for (size_t index = 0; index < members_.size(); ++index) term_pollers_.spawn(poll_term(index));
  }
  Call call;
  call.kind = kind;
  call.request = std::move(request);
  call.term = term_;
  call.eligible_times.resize(members_.size());
  start_attempt(call, preferred_index_);
  for (const TimePoint deadline = get_now() + kCallTimeout; get_now() < deadline;) {
    co_await call.changed.wait_until(std::min(call.next_attempt_time, deadline));
    if (call.result) co_return std::move(*call.result);
    start_due_attempt(call);
  }
  co_return make_error(call.last_error.code, "etcd has no quorum or is unreachable for {} s: {}",
                       kCallTimeout / 1s, call.last_error.message);
}

/// The median ignores the few requests that waited for an election.
Duration EtcdClient::get_hedge_delay(RequestKind kind) const {
  std::deque<Duration> latencies = recent_latencies_[std::to_underlying(kind)];
  std::ranges::sort(latencies);
  const Duration median = latencies.empty() ? Duration(0) : latencies[latencies.size() / 2];
  return std::clamp(kHedgeDelayFactor * median, kMinimumHedgeDelays[std::to_underlying(kind)],
                    kMaximumHedgeDelay);
}

void EtcdClient::start_due_attempt(Call& call) {
  if (!call.is_linked()) {
    late_calls_.push_back(call);
    call_became_late_.notify_all();
  }
  if (call.term != term_) {
    call.term = term_;
    std::ranges::fill(call.eligible_times, TimePoint());
    return start_attempt(call, preferred_index_);
  }
  if (get_now() < call.next_attempt_time) return;
  for (size_t offset = 0; offset < members_.size(); ++offset) {
    const size_t index = (preferred_index_ + offset) % members_.size();
    if (call.eligible_times[index] <= get_now()) return start_attempt(call, index);
  }
  call.next_attempt_time = std::ranges::min(call.eligible_times);
}

void EtcdClient::start_attempt(Call& call, size_t member_index) {
  call.eligible_times[member_index] = TimePoint::max();
  call.next_attempt_time = get_now() + get_hedge_delay(call.kind);
  call.attempts.spawn(run_attempt(call, member_index));
}

Task<void> EtcdClient::run_attempt(Call& call, size_t member_index) {
  const TimePoint start_time = get_now();
  Result<Json> response = co_await call_gateway(members_[member_index], call.request);
  if (call.result) co_return;
  call.changed.notify_all();
  if (response) {
    std::deque<Duration>& latencies = recent_latencies_[std::to_underlying(call.kind)];
    latencies.push_back(get_now() - start_time);
    if (latencies.size() > kLatencySampleCount) latencies.pop_front();
    preferred_index_ = member_index;
    observe_term(*response, member_index);
  } else if (const ErrorCode code = response.error().code;
             is_transient(code) || code == ErrorCode::permission_denied) {
    // The notice of a waiting launcher says more than a refused connection.
    if (call.last_error.code != ErrorCode::retry) call.last_error = std::move(response).error();
    call.eligible_times[member_index] = get_now() + kRetryDelay;
    call.next_attempt_time = get_now();
    co_return;
  }
  call.result = std::move(response);
}

Task<void> EtcdClient::poll_term(size_t member_index) {
  const HttpRequest request{"/v3/maintenance/status", "{}"};
  while (true) {
    while (late_calls_.empty()) co_await call_became_late_.wait();
    const Result<Json> status =
        co_await run_with_timeout(kTermPollTimeout, call_gateway(members_[member_index], request));
    if (status) observe_term(*status, member_index);
    co_await sleep_for(kTermPollInterval);
  }
}

void EtcdClient::observe_term(const Json& response, size_t member_index) {
  const uint64_t term = get_integer(get_field(response, "header"), "raft_term");
  if (term <= term_) return;
  term_ = term;
  preferred_index_ = member_index;
  for (LateCall& call : late_calls_) call.changed.notify_all();
}

}  // namespace evac
