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

bool is_linearizable(std::vector<Operation> operations) {
  return check_linearizability(std::move(operations)).has_value();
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
}  // namespace evac::simulation
