#include "simulation/scenario/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace evac::simulation::linearizability_test {
namespace {

Operation make_write(WriteId id, int start, int end, SegmentRange range = {}) {
  return {.is_write = true,
          .range = range,
          .value = {id, id, id, id},
          .start = Duration(start),
          .end = Duration(end),
          .is_successful = true};
}

Operation make_failed_write(WriteId id, int start, int end) {
  Operation write = make_write(id, start, end);
  write.is_successful = false;
  return write;
}

Operation make_read(BlockValue value, int start, int end) {
  return {.value = value, .start = Duration(start), .end = Duration(end), .is_successful = true};
}

Operation make_read(WriteId id, int start, int end) {
  return make_read({id, id, id, id}, start, end);
}

bool is_linearizable(const std::vector<Operation>& operations) {
  return check_linearizability(operations).has_value();
}

TEST(LinearizabilityTest, AcceptsEitherOrderOfConcurrentWrites) {
  for (const WriteId id : {1, 2}) {
    EXPECT_TRUE(is_linearizable({make_write(1, 1, 4), make_write(2, 2, 3), make_read(id, 5, 6)}));
  }
}

TEST(LinearizabilityTest, RejectsStaleRead) {
  EXPECT_FALSE(is_linearizable({make_write(1, 1, 2), make_read(0, 3, 4)}));
  EXPECT_FALSE(is_linearizable({make_write(1, 1, 2), make_write(2, 3, 4), make_read(1, 5, 6)}));
}

TEST(LinearizabilityTest, RejectsOlderReadAfterNewerRead) {
  EXPECT_FALSE(is_linearizable({make_write(1, 1, 9), make_read(1, 2, 3), make_read(0, 4, 5)}));
}

TEST(LinearizabilityTest, AcceptedLossUndoesOnlyAnUnsuccessfulWrite) {
  const auto check_loss = [](Operation second_write, WriteId last_id, int loss_time) {
    return check_linearizability(
               {make_write(1, 1, 2), second_write, make_read(2, 5, 6), make_read(last_id, 8, 9)},
               Duration(loss_time))
        .has_value();
  };
  EXPECT_TRUE(check_loss(make_failed_write(2, 3, 4), 1, 7));
  EXPECT_FALSE(check_loss(make_failed_write(2, 3, 4), 0, 7));
  EXPECT_FALSE(check_loss(make_write(2, 3, 4), 1, 7));
  EXPECT_FALSE(check_loss(make_failed_write(2, 3, 4), 1, 4));
  EXPECT_FALSE(check_loss(make_failed_write(2, 3, 4), 1, 10));
}

TEST(LinearizabilityTest, RejectsValueThatWasNotYetWritten) {
  EXPECT_FALSE(is_linearizable({make_read(1, 1, 2), make_write(1, 3, 4)}));
  EXPECT_FALSE(is_linearizable({make_read(7, 1, 2)}));
}

TEST(LinearizabilityTest, RejectsDataThatReturnsAfterTrim) {
  EXPECT_TRUE(is_linearizable({make_write(1, 1, 2), make_write(0, 3, 4), make_read(0, 5, 6)}));
  EXPECT_FALSE(is_linearizable({make_write(1, 1, 2), make_write(0, 3, 4), make_read(1, 5, 6)}));
}

TEST(LinearizabilityTest, RejectsLostPartialWriteAndTornWrite) {
  const Operation left = make_write(1, 1, 4, {0, 2});
  const Operation right = make_write(2, 2, 3, {2, 4});
  EXPECT_TRUE(is_linearizable({left, right, make_read({1, 1, 2, 2}, 5, 6)}));
  EXPECT_FALSE(is_linearizable({left, right, make_read({1, 1, 0, 0}, 5, 6)}));
  EXPECT_FALSE(is_linearizable({make_failed_write(1, 1, 2), make_read({1, 1, 0, 0}, 3, 4)}));
}

TEST(LinearizabilityTest, RejectsFailedWriteThatReplacesALaterOne) {
  const std::vector history = {make_failed_write(1, 1, 2), make_write(2, 3, 4), make_read(2, 5, 6),
                               make_read(1, 7, 8)};
  EXPECT_FALSE(is_linearizable(history));
}

TEST(LinearizabilityTest, RejectsPartialWriteThatUndoesAWriteWhichWasRead) {
  const std::vector undone = {make_failed_write(1, 1, 2), make_write(2, 5, 8, {0, 1}),
                              make_read(1, 6, 7), make_read({2, 0, 0, 0}, 9, 10)};
  EXPECT_FALSE(is_linearizable(undone));
  std::vector read_earlier = undone;
  read_earlier[2] = make_read(1, 3, 4);
  EXPECT_FALSE(is_linearizable(read_earlier));
  std::vector acknowledged = undone;
  acknowledged[0] = make_write(1, 5, 8);
  EXPECT_FALSE(is_linearizable(acknowledged));
}

TEST(LinearizabilityTest, RejectsLossOfUnacknowledgedWriteThatWasRead) {
  EXPECT_FALSE(is_linearizable(
      {make_write(1, 1, 2), make_failed_write(2, 3, 4), make_read(2, 5, 6), make_read(1, 8, 9)}));
}

/// Promises 1 and 2, stated without a search: true if a segment of `read` is unwritten, or older
/// than a write that was acknowledged before `read` started.
bool is_stale_read(const Operation& read, const std::vector<Operation>& writes) {
  for (size_t segment = 0; segment < kSegmentCount; ++segment) {
    const auto covers_segment = [&](const Operation& write) {
      return write.range.first <= segment && segment < write.range.end;
    };
    const auto is_source = [&](const Operation& source) {
      return covers_segment(source) && source.value[segment] == read.value[segment] &&
             source.start <= read.end && std::ranges::none_of(writes, [&](const Operation& later) {
               return covers_segment(later) && later.is_successful && source.is_successful &&
                      source.end < later.start && later.end < read.start;
             });
    };
    if (std::ranges::none_of(writes, is_source)) return true;
  }
  return false;
}

TEST(LinearizabilityTest, RejectsEveryRandomHistoryWithStaleRead) {
  constexpr int kWriteCount = 4;
  Random random(1);
  const auto draw_integer = [&](size_t limit) {
    return static_cast<int>(random.draw_below(limit));
  };
  int stale_count = 0;
  int valid_count = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector writes = {make_write(0, -2, -1)};
    for (WriteId id = 1; id <= kWriteCount; ++id) {
      constexpr std::array<SegmentRange, 3> kRanges = {{{}, {0, 2}, {2, 4}}};
      const int start = draw_integer(16);
      writes.push_back(make_write(id, start, start + draw_integer(6), kRanges[draw_integer(3)]));
      writes.back().is_successful = random.draw_bool(0.5);
    }
    std::vector history = writes;
    bool has_stale_read = false;
    for (int index = 0; index < 2; ++index) {
      const WriteId left = draw_integer(kWriteCount + 1);
      const WriteId right = random.draw_bool(0.5) ? left : draw_integer(kWriteCount + 1);
      const int start = draw_integer(24);
      history.push_back(make_read({left, left, right, right}, start, start + draw_integer(6)));
      has_stale_read |= is_stale_read(history.back(), writes);
    }
    const bool is_valid = is_linearizable(history);
    ASSERT_FALSE(is_valid && has_stale_read) << "trial=" << trial;
    stale_count += has_stale_read ? 1 : 0;
    valid_count += is_valid ? 1 : 0;
  }
  EXPECT_GT(stale_count, 0);
  EXPECT_GT(valid_count, 0);
}

TEST(LinearizabilityTest, UsesEachOfManyFailedTrimsOnce) {
  constexpr int kTrimCount = 60;
  std::vector history(kTrimCount, make_failed_write(0, 1, 8 * kTrimCount));
  for (int index = 1; index <= kTrimCount + 1; ++index) {
    if (index > kTrimCount) EXPECT_TRUE(is_linearizable(history));
    history.push_back(make_write(index, 4 * index, 4 * index + 1));
    history.push_back(make_read(0, 4 * index + 2, 4 * index + 3));
  }
  EXPECT_FALSE(is_linearizable(history));
}

TEST(LinearizabilityTest, NamesFirstViolatingOperation) {
  const Result<void> result =
      check_linearizability({make_write(1, 1, 2), make_read(5, 3, 4), make_read(6, 5, 6)});
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().message.contains("[5, 5, 5, 5]")) << result.error().message;
}

TEST(BlockContentTest, DetectsOneChangedByte) {
  std::vector<std::byte> bytes(kBlockSize);
  fill_segments(bytes, {}, 9);
  EXPECT_EQ(parse_segments(bytes, {}), (BlockValue{9, 9, 9, 9}));
  bytes[50'001] ^= std::byte{1};
  EXPECT_EQ(parse_segments(bytes, {}), std::nullopt);
}

}  // namespace
}  // namespace evac::simulation::linearizability_test
