#include "map/quorum.h"

#include <gtest/gtest.h>

namespace evac::quorum_test {
namespace {

constexpr DiskId kA{1};
constexpr DiskId kB{2};
constexpr DiskId kC{3};
constexpr DiskId kD{4};
constexpr DiskId kE{5};
constexpr Version kOld{1, 1};
constexpr Version kNew{1, 2};

ExtentEntry make_stable_entry() { return {Epoch::first, {kA, kB, kC}}; }

ExtentEntry make_moving_entry() { return make_stable_entry().start_transition({kB, kC, kD}); }

Quorum make_quorum(const ExtentEntry& entry, std::initializer_list<DiskId> disks,
                   bool is_verified) {
  Quorum quorum(entry);
  for (const DiskId disk : disks) quorum.record_answer({disk, kNew, is_verified});
  return quorum;
}

TEST(QuorumTest, SavesWriteOnlyOnAllThreeReplicas) {
  const ExtentEntry entry = make_stable_entry();
  EXPECT_FALSE(make_quorum(entry, {kA, kB}, true).can_acknowledge(kNew));
  EXPECT_TRUE(make_quorum(entry, {kA, kB, kC}, true).can_acknowledge(kNew));
  EXPECT_FALSE(make_quorum(entry, {kA, kB, kC}, true).can_acknowledge({1, 3}));
}

TEST(QuorumTest, SavesWriteOnNextWithoutLeavingDiskDuringTransition) {
  const ExtentEntry entry = make_moving_entry();
  EXPECT_FALSE(make_quorum(entry, {kA, kB, kC}, true).can_acknowledge(kNew));
  EXPECT_TRUE(make_quorum(entry, {kB, kC, kD}, true).can_acknowledge(kNew));
}

TEST(QuorumTest, NeedsTwoOfCurrentWhenTwoMembersAreReplaced) {
  const ExtentEntry entry = make_stable_entry().start_transition({kC, kD, kE});
  EXPECT_FALSE(make_quorum(entry, {kC, kD, kE}, true).can_acknowledge(kNew));
  EXPECT_TRUE(make_quorum(entry, {kA, kC, kD, kE}, true).can_acknowledge(kNew));
}

TEST(QuorumTest, NeedsTwoOfNextEvenForBlockThatWasNeverWritten) {
  const ExtentEntry entry = make_stable_entry().start_transition({kC, kD, kE});
  Quorum quorum(entry);
  for (const DiskId disk : {kA, kB, kC}) quorum.record_answer({disk, Version{}, true});
  EXPECT_FALSE(quorum.has_read_quorum());
  quorum.record_answer({kD, Version{}, false});
  EXPECT_TRUE(quorum.has_read_quorum());
}

TEST(QuorumTest, TakesReadFloorFromVerifiedMembersOfCurrentOnly) {
  const ExtentEntry entry = make_moving_entry();
  Quorum quorum(entry);
  quorum.record_answer({kA, kOld, false});
  quorum.record_answer({kD, kOld, true});
  quorum.record_answer({kB, kOld, true});
  EXPECT_EQ(quorum.get_read_floor(), std::nullopt);
  quorum.record_answer({kC, kNew, true});
  EXPECT_EQ(quorum.get_read_floor(), kNew);
  quorum.record_answer({kA, kOld, true});
  EXPECT_EQ(quorum.get_read_floor(), kOld);
}

TEST(QuorumTest, DiscardsAnswerSentBeforeRestartThatPeerKnows) {
  const ExtentEntry entry = make_stable_entry();
  Quorum quorum(entry);
  quorum.record_answer({kA, kNew, true, Revision{9}});
  quorum.record_answer({kB, kNew, true, Revision{12}, Revision{10}});
  EXPECT_FALSE(quorum.has_read_quorum());
  quorum.record_answer({kA, kNew, true, Revision{10}, Revision{10}});
  EXPECT_TRUE(quorum.has_read_quorum());
}

}  // namespace
}  // namespace evac::quorum_test
