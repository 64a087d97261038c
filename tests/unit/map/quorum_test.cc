#include "map/quorum.h"

#include <gtest/gtest.h>

#include <map>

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

Quorum::PresenceLookup make_lookup(const std::map<DiskId, DiskPresence>& presence) {
  return [presence](DiskId disk) {
    return presence.contains(disk) ? presence.at(disk) : DiskPresence::online;
  };
}

bool can_synchronize(const Quorum& quorum, const std::map<DiskId, DiskPresence>& presence) {
  return quorum.can_synchronize(make_lookup(presence));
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

TEST(QuorumTest, CountsLaterWriteButNoBallotAsAgreement) {
  const ExtentEntry entry = make_stable_entry();
  Quorum quorum = make_quorum(entry, {kB}, true);
  quorum.record_answer({kA, kOld, true});
  EXPECT_TRUE(quorum.is_agreed(kOld));
  quorum.record_answer({kB, make_first_ballot(Generation{kOld.major + 1}, Revision{1}), true});
  EXPECT_FALSE(quorum.is_agreed(kOld));
}

TEST(QuorumTest, RaisesProposalFloorToVersionOnTwoOfNext) {
  const ExtentEntry entry = make_moving_entry();
  Quorum quorum = make_quorum(entry, {kC, kD}, true);
  for (const DiskId disk : {kA, kB}) quorum.record_answer({disk, kOld, true});
  EXPECT_EQ(quorum.get_proposal_floor(), kNew);
  quorum.record_answer({kD, kOld, true});
  EXPECT_EQ(quorum.get_proposal_floor(), kOld);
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

TEST(QuorumTest, SynchronizesFromUnverifiedMembersOnlyIfMissingOneIsRecordedAbsent) {
  const ExtentEntry entry = make_stable_entry();
  const Quorum quorum = make_quorum(entry, {kB, kC}, false);
  EXPECT_FALSE(can_synchronize(quorum, {}));
  EXPECT_TRUE(can_synchronize(quorum, {{kA, DiskPresence::offline}}));
  EXPECT_TRUE(can_synchronize(make_quorum(entry, {kB, kC}, true), {}));
}

TEST(QuorumTest, SynchronizesFromSoleSurvivorOnlyIfBothOthersHaveFailed) {
  const ExtentEntry entry = make_stable_entry();
  const Quorum quorum = make_quorum(entry, {kC}, true);
  EXPECT_FALSE(can_synchronize(quorum, {{kA, DiskPresence::failed}, {kB, DiskPresence::offline}}));
  EXPECT_TRUE(can_synchronize(quorum, {{kA, DiskPresence::failed}, {kB, DiskPresence::failed}}));
}

TEST(QuorumTest, NeedsSurvivorOfRetainedSet) {
  const ExtentEntry entry = make_moving_entry().start_transition({kA, kB, kE});
  const std::map<DiskId, DiskPresence> presence = {
      {kB, DiskPresence::failed}, {kC, DiskPresence::failed}, {kD, DiskPresence::failed}};
  EXPECT_FALSE(can_synchronize(make_quorum(entry, {kA, kE}, true), presence));
  EXPECT_TRUE(can_synchronize(make_quorum(entry, {kA, kD, kE}, true), presence));
}

TEST(QuorumTest, NamesOfflineMemberOfCurrentOnlyWithoutQuorum) {
  const ExtentEntry entry = make_moving_entry();
  const auto offline = make_lookup({{kA, DiskPresence::offline}, {kD, DiskPresence::offline}});
  EXPECT_EQ(make_quorum(entry, {kB, kC}, false).find_awaited_member(offline), kA);
  EXPECT_EQ(make_quorum(entry, {kB, kC}, true).find_awaited_member(offline), DiskId::none);
  EXPECT_EQ(make_quorum(entry, {kA, kB, kC}, false).find_awaited_member(offline), DiskId::none);
  const auto failed = make_lookup({{kA, DiskPresence::failed}});
  EXPECT_EQ(make_quorum(entry, {kB, kC}, false).find_awaited_member(failed), DiskId::none);
}

TEST(QuorumTest, IsExhaustiveOnlyIfEverySilentMemberHasFailed) {
  const ExtentEntry entry = make_moving_entry();
  const Quorum quorum = make_quorum(entry, {kA, kB, kC}, true);
  EXPECT_FALSE(quorum.is_exhaustive(make_lookup({{kD, DiskPresence::offline}})));
  EXPECT_TRUE(quorum.is_exhaustive(make_lookup({{kD, DiskPresence::failed}})));
}

TEST(QuorumTest, LowersExhaustiveFloorOnlyBelowVersionThatWasNeverSaved) {
  const ExtentEntry entry = make_stable_entry();
  Quorum quorum(entry);
  quorum.record_answer({kA, kNew, true});
  EXPECT_EQ(quorum.get_exhaustive_floor(), kNew);
  quorum.record_answer({kB, kOld, false});
  EXPECT_EQ(quorum.get_exhaustive_floor(), kNew);
  quorum.record_answer({kB, kOld, true});
  EXPECT_EQ(quorum.get_exhaustive_floor(), kOld);
  EXPECT_EQ(quorum.get_synchronization_floor(), kNew);
  quorum.record_answer({kB, kOld, false});
  quorum.record_answer({kC, kNew, false});
  EXPECT_EQ(quorum.get_exhaustive_floor(), kNew);
  quorum.record_answer({kC, kOld, false});
  EXPECT_EQ(quorum.get_exhaustive_floor(), kOld);
}

TEST(QuorumTest, KeepsExhaustiveFloorAtVersionThatNextCanHaveSaved) {
  const ExtentEntry entry = make_moving_entry();
  Quorum quorum(entry);
  quorum.record_answer({kA, kOld, true});
  quorum.record_answer({kB, kOld, false});
  for (const DiskId disk : {kC, kD}) quorum.record_answer({disk, kNew, true});
  EXPECT_EQ(quorum.get_exhaustive_floor(), kNew);
}

}  // namespace
}  // namespace evac::quorum_test
