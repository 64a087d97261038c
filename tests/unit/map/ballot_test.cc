#include "map/ballot.h"

#include <gtest/gtest.h>

#include "map/quorum.h"

namespace evac::ballot_test {
namespace {

/// A recovery of the map raises its revision to the time in microseconds.
constexpr uint64_t kRecoveredRevision = 1'800'000'000'000'000;

TEST(BallotTest, LiesBetweenTheWritesOfTwoGenerationsAndRisesWithTheRevision) {
  for (const uint64_t revision : {uint64_t{10}, kRecoveredRevision}) {
    const Generation generation{revision};
    Version ballot = make_first_ballot(generation, Revision{revision});
    EXPECT_GT(ballot, (Version{revision - 1, uint64_t{1} << 62U}));
    while (const Result<Version> next = make_next_ballot(ballot)) ballot = *next;
    EXPECT_TRUE(is_ballot(ballot));
    EXPECT_EQ(get_ballot_generation(ballot), generation);
    EXPECT_LT(ballot, make_first_ballot(generation, Revision{revision + 1}));
    EXPECT_LT(ballot, (Version{revision, 0}));
  }
}

TEST(BallotTest, WriteOfALaterOwnerIsNoCopyOfAFencedVersionAfterARecovery) {
  const ExtentEntry entry{.current = {DiskId{1}, DiskId{2}, DiskId{3}}};
  const Version fenced{kRecoveredRevision, 1};
  Quorum quorum(entry);
  quorum.record_answer({DiskId{1}, fenced, true});
  for (const DiskId disk : {DiskId{2}, DiskId{3}}) {
    quorum.record_answer({.disk = disk,
                          .version = {kRecoveredRevision + 5, 1},
                          .is_verified = true,
                          .generation = Generation{kRecoveredRevision + 5}});
  }
  EXPECT_FALSE(quorum.permits_read(fenced, false));
}

}  // namespace
}  // namespace evac::ballot_test
