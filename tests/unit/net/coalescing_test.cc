#include "rpc_fixture.h"

namespace evac {
namespace {

class HintCountingStream final : public Stream {
 public:
  HintCountingStream(std::unique_ptr<Stream> inner, size_t& hint_count)
      : inner_(std::move(inner)), hint_count_(hint_count) {}

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
    return inner_->read_some(buffers);
  }
  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
    return inner_->write_some(buffers);
  }
  void coalesce_events() override {
    ++hint_count_;
    inner_->coalesce_events();
  }

 private:
  std::unique_ptr<Stream> inner_;
  size_t& hint_count_;
};

class HintCountingListener final : public Listener {
 public:
  HintCountingListener(std::unique_ptr<Listener> inner, size_t& hint_count)
      : inner_(std::move(inner)), hint_count_(hint_count) {}

  Task<std::unique_ptr<Stream>> accept() override {
    co_return std::make_unique<HintCountingStream>(co_await inner_->accept(), hint_count_);
  }

 private:
  std::unique_ptr<Listener> inner_;
  size_t& hint_count_;
};

class CoalescingTest : public RpcFixture, public Network {
 public:
  Task<Result<std::unique_ptr<Stream>>> connect(std::string server_address) override {
    return tcp.connect(std::move(server_address));
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& server_address) override {
    return std::make_unique<HintCountingListener>(tcp.listen(server_address).value(), hint_count);
  }

 protected:
  CoalescingTest() { start_server(*this); }

  void saturate_client() {
    SaturationDetector& detector = loop.get_saturation_detector().emplace();
    const TimePoint start_time = get_now() + 1h;
    for (int index = 0; index < 1000; ++index) {
      detector.record_request(start_time + index * 60us, 2ms);
    }
  }

  void send_burst() {
    const auto call = [&](size_t /*index*/) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await client.call(EchoRequest{}));
      co_return {};
    };
    EXPECT_TRUE(loop.run(run_concurrently(64, 64, call)));
  }

  bool send_bursts_until_hint() {
    const size_t initial_count = hint_count;
    return run_until(loop, [&] {
      send_burst();
      return hint_count > initial_count;
    });
  }

  size_t hint_count = 0;
  RpcClient client{*this, address};
};

TEST_F(CoalescingTest, OnlyASaturatedClientSendsHints) {
  send_burst();
  send_burst();
  EXPECT_EQ(hint_count, 0);
  saturate_client();
  EXPECT_TRUE(send_bursts_until_hint());
}

TEST_F(CoalescingTest, ConnectionWorksDuringAndAfterCoalescing) {
  saturate_client();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(send_bursts_until_hint());
    expect_echoes(client);
    run_for(loop, 2 * kCoalescingDuration);
    EXPECT_TRUE(loop.run(client.call(EchoRequest{})));
  }
}

}  // namespace
}  // namespace evac
