#pragma once

#include <functional>

#include "map/volume_record.h"
#include "protocol/limit_messages.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace evac {

/// Delays the requests of one client thread to one volume, in their order, so that they stay
/// within its share of the volume's limits. Without controllers, it keeps its latest share.
class VolumeLimiter {
 public:
  /// Sends a demand to the controller with an index, and returns the share.
  using ShareQuery = std::function<Task<Result<LimitFractions>>(size_t, LimitFractions)>;

  /// After an idle time, the allowance of this long can be used at once.
  static constexpr Duration kBurstTime = 100ms;

  VolumeLimiter(size_t controller_count, ShareQuery query_share)
      : controller_count_(controller_count), query_share_(std::move(query_share)) {}

  /// Also applies to the requests that are waiting.
  void set_limits(const VolumeLimits& limits);
  bool has_limit() const { return requests_.limit > 0 || bytes_.limit > 0; }
  /// A request of any size starts once the earlier ones have been paid for.
  Task<void> admit_request(uint64_t byte_count, bool is_background = false);
  /// See ShareLimitsRequest.
  bool is_background() const { return get_now() >= foreground_end_time_; }

 private:
  struct TokenBucket {
    double get_rate() const { return limit * share; }
    /// Returns the time until `token_count` is no longer negative.
    Duration get_delay() const;
    void add_tokens(Duration elapsed);
    void take_tokens(uint64_t count);
    /// Returns the demand of the last `interval`, and starts another.
    double take_demand(Duration interval);

    /// Tokens a second; 0 for no limit.
    double limit = 0;
    double share = 1;
    double token_count = 0;
    /// In the present interval.
    double used_count = 0;
    Duration exhausted_time{};
  };

  void refill_buckets();
  Task<void> report_demands();
  /// Applies the response, unless another controller has granted less for the same demand.
  Task<void> update_share(size_t controller_index, LimitFractions demand,
                          LimitFractions& lowest_share);

  size_t controller_count_;
  ShareQuery query_share_;
  TokenBucket requests_;
  TokenBucket bytes_;
  TimePoint refill_time_ = get_now();
  TimePoint foreground_end_time_ = get_now();
  Semaphore queue_{1};
  Signal rate_changed_;
  TaskScope reporter_;
};

}  // namespace evac
