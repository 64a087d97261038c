#include "simulation/scenario/linearizability.h"

#include <gtest/gtest.h>

namespace evac::simulation {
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

/// Also checks that both models of partial writes agree.
bool is_linearizable(const std::vector<Operation>& operations) {
  const bool is_valid = check_linearizability(operations, PartialWrites::atomic).has_value();
  EXPECT_EQ(check_linearizability(operations, PartialWrites::read_then_write).has_value(),
            is_valid);
  return is_valid;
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

TEST(LinearizabilityTest, AcceptsLateEffectOfFailedWriteOnlyOnSharedVolume) {
  std::vector history = {make_failed_write(1, 1, 2), make_write(2, 3, 4), make_read(2, 5, 6),
                         make_read(1, 7, 8)};
  EXPECT_TRUE(is_linearizable(history));
  for (Operation& operation : history) operation.attachment = Attachment{};
  EXPECT_FALSE(is_linearizable(history));
}

TEST(LinearizabilityTest, LetsPartialWriteUndoOnlyFailedWriteFirstReadDuringIt) {
  const std::vector undone = {make_failed_write(1, 1, 2), make_write(2, 5, 8, {0, 1}),
                              make_read(1, 6, 7), make_read({2, 0, 0, 0}, 9, 10)};
  EXPECT_FALSE(check_linearizability(undone, PartialWrites::atomic));
  EXPECT_TRUE(check_linearizability(undone, PartialWrites::read_then_write));

  std::vector read_earlier = undone;
  read_earlier[2] = make_read(1, 3, 4);
  EXPECT_FALSE(is_linearizable(read_earlier));
  std::vector acknowledged = undone;
  acknowledged[0] = make_write(1, 5, 8);
  EXPECT_FALSE(is_linearizable(acknowledged));
}

TEST(LinearizabilityTest, NamesFirstViolatingOperation) {
  const Result<void> result = check_linearizability(
      {make_write(1, 1, 2), make_read(5, 3, 4), make_read(6, 5, 6)}, PartialWrites::atomic);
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
}  // namespace evac::simulation
