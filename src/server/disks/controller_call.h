#pragma once

#include "base/log.h"
#include "protocol/controller_client.h"

namespace evac {

/// Repeats `request` until a controller gives a lasting answer.
template <typename Request>
Task<Result<typename Request::Response>> call_until_answered(ControllerClient& controllers,
                                                             Request request) {
  constexpr Duration kControllerTimeout = 5s;
  constexpr Duration kNoSpaceRetryInterval = 2s;
  // A process that has lost power counts as running until its heartbeats are overdue.
  constexpr int kIncumbentCheckCount = 20;
  constexpr Duration kIncumbentCheckInterval = 100ms;
  for (int refusal_count = 0;;) {
    auto response = co_await controllers.call(request, kControllerTimeout);
    if (response) co_return response;
    if (is_transient(response.error().code)) {
      log_message(LogLevel::warning, "waiting for a controller: cause={}",
                  response.error().message);
    } else if (response.error().code == ErrorCode::no_space) {
      log_message(LogLevel::warning, "waiting for space in etcd: cause={}",
                  response.error().message);
      co_await sleep_for(kNoSpaceRetryInterval);
    } else if (response.error().code == ErrorCode::already_exists &&
               ++refusal_count < kIncumbentCheckCount) {
      co_await sleep_for(kIncumbentCheckInterval);
    } else {
      co_return response;
    }
  }
}

}  // namespace evac
