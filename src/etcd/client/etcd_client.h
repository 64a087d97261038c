#pragma once

#include <array>
#include <deque>

#include "etcd/client/gateway_json.h"
#include "runtime/task_scope.h"

namespace evac {

/// Sends requests that are safe to repeat to whichever member answers first.
///
/// A request goes to the member that answered last. If it is late compared with recent requests,
/// it is hedged, once to each other member. A request forwarded to a dead leader is never answered,
/// so a late request is also sent again when the Raft term changes. A slow cluster keeps its term
/// and raises the hedge delay, so it receives few duplicates.
class EtcdClient {
 public:
  /// Requests of different kinds have separate latency estimates.
  enum class RequestKind : uint8_t { commit, read, scan };

  EtcdClient(Network& network, std::vector<std::string> addresses);

  /// Returns the first response, or an error after a few seconds.
  Task<Result<Json>> call(RequestKind kind, HttpRequest request);

  size_t get_member_count() const { return members_.size(); }
  size_t get_preferred_index() const { return preferred_index_; }
  HttpClient& get_member(size_t index) { return members_[index]; }

 private:
  struct LateCall : ListHook {
    Signal changed;
  };
  struct Call;

  Duration get_hedge_delay(RequestKind kind) const;
  void start_due_attempt(Call& call);
  void start_attempt(Call& call, size_t member_index);
  Task<void> run_attempt(Call& call, size_t member_index);
  Task<void> poll_term(size_t member_index);
  void observe_term(const Json& response, size_t member_index);

  std::deque<HttpClient> members_;
  size_t preferred_index_ = 0;
  uint64_t term_ = 0;
  std::array<std::deque<Duration>, 3> recent_latencies_;
  /// The calls that have been hedged. The term is polled while there are any.
  IntrusiveList<LateCall> late_calls_;
  Signal call_became_late_;
  TaskScope term_pollers_;
};

}  // namespace evac
