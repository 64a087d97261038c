// A request of the library has one deadline.

#include "client/attempt_limiter.h"
#include "client/volume_handle.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::request_deadline_test {
namespace {

class RequestDeadlineTest : public ScriptedGatewaysTest {
 protected:
  static constexpr Duration kIoTimeout = 400ms;
  static constexpr uint64_t kBlockCount = 512;
  static constexpr uint64_t kVolumeSize = kBlockCount * kBlockSize;
  /// A write of the whole volume takes 1.5 s.
  static constexpr double kSlowBandwidth = 64 * kMiB;

  void run_library(const std::function<Task<Result<void>>(Connection)>& script) {
    run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
      extent = {EVAC_CO_TRY(co_await create_volume(gateway, "volume", kVolumeSize)).id, 0};
      co_await sleep_for(kStartTime);
      VolumeClient library(*client_network, {.controllers = cluster.get_controller_addresses(),
                                             .io_timeout = io_timeout,
                                             .has_request_deadlines = has_request_deadlines});
      co_return co_await script(co_await connect(library, "a"));
    });
  }

  static Task<Result<void>> read_bytes(Connection volume, uint64_t offset, size_t length) {
    EVAC_CO_TRY(co_await volume->read(offset, length));
    co_return {};
  }

  static Task<Result<void>> write_each_block(Connection volume) {
    co_return co_await run_concurrently(kBlockCount, kBlockCount, [&](size_t index) {
      return volume->write(index * kBlockSize, make_block(2));
    });
  }

  Duration io_timeout = kIoTimeout;
  bool has_request_deadlines = true;
};

TEST_F(RequestDeadlineTest, EveryRequestEndsAtItsDeadlineInAPartition) {
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    for (const auto* machines : {&cluster.get_controllers(), &cluster.get_servers()}) {
      for (const Machine& machine : *machines) fabric.block_link(machine.get_host(), "client");
    }
    Duration longest_duration{};
    EVAC_CO_TRY(co_await run_concurrently(
        kBlockCount, kBlockCount, [&](size_t index) -> Task<Result<void>> {
          const TimePoint start_time = get_now();
          const uint64_t offset = index * kBlockSize;
          std::array requests = {read_bytes(volume, offset, kBlockSize),
                                 volume->write(offset, make_block(2)),
                                 volume->write(offset, make_block(2).slice(0, 512)),
                                 volume->write_zeroes(offset, kBlockSize)};
          const Result<void> result = co_await requests[index % requests.size()];
          EXPECT_TRUE(!result && result.error().code == ErrorCode::timeout);
          EXPECT_GE(get_now() - start_time, kIoTimeout);
          longest_duration = std::max(longest_duration, get_now() - start_time);
          co_return {};
        }));
    EXPECT_LE(longest_duration / 1ms, 445);
    co_return {};
  });
}

TEST_F(RequestDeadlineTest, QueuesAndLargeRequestsThatAdvanceDoNotTimeOut) {
  run_library([&](Connection volume) -> Task<Result<void>> {
    const Buffer data = Buffer::copy_from(std::vector(kVolumeSize, std::byte{1}));
    EVAC_CO_TRY(co_await volume->write(0, data));
    fabric.limit_bandwidth("client", 64 * kMiB);
    TimePoint start_time = get_now();
    const auto expect_longer_than_timeout = [&] {
      EXPECT_GT(get_now() - std::exchange(start_time, get_now()), kIoTimeout * 11 / 10);
    };
    EVAC_CO_TRY(co_await run_concurrently(kBlockCount, kBlockCount, [&](size_t index) {
      return read_bytes(volume, index * kBlockSize, kBlockSize);
    }));
    expect_longer_than_timeout();
    EVAC_CO_TRY(co_await read_bytes(volume, 0, kVolumeSize));
    expect_longer_than_timeout();
    fabric.limit_bandwidth("client", kReplicaCount * 64 * kMiB);
    EVAC_CO_TRY(co_await volume->write(0, data));
    expect_longer_than_timeout();
    EVAC_CO_TRY(co_await write_each_block(volume));
    expect_longer_than_timeout();
    co_return {};
  });
}

TEST_F(RequestDeadlineTest, WritesThatWaitForMemoryTimeOutOnlyIfTheQueueStops) {
  constexpr size_t kWriteCount = VolumeHandle::kMaximumCopiedBytes / kVolumeSize + 2;
  run_library([&](Connection volume) -> Task<Result<void>> {
    auto& handle = dynamic_cast<VolumeHandle&>(*volume);
    const std::vector source(kVolumeSize, std::byte{1});
    fabric.limit_bandwidth("client", kReplicaCount * 64 * kMiB);
    EVAC_CO_TRY(co_await run_concurrently(kWriteCount, kWriteCount,
                                          [&](size_t) { return handle.write_copy(0, source); }));
    for (const Machine& server : cluster.get_servers())
      fabric.block_link(server.get_host(), "client");
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(
        co_await run_concurrently(kWriteCount, kWriteCount, [&](size_t) -> Task<Result<void>> {
          EXPECT_FALSE(co_await handle.write_copy(0, source));
          co_return {};
        }));
    EXPECT_LE(get_now() - start_time, kIoTimeout * 11 / 10);
    co_return {};
  });
}

TEST_F(RequestDeadlineTest, SecondWriteToABlockDoesNotTimeOutBehindLaterWrites) {
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    fabric.limit_bandwidth("client", kSlowBandwidth);
    co_return co_await run_concurrently(2, 2, [&](size_t index) -> Task<Result<void>> {
      if (index == 0) co_return co_await volume->write(0, make_block(1));
      co_await sleep_for(1ms);
      co_return co_await write_each_block(volume);
    });
  });
}

TEST_F(RequestDeadlineTest, FirstWriteDoesNotTimeOutBehindTheWritesThatHaveOvertakenIt) {
  run_library([&](Connection volume) -> Task<Result<void>> {
    fabric.limit_bandwidth("client", kSlowBandwidth);
    bool is_first_call = true;
    volume->set_write_gate({[&]() -> Task<void> {
      if (std::exchange(is_first_call, false)) co_await sleep_for(kIoTimeout / 2);
    }});
    co_return co_await run_concurrently(kBlockCount, kBlockCount, [&](size_t index) {
      return volume->write(index * kBlockSize, make_block(2));
    });
  });
}

TEST_F(RequestDeadlineTest, LaterPartsOfALargeRequestDoNotTimeOutBehindLaterRequests) {
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_each_block(volume));
    fabric.limit_bandwidth("client", 128 * kMiB);
    co_return co_await run_concurrently(8, 8,
                                        [&](size_t) { return read_bytes(volume, 0, kVolumeSize); });
  });
}

TEST_F(RequestDeadlineTest, FullQueueStopsTimingOutAfterAnOutage) {
  io_timeout = 1s;
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    fabric.limit_bandwidth("client", kSlowBandwidth);
    std::map<bool, size_t> result_counts;
    const auto repeat_write = [&](uint64_t offset) -> Task<void> {
      const Buffer block = make_block(2);
      while (true) ++result_counts[(co_await volume->write(offset, block)).has_value()];
    };
    TaskScope writers;
    for (uint64_t offset = 0; offset < kVolumeSize; offset += kBlockSize) {
      writers.spawn(repeat_write(offset));
    }
    for (const Duration outage_duration : {700ms, 1700ms}) {
      for (Machine& server : cluster.get_servers()) server.pause_process();
      co_await sleep_for(outage_duration);
      for (Machine& server : cluster.get_servers()) server.resume_process();
      co_await sleep_for(2 * io_timeout);
      result_counts.clear();
      co_await sleep_for(2 * io_timeout);
      EXPECT_EQ(result_counts[false], 0);
      EXPECT_GE(result_counts[true], kBlockCount);
    }
    co_return {};
  });
}

TEST_F(RequestDeadlineTest, OutageBelowTheTimeoutFailsNoWriteOfAFullQueue) {
  io_timeout = 2s;
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    for (const auto& [disk, record] : map.get_disks())
      cluster.inject_faults(get_slot(disk), {.latency = 100ms});
    const auto run_outage = [&]() -> Task<void> {
      co_await sleep_for(io_timeout / 4);
      for (Machine& server : cluster.get_servers()) server.pause_process();
      co_await sleep_for(io_timeout * 8 / 10);
      for (Machine& server : cluster.get_servers()) server.resume_process();
    };
    TaskScope outage;
    outage.spawn(run_outage());
    co_return co_await write_each_block(volume);
  });
}

TEST_F(RequestDeadlineTest, WritesThatFollowTimeoutsOfTheirBlocksWaitWhileTheQueueAdvances) {
  io_timeout = 1s;
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    fabric.limit_bandwidth("client", kSlowBandwidth);
    const auto write_during_outage = [&]() -> Task<void> {
      for (Machine& server : cluster.get_servers()) server.pause_process();
      std::ignore = co_await run_concurrently(
          kBlockCount, kBlockCount, [&](size_t index) -> Task<Result<void>> {
            EXPECT_FALSE(co_await volume->write(index * kBlockSize, make_block(1)));
            co_return {};
          });
      for (Machine& server : cluster.get_servers()) server.resume_process();
    };
    TaskScope outage;
    outage.spawn(write_during_outage());
    co_await sleep_for(io_timeout - 10ms);
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await write_each_block(volume));
    EXPECT_GT(get_now() - start_time, io_timeout * 11 / 10);
    co_return {};
  });
}

TEST_F(RequestDeadlineTest, QueueWithoutRequestDeadlinesTimesOutOnlyOnceItStopsAdvancing) {
  has_request_deadlines = false;
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    fabric.limit_bandwidth("client", kSlowBandwidth);
    const TimePoint outage_time = get_now() + 2 * kIoTimeout;
    const auto start_outage = [&]() -> Task<void> {
      co_await sleep_for(outage_time - get_now());
      for (Machine& server : cluster.get_servers()) server.pause_process();
    };
    TaskScope outage;
    outage.spawn(start_outage());
    std::vector<int64_t> failure_times_ms;
    EVAC_CO_TRY(co_await run_concurrently(
        kBlockCount, kBlockCount, [&](size_t index) -> Task<Result<void>> {
          if (!co_await volume->write(index * kBlockSize, make_block(2))) {
            failure_times_ms.push_back((get_now() - outage_time) / 1ms);
          }
          co_return {};
        }));
    EXPECT_GT(failure_times_ms.size(), 2 * AttemptLimiter::kBaseLimit);
    // The writes in flight have started up to 190 ms before the outage: the link takes that long
    // for three copies of AttemptLimiter::kBaseLimit blocks.
    EXPECT_THAT(failure_times_ms,
                testing::Each(testing::AllOf(testing::Ge(210), testing::Le(445))));
    co_return {};
  });
}

TEST_F(RequestDeadlineTest, PauseOfTheProcessDoesNotEndARequest) {
  run_library([&](Connection volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    bool is_reading = false;
    std::optional<int> value;
    Machine host(simulator, fabric, "paused", [&](Network& network) -> Task<void> {
      VolumeClient library(network, {.controllers = cluster.get_controller_addresses(),
                                     .io_timeout = kIoTimeout,
                                     .has_request_deadlines = true});
      const Connection reader = co_await connect(library, "b", true);
      fabric.limit_bandwidth("paused", kMiB);
      is_reading = true;
      value = co_await read_block(reader);
    });
    while (!is_reading) co_await sleep_for(1ms);
    host.pause_process();
    EXPECT_EQ(value, std::nullopt);
    co_await sleep_for(5s);
    host.resume_process();
    while (!value) co_await sleep_for(1ms);
    EXPECT_EQ(value, 1);
    co_return {};
  });
}

TEST_F(RequestDeadlineTest, FirstWriteThatTimesOutIsNotSentLater) {
  run_library([&](Connection volume) -> Task<Result<void>> {
    stop_controllers();
    EXPECT_FALSE(co_await volume->write(0, make_block(1)));
    start_controllers();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await volume->write(kBlockSize, make_block(2)));
    EXPECT_EQ(co_await read_block(volume), 0);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::request_deadline_test
