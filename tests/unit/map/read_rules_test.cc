// The rules by which a read may return a version; see "Read" in docs/design/protocol.md.

#include <gtest/gtest.h>

#include <map>

#include "map/quorum.h"

namespace evac::read_rules_test {
namespace {

class ReadRulesTest : public testing::Test {
 protected:
  static constexpr DiskId kFirst{1};
  static constexpr DiskId kSecond{2};
  static constexpr DiskId kThird{3};
  static constexpr DiskId kTarget{4};
  static constexpr DiskId kOtherTarget{5};
  static constexpr Generation kGeneration{20};
  static constexpr Version kFencedVersion{10, 1};
  static constexpr Version kAbandonedVersion{10, 2};
  static constexpr Version kPresentVersion{20, 1};

  void add_answers(std::initializer_list<DiskId> disks, Version version,
                   BallotState state = BallotState::stable) {
    for (const DiskId disk : disks) {
      answers[disk] = {.disk = disk,
                       .version = version,
                       .is_verified = true,
                       .map_revision = Revision{30},
                       .generation = kGeneration,
                       .recorded_generation = kGeneration,
                       .ballot_state = state};
    }
  }

  Quorum collect_answers() const {
    Quorum quorum(entry);
    for (const auto& [disk, answer] : answers) quorum.record_answer(answer);
    return quorum;
  }

  bool permits_read(Version version, bool is_known_saved = false) const {
    return collect_answers().permits_read(version, is_known_saved);
  }

  void add_final_answers() {
    add_answers({kFirst, kSecond, kThird}, kFencedVersion);
    ASSERT_TRUE(permits_read(kFencedVersion));
  }

  ExtentEntry entry{Epoch::first, {kFirst, kSecond, kThird}};
  std::map<DiskId, ReplicaResponse> answers;
};

TEST_F(ReadRulesTest, NeedsTheWholeWriteSetUnlessTheVersionIsKnownToBeSaved) {
  add_answers({kFirst, kSecond}, kPresentVersion);
  EXPECT_FALSE(permits_read(kPresentVersion));
  EXPECT_TRUE(permits_read(kPresentVersion, true));
  add_answers({kThird}, kPresentVersion);
  EXPECT_TRUE(permits_read(kPresentVersion));
}

TEST_F(ReadRulesTest, AllOfCurrentDoesNotSufficeInATransition) {
  entry = entry.start_transition({kSecond, kThird, kTarget});
  add_answers({kFirst, kSecond, kThird}, kPresentVersion);
  EXPECT_FALSE(permits_read(kPresentVersion));
}

TEST_F(ReadRulesTest, NeedsTwoOfCurrentBesideTheWriteSet) {
  entry = entry.start_transition({kThird, kTarget, kOtherTarget});
  add_answers({kThird, kTarget, kOtherTarget}, kPresentVersion);
  EXPECT_FALSE(permits_read(kPresentVersion));
  add_answers({kFirst}, kPresentVersion);
  EXPECT_TRUE(permits_read(kPresentVersion));
}

TEST_F(ReadRulesTest, KnownVersionNeedsTwoOfNext) {
  entry = entry.start_transition({kThird, kTarget, kOtherTarget});
  add_answers({kFirst, kSecond, kThird}, kPresentVersion);
  EXPECT_FALSE(permits_read(kPresentVersion, true));
  add_answers({kTarget}, {});
  EXPECT_TRUE(permits_read(kPresentVersion, true));
}

TEST_F(ReadRulesTest, ShortSetSavesAVersionButAcknowledgesNoWrite) {
  entry = entry.omit_member(kThird);
  add_answers({kFirst, kThird}, kPresentVersion);
  EXPECT_FALSE(permits_read(kPresentVersion));
  answers.erase(kThird);
  add_answers({kSecond}, kPresentVersion);
  EXPECT_TRUE(permits_read(kPresentVersion));
  EXPECT_FALSE(collect_answers().can_acknowledge(kPresentVersion));
}

TEST_F(ReadRulesTest, EntryRecordsAShortSetUntilTheCutover) {
  entry = entry.omit_member(kThird).start_transition(entry.current);
  EXPECT_EQ(entry.get_saving_set().size(), kReplicaCount);
  EXPECT_EQ(entry.get_saving_sets().back(), (DiskList{kFirst, kSecond}));
  EXPECT_EQ(entry.cut_over().get_saving_sets().size(), 1);
}

TEST_F(ReadRulesTest, WriteOfALaterOwnerIsNoCopyOfAFencedVersion) {
  add_answers({kFirst}, kAbandonedVersion);
  add_answers({kSecond, kThird}, kPresentVersion);
  EXPECT_FALSE(permits_read(kAbandonedVersion));
}

TEST_F(ReadRulesTest, OneAnswerThatCallsAVersionFencedRequiresADecision) {
  add_answers({kFirst, kSecond, kThird}, kPresentVersion);
  answers[kThird].generation = answers[kThird].recorded_generation = Generation{25};
  EXPECT_FALSE(permits_read(kPresentVersion));
}

TEST_F(ReadRulesTest, BallotIsDecidedOnlyOnceTheWholeWriteSetAcceptsIt) {
  entry = entry.start_transition({kSecond, kThird, kTarget});
  const Version ballot = make_first_ballot(kGeneration, Revision{30});
  add_answers({kSecond, kThird}, ballot, BallotState::accepted);
  EXPECT_FALSE(permits_read(ballot));
  add_answers({kTarget}, ballot);
  EXPECT_FALSE(permits_read(ballot));
  add_answers({kTarget}, ballot, BallotState::accepted);
  EXPECT_TRUE(permits_read(ballot));
  EXPECT_FALSE(permits_read(make_first_ballot(kGeneration, Revision{29})));
}

TEST_F(ReadRulesTest, FinalityNeedsTheAnswerOfARetainedMember) {
  entry = entry.start_transition({kSecond, kThird, kTarget}).start_transition(entry.current);
  add_answers({kFirst, kSecond, kThird}, kFencedVersion);
  EXPECT_FALSE(permits_read(kFencedVersion));
  add_answers({kTarget}, kAbandonedVersion);
  EXPECT_FALSE(permits_read(kFencedVersion));
  add_answers({kTarget}, {});
  EXPECT_TRUE(permits_read(kFencedVersion));
}

TEST_F(ReadRulesTest, FinalityNeedsTheVersionOnTheWholeWriteSet) {
  add_final_answers();
  answers[kThird].version = {};
  EXPECT_FALSE(permits_read(kFencedVersion));
}

TEST_F(ReadRulesTest, PromisePreventsFinality) {
  add_final_answers();
  answers[kThird].ballot_state = BallotState::unstable;
  EXPECT_FALSE(permits_read(kFencedVersion));
}

TEST_F(ReadRulesTest, SynchronizationPreventsFinality) {
  add_final_answers();
  answers[kThird].is_synchronizing = true;
  EXPECT_FALSE(permits_read(kFencedVersion));
}

TEST_F(ReadRulesTest, FinalityNeedsAnEntryAsNewAsTheGeneration) {
  add_final_answers();
  for (auto& [disk, answer] : answers) answer.recorded_generation = Generation{10};
  EXPECT_FALSE(permits_read(kFencedVersion));
}

TEST_F(ReadRulesTest, FinalityNeedsEveryMemberToKnowOfARestartWithinTheGeneration) {
  add_final_answers();
  answers[kFirst].peer_start_revision = Revision{19};
  EXPECT_TRUE(permits_read(kFencedVersion));
  answers[kFirst].peer_start_revision = answers[kSecond].peer_start_revision = Revision{21};
  EXPECT_FALSE(permits_read(kFencedVersion));
  answers[kThird].peer_start_revision = Revision{21};
  EXPECT_TRUE(permits_read(kFencedVersion));
}

}  // namespace
}  // namespace evac::read_rules_test
