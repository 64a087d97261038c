#include <gtest/gtest.h>

#include "messages.h"
#include "nbd/transmission.h"
#include "runtime/event_loop.h"
#include "support/expected_failure.h"
#include "support/memory_volume.h"
#include "support/scripted_stream.h"

namespace evac::nbd::connection_order_test {
namespace {

struct TestConnection {
  ScriptedStream stream;
  bool has_shut_down = false;
  /// The peer answers output with a reset.
  bool is_closed = false;
  size_t acknowledged_bytes = 0;
  std::optional<Result<void>> result;
};

class ConnectionOrderTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto group = std::make_shared<WriteOrder::Group>();
    for (TestConnection* connection : {&first, &second}) {
      const auto get_progress = [connection] {
        const size_t written_bytes = connection->stream.output.size();
        if (!connection->is_closed) connection->acknowledged_bytes = written_bytes;
        return SendProgress{written_bytes, connection->acknowledged_bytes,
                            written_bytes > connection->acknowledged_bytes};
      };
      tasks_.spawn(internal::store_result(
          serve_requests(connection->stream, volume, {},
                         {[connection] { return connection->has_shut_down; }, budget, get_progress,
                          std::make_unique<WriteOrder>(group)}),
          connection->result));
    }
    run_until([&] { return !loop_.has_ready(); });
  }

  void run_until(const std::function<bool()>& predicate) {
    while (loop_.has_ready() || !predicate()) loop_.run_round();
  }

  /// Returns the error number of the next reply.
  uint32_t receive_reply(TestConnection& connection) {
    const std::string& output = connection.stream.output;
    const size_t start = output.size() / sizeof(SimpleReply) * sizeof(SimpleReply);
    run_until([&] { return output.size() >= start + sizeof(SimpleReply); });
    std::string bytes = output.substr(start);
    const auto reply = take_message<SimpleReply>(bytes);
    EXPECT_EQ(reply.magic, kSimpleReplyMagic);
    return reply.error;
  }

  uint32_t write_byte(TestConnection& connection, uint64_t offset, char value) {
    connection.stream.append_input(encode_request(Command::write, offset, 1) + value);
    return receive_reply(connection);
  }

 private:
  EventLoop loop_;

 protected:
  MemoryVolume volume{8 * kMiB};
  std::shared_ptr<MemoryBudget> budget = std::make_shared<MemoryBudget>(kConnectionMemoryLimit);
  TestConnection first;
  TestConnection second;

 private:
  TaskScope tasks_;
};

TEST_F(ConnectionOrderTest, OpenConnectionsOverwriteEachOther) {
  for (char value = 'a'; value <= 'h'; ++value) {
    EXPECT_EQ(write_byte(value % 2 == 0 ? first : second, 0, value), 0);
    EXPECT_EQ(volume.bytes[0], static_cast<std::byte>(value));
  }
}

TEST_F(ConnectionOrderTest, BacklogOfClosedConnectionChangesOnlyRangesWithoutLaterWrite) {
  ASSERT_EQ(write_byte(first, 0, 'o'), 0);
  first.is_closed = true;
  ASSERT_EQ(write_byte(second, 0, 'l'), 0);
  EXPECT_EQ(write_byte(first, 0, 'a'), EIO);
  EXPECT_EQ(write_byte(first, 1, 'a'), 0);
  EXPECT_EQ(write_byte(first, 0, 'a'), EIO);
  EXPECT_EQ(volume.bytes[0], std::byte{'l'});
}

TEST_F(ConnectionOrderTest, AcknowledgedReplyOrdersClosedConnectionAfterEarlierWritesOnly) {
  ASSERT_EQ(write_byte(second, 0, 'o'), 0);
  first.stream.append_input(encode_request(Command::flush));
  ASSERT_EQ(receive_reply(first), 0);
  first.acknowledged_bytes = first.stream.output.size();
  first.is_closed = true;
  ASSERT_EQ(write_byte(second, 1, 'l'), 0);
  EXPECT_EQ(write_byte(first, 0, 'n'), 0);
  EXPECT_EQ(write_byte(first, 1, 'a'), EIO);
  EXPECT_EQ(volume.bytes[0], std::byte{'n'});
  EXPECT_EQ(volume.bytes[1], std::byte{'l'});
}

TEST_F(ConnectionOrderTest, WriteWithoutPrefixBytesWaitsForTheNextReply) {
  constexpr uint64_t kPrefixSize = 6;
  ASSERT_EQ(write_byte(first, 0, 'o'), 0);
  Signal recovered;
  size_t waiting_count = 0;
  volume.before_request = [&](uint64_t offset) -> Task<Result<void>> {
    if (offset < kPrefixSize && volume.bytes[offset] == std::byte{'l'}) {
      ++waiting_count;
      co_await recovered.wait();
    }
    co_return {};
  };
  const auto has_prefix_bytes = [&] {
    return first.stream.output.size() % sizeof(SimpleReply) < kPrefixSize;
  };
  for (uint64_t offset = 0; has_prefix_bytes(); ++offset) {
    ASSERT_EQ(write_byte(second, offset, 'l'), 0);
    first.stream.append_input(encode_request(Command::write, offset, 1) + 'n');
    run_until([&] { return waiting_count > offset; });
  }
  ASSERT_EQ(write_byte(second, kBlockSize, 'l'), 0);
  first.stream.append_input(encode_request(Command::write, kBlockSize, 1) + 'n');
  run_until([] { return true; });
  EXPECT_EQ(first.stream.output.size(), sizeof(SimpleReply) + kPrefixSize);
  recovered.notify_all();
  run_until(
      [&] { return first.stream.output.size() == (waiting_count + 2) * sizeof(SimpleReply); });
  EXPECT_EQ(volume.bytes[kBlockSize], std::byte{'n'});
}

TEST_F(ConnectionOrderTest, WriteWithoutPrefixBytesFailsIfNoReplyIsDue) {
  // The first writes of other connections make the volume probe this one too, beside its read.
  Signal recovered;
  volume.before_request = [&](uint64_t offset) -> Task<Result<void>> {
    if (offset == kBlockSize) co_await recovered.wait();
    co_return {};
  };
  second.stream.append_input(encode_request(Command::read, kBlockSize, 1));
  run_until([] { return true; });
  TaskScope probes;
  std::optional<bool> is_open = true;
  const WriteGate gate = volume.write_gate;
  while (*is_open) {
    is_open.reset();
    probes.spawn(internal::store_result(gate.probe_peer(), is_open));
    run_until([&] { return is_open.has_value(); });
  }
  ASSERT_EQ(write_byte(first, 0, 'l'), 0);
  EXPECT_EQ(write_byte(second, 0, 'a'), EIO);
  EXPECT_EQ(write_byte(second, 0, 'n'), 0);
}

TEST_F(ConnectionOrderTest, ProbeSendsNothingOnAConnectionWithoutARequest) {
  TaskScope probes;
  std::optional<bool> is_open;
  probes.spawn(internal::store_result(volume.write_gate.probe_peer(), is_open));
  run_until([&] { return is_open.has_value(); });
  EXPECT_EQ(second.stream.output, "");
}

TEST_F(ConnectionOrderTest, DetectionSendsAByteOnlyWhileRequestsAreUnread) {
  Signal recovered;
  volume.before_request = [&](uint64_t) -> Task<Result<void>> {
    co_await recovered.wait();
    co_return {};
  };
  TaskScope detections;
  for (const size_t expected_size : {0, 1}) {
    const size_t request_count = expected_size == 0 ? 1 : kConnectionMemoryLimit / kBlockSize;
    for (size_t index = 0; index < request_count; ++index)
      second.stream.append_input(encode_request(Command::read, 0, 1));
    run_until([] { return true; });
    detections.spawn(volume.write_gate.detect_closed_peer());
    run_until([] { return true; });
    EXPECT_EQ(second.stream.output.size(), expected_size);
  }
}

TEST_F(ConnectionOrderTest, FlushWaitsForTheDroppedWriteOfAClosedConnection) {
  ASSERT_EQ(write_byte(second, 0, 'l'), 0);
  first.is_closed = first.has_shut_down = true;
  second.stream.append_input(encode_request(Command::flush));
  run_until([] { return true; });
  ASSERT_EQ(second.stream.output.size(), sizeof(SimpleReply));
  first.stream.append_input(encode_request(Command::write, 0, 1) + 'a' +
                            encode_request(Command::disconnect));
  EXPECT_EQ(receive_reply(second), EIO);
}

TEST_F(ConnectionOrderTest, FlushContinuesIfAClosedConnectionEndsWithoutDisconnect) {
  first.has_shut_down = true;
  second.stream.append_input(encode_request(Command::flush));
  run_until([] { return true; });
  first.stream.append_input(std::string(sizeof(Request), 'x'));
  EXPECT_EQ(receive_reply(second), 0);
}

TEST_F(ConnectionOrderTest, FlushesOfClosedConnectionsDoNotWaitForEachOther) {
  for (TestConnection* connection : {&first, &second}) {
    connection->has_shut_down = true;
    connection->stream.append_input(encode_request(Command::flush) +
                                    encode_request(Command::disconnect));
  }
  run_until([] { return true; });
  EXPECT_TRUE(first.result && second.result);
}

TEST_F(ConnectionOrderTest, UnacknowledgedReplyProvesNothing) {
  first.is_closed = true;
  ASSERT_EQ(write_byte(second, 0, 'l'), 0);
  first.stream.append_input(encode_request(Command::flush));
  ASSERT_EQ(receive_reply(first), 0);
  EXPECT_EQ(write_byte(first, 0, 'a'), EIO);
}

TEST_F(ConnectionOrderTest, OnlyWriteDroppedBeforeDisconnectFailsOneFlushOfSibling) {
  const auto flush_second = [&] {
    second.stream.append_input(encode_request(Command::flush));
    return receive_reply(second);
  };
  first.is_closed = true;
  ASSERT_EQ(write_byte(second, 0, 'l'), 0);
  ASSERT_EQ(write_byte(first, 0, 'a'), EIO);
  EXPECT_EQ(flush_second(), 0);
  first.stream.append_input(encode_request(Command::disconnect));
  run_until([&] { return first.result.has_value(); });
  EXPECT_EQ(flush_second(), EIO);
  EXPECT_EQ(flush_second(), 0);
}

TEST_F(ConnectionOrderTest, FlushReportsTheFailedFirstWriteOfAClosedConnection) {
  volume.acquisition_result = make_error(ErrorCode::unavailable, "write dropped");
  first.is_closed = true;
  ASSERT_EQ(write_byte(first, 0, 'a'), EIO);
  first.stream.append_input(encode_request(Command::disconnect));
  run_until([&] { return first.result.has_value(); });
  second.stream.append_input(encode_request(Command::flush));
  EXPECT_EQ(receive_reply(second), EIO);
}

TEST_F(ConnectionOrderTest, FlushReportsNoErrorThatItsConnectionHasReceived) {
  volume.acquisition_result = make_error(ErrorCode::unavailable, "no controller");
  ASSERT_EQ(write_byte(first, 0, 'a'), EIO);
  first.acknowledged_bytes = first.stream.output.size();
  first.is_closed = true;
  first.stream.append_input(encode_request(Command::flush) + encode_request(Command::disconnect));
  run_until([&] { return first.result.has_value(); });
  second.stream.append_input(encode_request(Command::flush));
  EXPECT_EQ(receive_reply(second), 0);
}

TEST_F(ConnectionOrderTest, FlushWaitsForNoReadOfAClosedConnection) {
  volume.before_request = [](uint64_t offset) -> Task<Result<void>> {
    if (offset == kMiB) co_await sleep_until(TimePoint::max());
    co_return {};
  };
  first.has_shut_down = true;
  first.stream.append_input(encode_request(Command::read, kMiB, 1) +
                            encode_request(Command::disconnect));
  second.stream.append_input(encode_request(Command::flush));
  run_until([] { return true; });
  EXPECT_EQ(second.stream.output.size(), sizeof(SimpleReply));
}

TEST_F(ConnectionOrderTest, ReadWaitsForAWriteOnlyIfItsSocketCanBeClosed) {
  Signal write_resumed;
  bool has_write_started = false;
  volume.before_request = [&](uint64_t offset) -> Task<Result<void>> {
    has_write_started = true;
    if (offset == 0) co_await write_resumed.wait();
    co_return {};
  };
  first.stream.append_input(encode_request(Command::write, 0, 2) + "aa");
  run_until([&] { return has_write_started; });
  const std::string& output = second.stream.output;
  constexpr size_t kReplySize = sizeof(SimpleReply) + 1;
  second.stream.append_input(encode_request(Command::read, 1, 1));
  run_until([&] { return output.size() == kReplySize; });
  EXPECT_EQ(output.back(), '\0');

  first.is_closed = true;
  second.stream.append_input(encode_request(Command::read, 1, 1));
  run_until([] { return true; });
  write_resumed.notify_all();
  run_until([&] { return output.size() == 2 * kReplySize; });
  EXPECT_EQ(output.back(), 'a');
}

// The gateway receives the same if the write follows the read, and then it must take effect.
TEST_F(ConnectionOrderTest, RetransmittedWriteBeforeDisconnectChangesNoLaterRead) {
  ASSERT_EQ(write_byte(first, 0, 'o'), 0);
  first.is_closed = true;
  second.stream.append_input(encode_request(Command::read, 0, 1));
  run_until([&] { return second.stream.output.size() > sizeof(SimpleReply); });
  ASSERT_EQ(second.stream.output.back(), 'o');
  first.has_shut_down = true;
  first.stream.append_input(encode_request(Command::write, 0, 1) + 'a' +
                            encode_request(Command::disconnect));
  run_until([&] { return first.result.has_value(); });
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(volume.bytes[0], std::byte{'o'}));
}

TEST_F(ConnectionOrderTest, ReadWaitsForTheUnparsedWriteOfAClosedConnection) {
  first.has_shut_down = true;
  second.stream.append_input(encode_request(Command::read, 0, 1));
  run_until([] { return true; });
  first.stream.append_input(encode_request(Command::write, 0, 1) + 'a' +
                            encode_request(Command::disconnect));
  run_until([&] { return second.stream.output.size() > sizeof(SimpleReply); });
  EXPECT_EQ(second.stream.output.back(), 'a');
}

TEST_F(ConnectionOrderTest, ManyLaterWritesStayProtected) {
  ASSERT_EQ(write_byte(first, 0, 'o'), 0);
  first.is_closed = true;
  for (uint64_t offset = 0; offset < 20'000; offset += 2) {
    ASSERT_EQ(write_byte(second, offset, 'l'), 0);
  }
  EXPECT_EQ(write_byte(first, 2, 'a'), EIO);
}

TEST_F(ConnectionOrderTest, WriteWaitsForOverlappingTrimOfAnotherConnection) {
  Signal trim_resumed;
  bool has_trim_started = false;
  volume.before_request = [&](uint64_t offset) -> Task<Result<void>> {
    has_trim_started = true;
    if (offset == 0) co_await trim_resumed.wait();
    co_return {};
  };
  first.stream.append_input(encode_request(Command::trim, 0, kMiB) +
                            encode_request(Command::disconnect));
  run_until([&] { return has_trim_started; });
  second.stream.append_input(encode_request(Command::write, 1, 1) + "l");
  EXPECT_EQ(write_byte(second, kMiB, 'x'), 0);
  trim_resumed.notify_all();
  run_until([&] { return second.stream.output.size() == 2 * sizeof(SimpleReply); });
  EXPECT_EQ(volume.bytes[1], std::byte{'l'});
}

TEST_F(ConnectionOrderTest, ReadsWaitForOverlappingWritesOfAClosedConnection) {
  // The last of them wait for memory.
  constexpr size_t kRequestCount = 2000;
  Signal writes_resumed;
  bool is_paused = true;
  volume.before_request = [&](uint64_t offset) -> Task<Result<void>> {
    if (is_paused && offset % 2 == 0) co_await writes_resumed.wait();
    co_return {};
  };
  for (size_t index = 0; index < kRequestCount; ++index) {
    first.stream.append_input(encode_request(Command::write, 2 * index, 2) + "nn");
  }
  first.stream.append_input(encode_request(Command::disconnect));
  first.has_shut_down = true;
  run_until([] { return true; });
  for (const uint64_t offset : {size_t{1}, 2 * kRequestCount - 1, 2 * kRequestCount + 1}) {
    second.stream.append_input(encode_request(Command::read, offset, 1));
  }
  run_until([] { return true; });
  const std::string& output = second.stream.output;
  constexpr size_t kReplySize = sizeof(SimpleReply) + 1;
  EXPECT_EQ(output.size(), kReplySize);
  is_paused = false;
  writes_resumed.notify_all();
  run_until([&] { return output.size() == 3 * kReplySize; });
  EXPECT_EQ(output[2 * kReplySize - 1], 'n');
  EXPECT_EQ(output.back(), 'n');
}

TEST_F(ConnectionOrderTest, DisconnectCompletesMoreRequestsThanFitInMemory) {
  constexpr size_t kRequestCount = 3000;
  volume.before_request = [&](uint64_t) -> Task<Result<void>> {
    co_await volume.write_gate();
    co_return {};
  };
  for (size_t offset = 0; offset < kRequestCount; ++offset) {
    second.stream.append_input(encode_request(Command::write, offset, 1) + "n");
  }
  second.stream.append_input(encode_request(Command::disconnect));
  second.has_shut_down = true;
  run_until([&] { return second.result.has_value(); });
  EXPECT_EQ(std::ranges::count(volume.bytes, std::byte{'n'}), kRequestCount);
  EXPECT_EQ(volume.close_count, 1);
}

TEST_F(ConnectionOrderTest, PayloadOfCancelledWriteCountsUntilItIsFreed) {
  volume.after_request = []() -> Task<void> { co_await sleep_until(TimePoint::max()); };
  volume.retains_payload = true;
  first.stream.append_input(encode_request(Command::write, 0, 8 * kMiB) +
                            std::string(8 * kMiB, 'a'));
  run_until([&] { return volume.bytes[0] == std::byte{'a'}; });
  first.stream.close_input();
  run_until([&] { return first.result.has_value(); });
  ASSERT_FALSE(budget->try_acquire(kConnectionMemoryLimit));
  volume.retained_payload = {};
  EXPECT_TRUE(budget->try_acquire(kConnectionMemoryLimit));
}

TEST(WriteOrderTest, ProbesBeforeTheFirstWriteUnlessTheVolumeProbesForEach) {
  EventLoop loop;
  for (const bool is_shared : {false, true}) {
    MemoryVolume volume(kBlockSize, is_shared);
    WriteOrder order;
    size_t probe_count = 0;
    order.get_peer_probe().set_transport(
        {.get_send_progress = [&] { return SendProgress{probe_count, probe_count}; },
         .count_prefix_bytes = [] { return 1; },
         .try_send_prefix_byte = [&] { return ++probe_count > 0; }});
    for (size_t write_count = 1; write_count <= 3; ++write_count) {
      EXPECT_TRUE(loop.run(order.run_write(volume, 0, 1, volume.write_zeroes(0, 1))));
      EXPECT_EQ(probe_count, is_shared ? 0 : 1);
    }
  }
}

TEST(WriteOrderTest, ProbesBeforeAWriteToARangeThatASiblingHasRead) {
  EventLoop loop;
  MemoryVolume volume(kBlockSize);
  const auto group = std::make_shared<WriteOrder::Group>();
  WriteOrder writing(group);
  WriteOrder reading(group);
  size_t probe_count = 0;
  writing.get_peer_probe().set_transport(
      {.get_send_progress = [&] { return SendProgress{probe_count, probe_count}; },
       .count_prefix_bytes = [] { return 1; },
       .try_send_prefix_byte = [&] { return ++probe_count > 0; }});
  const auto count_probes = [&](uint64_t offset) {
    const size_t previous_count = probe_count;
    EXPECT_TRUE(loop.run(writing.run_write(volume, offset, 1, volume.write_zeroes(offset, 1))));
    return probe_count - previous_count;
  };
  ASSERT_EQ(count_probes(0), 1);
  loop.run(reading.order_read(volume, 1, 1));
  EXPECT_EQ(count_probes(0), 0);
  EXPECT_EQ(count_probes(1), 1);
}

}  // namespace
}  // namespace evac::nbd::connection_order_test
