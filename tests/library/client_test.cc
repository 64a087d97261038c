#include <evac/client.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <optional>
#include <thread>

namespace evacstore {
namespace {

using namespace std::chrono_literals;
using Bytes = std::vector<std::byte>;

constexpr size_t kBlockSize = 65536;
constexpr size_t kVolumeSize = 32 * kBlockSize;

Client open_client(bool is_polled) {
  const char* path = std::getenv("EVAC_CLUSTER");
  return Client::open(path != nullptr ? path : "", {.is_polled = is_polled}).value();
}

Bytes make_bytes(size_t size, size_t seed) {
  Bytes bytes(size);
  for (size_t index = 0; index < size; ++index) bytes[index] = std::byte(index % 251 + seed);
  return bytes;
}

Bytes read_bytes(const Volume& volume, uint64_t offset, size_t length) {
  Bytes bytes(length, std::byte{0xff});
  EXPECT_TRUE(volume.read(offset, bytes));
  return bytes;
}

/// The parameter selects a polled client.
class ClientTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { ASSERT_TRUE(client.create_volume(name, kVolumeSize)); }
  void TearDown() override {
    const auto deadline = std::chrono::steady_clock::now() + release_timeout;
    Result<void> result = client.delete_volume(name);
    while (!result && result.error().status == EVAC_FENCED &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(10ms);
      result = client.delete_volume(name);
    }
    EXPECT_TRUE(result) << result.error().message;
  }

  void wait_for_count(const std::atomic<size_t>& count, size_t expected_count) {
    while (count < expected_count) {
      if (GetParam()) {
        ASSERT_TRUE(client.poll(1s));
      } else {
        std::this_thread::sleep_for(1ms);
      }
    }
  }

  std::chrono::seconds release_timeout{0};
  const std::string name = "library-test";
  Client client = open_client(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Modes, ClientTest, testing::Bool());

TEST_P(ClientTest, ReadsBackUnalignedWriteAndZeroes) {
  const Volume volume = client.open_volume(name).value();
  Bytes expected = make_bytes(3 * kBlockSize + 5, 1);
  ASSERT_TRUE(volume.write(100, expected));
  ASSERT_TRUE(volume.write_zeroes(200, 2 * kBlockSize));
  std::fill_n(expected.begin() + 100, 2 * kBlockSize, std::byte{0});
  EXPECT_TRUE(read_bytes(volume, 100, expected.size()) == expected);
}

TEST_P(ClientTest, ReportsErrorsWithStatusAndMessage) {
  EXPECT_EQ(client.create_volume(name, kVolumeSize).error().status, EVAC_ALREADY_EXISTS);
  EXPECT_EQ(client.grow_volume("missing", kVolumeSize).error().status, EVAC_NOT_FOUND);
  EXPECT_THAT(client.open_volume("missing").error().message, testing::HasSubstr("missing"));
  Bytes bytes(2);
  const Volume volume = client.open_volume(name).value();
  EXPECT_EQ(volume.read(kVolumeSize - 1, bytes).error().status, EVAC_INVALID_ARGUMENT);
  EXPECT_EQ(volume.write(UINT64_MAX, bytes).error().status, EVAC_INVALID_ARGUMENT);
  EXPECT_EQ(client.poll(0s).has_value(), GetParam());
}

TEST_P(ClientTest, SecondClientCannotWriteBesideAConnectedWriter) {
  const Volume first = client.open_volume(name).value();
  ASSERT_TRUE(first.write(0, make_bytes(10, 1)));
  const Volume second = open_client(GetParam()).open_volume(name).value();
  EXPECT_EQ(second.write(0, make_bytes(10, 2)).error().status, EVAC_FENCED);
  EXPECT_EQ(read_bytes(second, 0, 10), make_bytes(10, 1));
  EXPECT_TRUE(first.write(0, make_bytes(10, 3)));
}

TEST_P(ClientTest, IsFencedByAWriterThatHasClosed) {
  const Volume first = client.open_volume(name).value();
  ASSERT_TRUE(open_client(GetParam()).open_volume(name).value().write(0, make_bytes(10, 2)));
  EXPECT_EQ(first.write(0, make_bytes(10, 3)).error().status, EVAC_FENCED);
  EXPECT_EQ(read_bytes(first, 0, 10), make_bytes(10, 2));
}

TEST_P(ClientTest, AllowsReuseOfMemoryAndSubmissionInCompletion) {
  const Volume volume = client.open_volume(name).value();
  std::vector<Bytes> buffers(kVolumeSize / kBlockSize);
  std::atomic<size_t> completion_count = 0;
  for (size_t index = 0; index < buffers.size(); ++index) {
    buffers[index] = make_bytes(kBlockSize, index);
    volume.submit_write(index * kBlockSize, buffers[index], [&, index](const Result<void>& result) {
      EXPECT_TRUE(result);
      std::ranges::fill(buffers[index], std::byte{0});
      EXPECT_EQ(volume.read(0, buffers[index]).error().status, EVAC_INVALID_ARGUMENT);
      volume.submit_read(index * kBlockSize, buffers[index],
                         [&](const Result<void>&) { ++completion_count; });
    });
  }
  wait_for_count(completion_count, buffers.size());
  for (size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_TRUE(buffers[index] == make_bytes(kBlockSize, index)) << "index=" << index;
  }
}

TEST_P(ClientTest, CompletesSubmittedWriteWhenLastHandleIsDestroyed) {
  const Bytes bytes = make_bytes(kVolumeSize, 4);
  bool has_succeeded = false;
  {
    const Volume volume = open_client(GetParam()).open_volume(name).value();
    volume.submit_write(0, bytes,
                        [&](const Result<void>& result) { has_succeeded = result.has_value(); });
  }
  EXPECT_TRUE(has_succeeded);
  EXPECT_TRUE(read_bytes(client.open_volume(name).value(), 0, kVolumeSize) == bytes);
}

TEST_P(ClientTest, CompletesSubmittedWriteWhenCompletionClosesTheVolume) {
  release_timeout = 30s;
  std::optional<Volume> volume = client.open_volume(name).value();
  const Bytes data = make_bytes(kBlockSize, 1);
  std::atomic<bool> has_completion_started = false;
  std::atomic<bool> is_submitted = false;
  std::atomic<size_t> completion_count = 0;
  volume->submit_write(0, data, [&](const Result<void>&) {
    has_completion_started = true;
    has_completion_started.notify_all();
    is_submitted.wait(false);
    volume.reset();
    ++completion_count;
  });
  if (!GetParam()) has_completion_started.wait(false);
  volume->submit_write(kBlockSize, data, [&](const Result<void>& result) {
    EXPECT_TRUE(result) << result.error().message;
    ++completion_count;
  });
  is_submitted = true;
  is_submitted.notify_all();
  wait_for_count(completion_count, 2);
}

TEST_P(ClientTest, KeepsWritesOfSeveralThreadsToOneBlock) {
  const Volume volume = client.open_volume(name).value();
  constexpr size_t kThreadCount = 8;
  constexpr size_t kRoundCount = 10;
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      for (size_t round = 1; round <= kRoundCount; ++round) {
        EXPECT_TRUE(volume.write(index * 100, make_bytes(100, index + round)));
      }
    });
    if (GetParam()) threads.clear();  // A polled client takes one thread at a time.
  }
  threads.clear();
  for (size_t index = 0; index < kThreadCount; ++index) {
    EXPECT_EQ(read_bytes(volume, index * 100, 100), make_bytes(100, index + kRoundCount));
  }
}

TEST(ClientOpenTest, RefusesMissingConfigurationAndZeroTimeout) {
  EXPECT_THAT(Client::open("no-such-cluster").error().message,
              testing::HasSubstr("no-such-cluster"));
  EXPECT_THAT(Client::open("no-such-cluster", {.io_timeout = 0ms}).error().message,
              testing::HasSubstr("io_timeout=0ms"));
}

}  // namespace
}  // namespace evacstore
