#include "map/synchronization_quorum.h"

#include <gmock/gmock.h>

namespace evac::synchronization_quorum_test {
namespace {

class SynchronizationQuorumTest : public testing::Test {
 protected:
  static constexpr DiskId kA{1};
  static constexpr DiskId kB{2};
  static constexpr DiskId kC{3};
  static constexpr DiskId kD{4};
  static constexpr DiskId kE{5};
  static constexpr Version kOld{1, 1};
  static constexpr Version kNew{1, 2};

  /// `states` has one letter for each disk from kA on. A disk that responds is (v)erified,
  /// (u)nverified, (j)oining, (s)alvaged or (r)elocated. The map records any other one as
  /// (o)ffline, (f)ailed, (a)ssumed to have failed or, with '-', online.
  SynchronizationQuorum make_quorum(std::string_view states) const {
    SynchronizationQuorum quorum(entry);
    for (uint32_t number = 0; const char state : states) {
      const DiskId disk{++number};
      if (state == 'o' || state == 'f' || state == 'a' || state == '-') continue;
      quorum.record_answer({.disk = disk,
                            .is_verified = state == 'v',
                            .is_salvaged = state == 's',
                            .is_relocated = state == 'r',
                            .is_joining = state == 'j'});
    }
    return quorum;
  }

  static SynchronizationQuorum::PresenceLookup make_lookup(std::string_view states) {
    return [states](DiskId disk) -> SynchronizationQuorum::MemberPresence {
      const char state = states.at(std::to_underlying(disk) - 1);
      if (state == 'f' || state == 'a') return {DiskPresence::failed, state == 'a'};
      return {state == 'o' ? DiskPresence::offline : DiskPresence::online};
    };
  }

  bool can_synchronize(std::string_view states) const {
    return make_quorum(states).can_synchronize(make_lookup(states));
  }

  DiskList list_awaited_members(std::string_view states) const {
    return make_quorum(states).list_awaited_members(make_lookup(states));
  }

  ExtentEntry entry{Epoch::first, {kA, kB, kC}};
};

TEST_F(SynchronizationQuorumTest, DiscardFloorNeedsAVerifiedMemberOfEverySavingSet) {
  const auto get_discard_floor = [&](bool is_verified) {
    SynchronizationQuorum quorum(entry);
    quorum.record_answer({.disk = kA, .version = kOld, .is_verified = is_verified});
    for (const DiskId disk : {kB, kC})
      quorum.record_answer({.disk = disk, .version = kNew, .is_verified = true});
    return quorum.get_discard_floor();
  };
  EXPECT_EQ(get_discard_floor(true), kOld);
  EXPECT_EQ(get_discard_floor(false), kNew);
  entry.omitted_members = {kA};
  EXPECT_EQ(get_discard_floor(true), kNew);
  entry.omitted_members.clear();
  entry = entry.start_transition({kB, kC, kD}).start_transition({kA, kB, kC});
  EXPECT_EQ(get_discard_floor(true), kNew);
}

TEST_F(SynchronizationQuorumTest, TwoRestartedMembersSufficeOnceTheThirdIsRecordedAsAbsent) {
  EXPECT_TRUE(can_synchronize("-vv"));
  EXPECT_FALSE(can_synchronize("-uu"));
  EXPECT_TRUE(can_synchronize("ouu"));
  EXPECT_TRUE(can_synchronize("fuu"));
}

TEST_F(SynchronizationQuorumTest, OnlyAVerifiedSurvivorSufficesBesideAnOfflineMember) {
  EXPECT_TRUE(can_synchronize("fov"));
  EXPECT_FALSE(can_synchronize("fou"));
  EXPECT_TRUE(can_synchronize("ffu"));
}

TEST_F(SynchronizationQuorumTest, WaitsForOneOfTwoOfflineMembersOfCurrent) {
  EXPECT_FALSE(can_synchronize("oov"));
}

TEST_F(SynchronizationQuorumTest, CountsNoSalvagedDiskAndNoPossibleClone) {
  for (const char* states : {"ous", "our", "ffs", "ffr", "sss", "rrr"}) {
    EXPECT_FALSE(can_synchronize(states)) << states;
  }
  for (const char* states : {"ovs", "fus", "uss", "urr"}) {
    EXPECT_TRUE(can_synchronize(states)) << states;
  }
}

TEST_F(SynchronizationQuorumTest, NeedsAWitnessOfNext) {
  entry = entry.start_transition({kB, kC, kD});
  EXPECT_FALSE(can_synchronize("vuoo"));
  EXPECT_TRUE(can_synchronize("vuou"));
  EXPECT_FALSE(can_synchronize("vfou"));
  EXPECT_TRUE(can_synchronize("vfoj"));
}

TEST_F(SynchronizationQuorumTest, NeedsAWitnessOfEachRetainedSet) {
  entry = entry.start_transition({kB, kC, kD}).start_transition({kA, kB, kE});
  EXPECT_FALSE(can_synchronize("vfffv"));
  EXPECT_TRUE(can_synchronize("vffvv"));
}

TEST_F(SynchronizationQuorumTest, AllOfCurrentReplaceTheWitnessesOfOtherSets) {
  entry = entry.start_transition({kC, kD, kE});
  EXPECT_TRUE(can_synchronize("uuuoo"));
  EXPECT_FALSE(can_synchronize("suuoo"));
}

TEST_F(SynchronizationQuorumTest, NeedsAWitnessOfEachShortSetUntilTheCutover) {
  entry = entry.omit_member(kA).start_transition(entry.current);
  EXPECT_FALSE(can_synchronize("vuo"));
  EXPECT_FALSE(can_synchronize("vff"));
  EXPECT_FALSE(can_synchronize("vrf"));
  EXPECT_FALSE(can_synchronize("vrr"));
  EXPECT_FALSE(can_synchronize("vss"));
  EXPECT_TRUE(can_synchronize("vru"));
  EXPECT_TRUE(can_synchronize("uvo"));
  EXPECT_TRUE(can_synchronize("ouu"));
  entry = entry.cut_over();
  EXPECT_TRUE(can_synchronize("vuo"));
}

TEST_F(SynchronizationQuorumTest, WaitsForAnOfflineMemberBesideAnAssumedFailure) {
  EXPECT_FALSE(can_synchronize("aov"));
  EXPECT_THAT(list_awaited_members("aov"), testing::ElementsAre(kB));
  for (const std::string_view states : {"aav", "afv", "auu"}) {
    EXPECT_TRUE(can_synchronize(states)) << states;
  }
}

TEST_F(SynchronizationQuorumTest, ListsOnlyTheOfflineMembersThatAreNeeded) {
  using testing::ElementsAre;
  for (const char* states : {"ovv", "ouu", "fov", "-uu", "fff"}) {
    EXPECT_THAT(list_awaited_members(states), ElementsAre()) << states;
  }
  EXPECT_THAT(list_awaited_members("fou"), ElementsAre(kB));
  EXPECT_THAT(list_awaited_members("oov"), ElementsAre(kA, kB));
  entry = entry.start_transition({kB, kC, kD});
  EXPECT_THAT(list_awaited_members("vuoo"), ElementsAre(kC, kD));
}

TEST_F(SynchronizationQuorumTest, IsExhaustiveOnlyIfEveryUnresponsiveMemberHasFailed) {
  entry = entry.start_transition({kB, kC, kD});
  EXPECT_FALSE(make_quorum("vvvo").is_exhaustive(make_lookup("vvvo")));
  EXPECT_TRUE(make_quorum("vvvf").is_exhaustive(make_lookup("vvvf")));
}

TEST_F(SynchronizationQuorumTest, LowersExhaustiveFloorOnlyBelowVersionThatWasNeverSaved) {
  SynchronizationQuorum quorum(entry);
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

TEST_F(SynchronizationQuorumTest, KeepsExhaustiveFloorAtVersionThatNextCanHaveSaved) {
  entry = entry.start_transition({kB, kC, kD});
  SynchronizationQuorum quorum(entry);
  quorum.record_answer({kA, kOld, true});
  quorum.record_answer({kB, kOld, false});
  for (const DiskId disk : {kC, kD}) quorum.record_answer({disk, kNew, true});
  EXPECT_EQ(quorum.get_exhaustive_floor(), kNew);
}

}  // namespace
}  // namespace evac::synchronization_quorum_test
