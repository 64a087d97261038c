#include "client/volume_limiter.h"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/limit_shares.h"
#include "support/virtual_runtime.h"

namespace evac::volume_limiter_test {
namespace {

class VolumeLimiterTest : public testing::Test {
 protected:
  struct Client {
    explicit Client(VolumeLimiter::ShareQuery query) : limiter(1, std::move(query)) {}

    VolumeLimiter limiter;
    double request_count = 0;
    bool is_background = false;
    TaskScope load;
  };

  /// Adds a client with `depth` loops, each of which waits for `pause` after a request.
  Client& add_client(VolumeLimits limits, size_t depth, Duration pause = 100us,
                     uint64_t byte_count = 4 * kKiB) {
    Client& client =
        clients_.emplace_back([this, number = clients_.size()](
                                  size_t, LimitFractions demand) -> Task<Result<LimitFractions>> {
          co_await sleep_for(1ms);
          ++query_count_;
          if (is_controller_down_) co_return make_error(ErrorCode::unavailable, "no controller");
          co_return shares_.record_demand(
              number, {VolumeId{1}, demand, clients_[number].limiter.is_background()});
        });
    client.limiter.set_limits(limits);
    for (size_t index = 0; index < depth; ++index)
      client.load.spawn(send_requests(client, pause, byte_count));
    return client;
  }

  static Task<void> send_requests(Client& client, Duration pause, uint64_t byte_count) {
    while (true) {
      co_await client.limiter.admit_request(byte_count, client.is_background);
      ++client.request_count;
      co_await sleep_for(pause);
    }
  }

  /// Returns the requests a second of all clients, and leaves each one's in its `request_count`.
  double measure_rate(Duration duration = 10s) {
    for (Client& client : clients_) client.request_count = 0;
    runtime_.run_for(duration);
    double total = 0;
    for (Client& client : clients_) total += client.request_count /= to_seconds(duration);
    return total;
  }

  VirtualRuntime runtime_;
  LimitShares shares_;
  bool is_controller_down_ = false;
  size_t query_count_ = 0;
  std::deque<Client> clients_;
};

TEST_F(VolumeLimiterTest, StricterLimitDecides) {
  Client& client = add_client({.iops = 200, .bytes_per_second = 100 * kMiB}, 8, 100us, kMiB);
  EXPECT_NEAR(measure_rate(), 100, 1);
  client.limiter.set_limits({.iops = 50, .bytes_per_second = 100 * kMiB});
  EXPECT_NEAR(measure_rate(), 50, 1);
}

TEST_F(VolumeLimiterTest, IdleTimeAllowsOnlyAShortBurstAndSendsNoReport) {
  Client& client = add_client({.iops = 1000}, 8);
  runtime_.run_for(1s);
  client.load.cancel_all();
  runtime_.run_for(2s);
  query_count_ = 0;
  runtime_.run_for(1min);
  EXPECT_EQ(query_count_, 0U);
  client.load.spawn(send_requests(client, 100us, 0));
  EXPECT_NEAR(measure_rate(2s), 1050, 5);
}

TEST_F(VolumeLimiterTest, RemovalOfTheLimitReleasesWaitingRequests) {
  Client& client = add_client({.bytes_per_second = kBlockSize}, 8, 1h, 32 * kMiB);
  runtime_.run_for(1s);
  EXPECT_EQ(client.request_count, 1);
  client.limiter.set_limits({});
  runtime_.run_for(1ms);
  EXPECT_EQ(client.request_count, 8);
}

TEST_F(VolumeLimiterTest, BusyClientsDivideWhatALightOneLeaves) {
  const VolumeLimits limits{.iops = 1000};
  const Client& light = add_client(limits, 1, 10ms);
  const Client& deep = add_client(limits, 32);
  Client& shallow = add_client(limits, 1);
  EXPECT_NEAR(measure_rate(), 1000, 50);
  EXPECT_NEAR(measure_rate(), 1000, 10);
  EXPECT_NEAR(light.request_count, 100, 1);
  EXPECT_NEAR(deep.request_count, 450, 10);

  is_controller_down_ = true;
  EXPECT_NEAR(measure_rate(), 1000, 10);
  is_controller_down_ = false;
  shallow.load.cancel_all();
  EXPECT_NEAR(measure_rate(), 1000, 50);
}

TEST_F(VolumeLimiterTest, BackgroundClientGetsWhatTheOthersLeaveAndAtLeastATenth) {
  const VolumeLimits limits{.iops = 1000};
  Client& backup = add_client(limits, 0);
  backup.is_background = true;
  backup.load.spawn(send_requests(backup, 100us, 0));
  Client& application = add_client(limits, 7, 10ms);
  EXPECT_NEAR(measure_rate(), 1000, 50);
  EXPECT_NEAR(measure_rate(), 1000, 10);
  EXPECT_NEAR(application.request_count, 700, 10);

  application.load.spawn(send_requests(application, 100us, 0));
  EXPECT_NEAR(measure_rate(), 1000, 50);
  EXPECT_NEAR(measure_rate(), 1000, 10);
  EXPECT_NEAR(backup.request_count, 100, 10);
}

}  // namespace
}  // namespace evac::volume_limiter_test
