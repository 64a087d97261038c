#include "nbd/transmission.h"

#include <gmock/gmock.h>

#include "messages.h"
#include "nbd/extent_read_queues.h"
#include "runtime/event_loop.h"
#include "support/expected_failure.h"
#include "support/memory_volume.h"
#include "support/scripted_stream.h"

namespace evac::nbd::transmission_test {
namespace {

using testing::HasSubstr;

constexpr uint64_t kVolumeSize = 40 * kMiB;
constexpr SessionFeatures kAllFeatures{.has_structured_replies = true,
                                       .has_allocation_context = true};

class TransmissionTest : public testing::Test {
 protected:
  void start_session(const SessionFeatures& features = {}, bool is_shared = false) {
    volume = std::make_unique<MemoryVolume>(kVolumeSize, is_shared);
    tasks_.spawn(internal::store_result(serve_requests(stream, *volume, features), result));
  }

  void run_until_idle() {
    while (loop_.has_ready()) loop_.run_round();
  }

  std::string exchange_bytes(const std::string& input) {
    stream.append_input(input);
    run_until_idle();
    return std::exchange(stream.output, {});
  }

  uint32_t get_simple_error(const std::string& input) {
    std::string output = exchange_bytes(input);
    EXPECT_EQ(output.size(), sizeof(SimpleReply));
    return take_message<SimpleReply>(output).error;
  }

  /// Requests at offset 0 wait for `released`.
  void hold_first_block() {
    volume->before_request = [this](uint64_t offset) -> Task<Result<void>> {
      if (offset == 0) co_await released.wait();
      co_return {};
    };
  }

 private:
  EventLoop loop_;

 protected:
  ScriptedStream stream;
  std::unique_ptr<MemoryVolume> volume;
  Signal released;
  std::optional<Result<void>> result;

 private:
  TaskScope tasks_;
};

TEST_F(TransmissionTest, ReadsBackUnalignedWriteAcrossBlocks) {
  start_session();
  EXPECT_EQ(get_simple_error(encode_request(Command::write, kBlockSize - 2, 5, kFuaFlag) + "hello"),
            0);
  EXPECT_EQ(exchange_bytes(encode_request(Command::read, kBlockSize - 3, 7)),
            encode(SimpleReply{.cookie = 7}) + std::string("\0hello\0", 7));
}

TEST_F(TransmissionTest, SendsStructuredReadAsOneFinalChunk) {
  start_session(kAllFeatures);
  constexpr uint32_t kLength = 3 * kBlockSize;
  EXPECT_EQ(exchange_bytes(encode_request(Command::read, 512, kLength, kDoNotFragmentFlag)),
            encode(ChunkHeader{.flags = 1, .type = 1, .cookie = 7, .length = kLength + 8}) +
                encode(Uint64(512)) + std::string(kLength, '\0'));
}

TEST_F(TransmissionTest, ReportsOneAllocationRangeOnlyWhenRequested) {
  start_session(kAllFeatures);
  volume->bytes[kBlockSize] = std::byte{1};
  const auto get_descriptors = [&](uint16_t flags) {
    return exchange_bytes(encode_request(Command::block_status, 0, 2 * kBlockSize, flags))
        .substr(sizeof(ChunkHeader) + sizeof(Uint32));
  };
  const std::string hole = encode(BlockDescriptor{kBlockSize, 3});
  EXPECT_EQ(get_descriptors(0), hole + encode(BlockDescriptor{kBlockSize, 0}));
  EXPECT_EQ(get_descriptors(kRequestOneFlag), hole);
}

TEST_F(TransmissionTest, RejectsInvalidRequestsAndContinues) {
  start_session();
  const std::vector<std::pair<std::string, int>> cases = {
      {encode_request(Command::read, kVolumeSize - 1, 2), EINVAL},
      {encode_request(Command::read, UINT64_MAX, 2), EINVAL},
      {encode_request(Command::read, 0, 0), EINVAL},
      {encode_request(Command::read, 0, kMaximumPayloadSize + 1), EINVAL},
      {encode_request(Command::read, 0, 1, kDoNotFragmentFlag), EINVAL},
      {encode_request(Command::write, kVolumeSize - 1, 2) + "ab", ENOSPC},
      {encode_request(Command::write, 0, 2, kNoHoleFlag) + "ab", EINVAL},
      {encode_request(Command::write_zeroes, kVolumeSize, 1), ENOSPC},
      {encode_request(Command::trim, kVolumeSize, 1), EINVAL},
      {encode_request(Command::cache, kVolumeSize, 1), EINVAL},
      {encode_request(Command::flush, 0, 1), EINVAL},
      {encode_request(Command::block_status, 0, 1), EINVAL},
      {encode_request(Command{8}, 0, 1), EINVAL},
      {encode_request(Command::flush), 0},
  };
  for (size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(get_simple_error(cases[index].first), cases[index].second) << "case " << index;
  }
  EXPECT_TRUE(volume->bytes == std::vector<std::byte>(kVolumeSize));
}

TEST_F(TransmissionTest, ZeroingThatIsFencedAfterItsFirstPartIsNoRefusal) {
  start_session();
  volume->before_request = [](uint64_t offset) -> Task<Result<void>> {
    if (offset == 0) co_return {};
    co_return make_error(ErrorCode::fenced, "another session has written");
  };
  EXPECT_EQ(get_simple_error(encode_request(Command::write_zeroes, 0, 5 * kMiB, kNoHoleFlag)), EIO);
  EXPECT_EQ(get_simple_error(encode_request(Command::write_zeroes, 1, 5 * kMiB, kNoHoleFlag)),
            EPERM);
}

TEST_F(TransmissionTest, RejectsOnlyUnalignedModificationsOfSharedVolume) {
  start_session({}, true);
  EXPECT_EQ(get_simple_error(encode_request(Command::write, 0, 2) + "ab"), EINVAL);
  EXPECT_EQ(get_simple_error(encode_request(Command::write_zeroes, 512, kBlockSize)), EINVAL);
  EXPECT_EQ(get_simple_error(encode_request(Command::write_zeroes, kBlockSize, kBlockSize)), 0);
  EXPECT_EQ(exchange_bytes(encode_request(Command::read, 1, 1)).size(), sizeof(SimpleReply) + 1);
}

TEST_F(TransmissionTest, SendsErrorNumberAndMessageOfFailedRequest) {
  start_session(kAllFeatures);
  for (const auto& [code, expected_number] : {std::pair(ErrorCode::fenced, EPERM),
                                              {ErrorCode::no_space, ENOSPC},
                                              {ErrorCode::timeout, EIO}}) {
    volume->before_request = [code](uint64_t) -> Task<Result<void>> {
      co_return make_error(code, "cause");
    };
    EXPECT_EQ(exchange_bytes(encode_request(Command::write, 0, 1) + "a"),
              encode(ChunkHeader{.type = 0x8001, .cookie = 7, .length = 11}) +
                  encode(ErrorChunk{expected_number, 5}) + "cause");
  }
}

TEST_F(TransmissionTest, AnswersLaterRequestWhileEarlierOneWaits) {
  start_session();
  hold_first_block();
  EXPECT_EQ(exchange_bytes(encode_request(Command::trim, 0, 1, 0, 1) +
                           encode_request(Command::trim, 1, 1, 0, 2)),
            encode(SimpleReply{.cookie = 2}));
}

TEST_F(TransmissionTest, CompletesPendingWriteBeforeDisconnect) {
  start_session();
  hold_first_block();
  exchange_bytes(encode_request(Command::write, 0, 1) + "a" + encode_request(Command::disconnect));
  stream.close_input();
  EXPECT_FALSE(result.has_value());
  released.notify_all();
  EXPECT_EQ(exchange_bytes(""), encode(SimpleReply{.cookie = 7}));
  EXPECT_TRUE(result && *result);
  EXPECT_EQ(volume->bytes[0], std::byte{'a'});
}

TEST_F(TransmissionTest, CancelsPendingAndTruncatedWritesWhenConnectionIsLost) {
  start_session();
  hold_first_block();
  exchange_bytes(encode_request(Command::write, 0, 1) + "a" + encode_request(Command::write, 1, 2) +
                 "b");
  stream.close_input();
  run_until_idle();
  released.notify_all();
  run_until_idle();
  ASSERT_TRUE(result && !*result);
  EXPECT_EQ(volume->bytes[0], std::byte{0});
  EXPECT_EQ(volume->bytes[1], std::byte{0});
}

TEST_F(TransmissionTest, ClosesConnectionOnWrongMagic) {
  start_session();
  EXPECT_EQ(exchange_bytes(std::string(sizeof(Request), 'x')), "");
  ASSERT_TRUE(result && !*result);
  EXPECT_THAT(result->error().message, HasSubstr("magic=0x78787878"));
}

TEST_F(TransmissionTest, RefusesHugeWriteWithoutWaitingForPayload) {
  start_session();
  EXPECT_EQ(get_simple_error(encode_request(Command::write, 0, UINT32_MAX)), EINVAL);
  EXPECT_TRUE(result && !*result);
}

TEST_F(TransmissionTest, LimitsMemoryWhileClientDoesNotReceive) {
  start_session();
  size_t read_count = 0;
  volume->before_request = [&](uint64_t) -> Task<Result<void>> {
    ++read_count;
    co_return {};
  };
  stream.set_output_blocked(true);
  constexpr size_t kRequestCount = 3000;
  for (size_t index = 0; index < kRequestCount; ++index) {
    stream.append_input(encode_request(Command::read, 0, 1));
  }
  run_until_idle();
  EXPECT_EQ(read_count, kConnectionMemoryLimit / kBlockSize);
  stream.set_output_blocked(false);
  EXPECT_EQ(exchange_bytes("").size(), kRequestCount * (sizeof(SimpleReply) + 1));
}

class UnavailableExtentTest : public TransmissionTest {
 protected:
  static constexpr uint64_t kExtentSize = kMiB;
  static constexpr uint64_t kHealthyOffset = kVolumeSize - kExtentSize;
  static constexpr size_t kReplySize = sizeof(SimpleReply) + 1;

  UnavailableExtentTest() {
    start_session();
    volume->extent_size = kExtentSize;
    volume->before_request = [this](uint64_t offset) -> Task<Result<void>> {
      if (offset < kHealthyOffset && !is_available_) co_await released.wait();
      co_return {};
    };
  }

  /// Sends reads of one byte to the first `extent_count` extents in turn.
  void send_reads(size_t read_count, size_t extent_count) {
    for (size_t index = 0; index < read_count; ++index) {
      stream.append_input(encode_request(Command::read, index % extent_count * kExtentSize, 1));
    }
  }

  size_t count_replies_to_healthy_read() {
    return exchange_bytes(encode_request(Command::read, kHealthyOffset, 1)).size() / kReplySize;
  }

  /// Returns the replies that follow.
  std::string restore_extents() {
    is_available_ = true;
    released.notify_all();
    return exchange_bytes("");
  }

 private:
  bool is_available_ = false;
};

TEST_F(UnavailableExtentTest, WaitingReadsDelayNoRequestToAnotherExtent) {
  constexpr size_t kReadCount = 2000;
  for (const size_t extent_count : {1, 30}) {
    send_reads(kReadCount, extent_count);
    EXPECT_EQ(count_replies_to_healthy_read(), 1);
    EXPECT_EQ(exchange_bytes(encode_request(Command::write, kHealthyOffset, 1) + "x"),
              encode(SimpleReply{.cookie = 7}));
  }
  EXPECT_EQ(restore_extents().size(), 2 * kReadCount * kReplySize);
}

TEST_F(UnavailableExtentTest, AnswersQueuedReadsBeforeItDisconnects) {
  constexpr size_t kReadCount = 2000;
  send_reads(kReadCount, 2);
  EXPECT_EQ(exchange_bytes(encode_request(Command::disconnect)), "");
  EXPECT_FALSE(result);
  EXPECT_EQ(restore_extents().size(), kReadCount * kReplySize);
  EXPECT_TRUE(result && *result);
}

TEST_F(UnavailableExtentTest, QueuedReadsRespectTheMemoryLimitOfTheConnection) {
  constexpr size_t kReadCount = 3000;
  size_t completed_count = 0;
  volume->after_request = [&]() -> Task<void> {
    ++completed_count;
    co_return;
  };
  send_reads(kReadCount, 1);
  run_until_idle();
  stream.set_output_blocked(true);
  restore_extents();
  EXPECT_EQ(completed_count, kConnectionMemoryLimit / kBlockSize);
  stream.set_output_blocked(false);
  EXPECT_EQ(exchange_bytes("").size(), kReadCount * kReplySize);
}

TEST_F(UnavailableExtentTest, ReadsBeyondTheQueuesDelayTheOtherExtents) {
  constexpr size_t kReadCount =
      ExtentReadQueues::kMaximumQueuedReadCount + kConnectionMemoryLimit / kBlockSize;
  send_reads(kReadCount, 1);
  const size_t early_count = count_replies_to_healthy_read();
  EXPECT_EQ(early_count + restore_extents().size() / kReplySize, kReadCount + 1);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(early_count, 1));
}

}  // namespace
}  // namespace evac::nbd::transmission_test
