#include "controller/web/drain_estimator.h"

#include <gtest/gtest.h>

namespace evac::drain_estimator_test {
namespace {

constexpr DiskId kFirst{1};
constexpr DiskId kSecond{2};

DiskSummary make_disk(DiskId id, DiskState state, uint64_t extent_count) {
  const DrainCause cause = state == DiskState::draining ? DrainCause::risk_score : DrainCause::none;
  return {.record = {.id = id, .drain_cause = cause}, .state = state, .extent_count = extent_count};
}

class DrainEstimatorTest : public testing::Test {
 protected:
  std::map<DiskId, DrainEstimate> add_listing(Duration time,
                                              const std::vector<DiskSummary>& disks) {
    estimator_.add_listing(TimePoint(time), disks);
    return estimator_.compute_estimates();
  }

 private:
  DrainEstimator estimator_;
};

TEST_F(DrainEstimatorTest, CountsExtentsThatLeftBeforeTheDrainWasObserved) {
  EXPECT_TRUE(add_listing(0s, {make_disk(kFirst, DiskState::active, 100)}).empty());
  DrainEstimate estimate = add_listing(5s, {make_disk(kFirst, DiskState::draining, 90)}).at(kFirst);
  EXPECT_EQ(estimate.total_extents, 100);
  EXPECT_EQ(estimate.get_remaining_seconds(), std::nullopt);
  estimate = add_listing(15s, {make_disk(kFirst, DiskState::draining, 70)}).at(kFirst);
  EXPECT_EQ(estimate.total_extents, 100);
  EXPECT_EQ(estimate.get_remaining_seconds(), 35);
}

TEST_F(DrainEstimatorTest, GivesNoTimeAfterProgressStops) {
  add_listing(0s, {make_disk(kFirst, DiskState::failed, 100)});
  add_listing(10s, {make_disk(kFirst, DiskState::failed, 50)});
  const auto estimates = add_listing(35s, {make_disk(kFirst, DiskState::failed, 50)});
  EXPECT_EQ(estimates.at(kFirst).get_remaining_seconds(), std::nullopt);
}

TEST_F(DrainEstimatorTest, RestartsAfterUndrain) {
  add_listing(0s, {make_disk(kFirst, DiskState::draining, 100)});
  add_listing(1s, {make_disk(kFirst, DiskState::active, 40)});
  const auto estimates = add_listing(2s, {make_disk(kFirst, DiskState::draining, 40)});
  EXPECT_EQ(estimates.at(kFirst).total_extents, 40);
  EXPECT_EQ(estimates.at(kFirst).extents_per_second, 0);
}

TEST_F(DrainEstimatorTest, SumOmitsDrainsThatEndedBeforeThePresentOnes) {
  add_listing(0s, {make_disk(kFirst, DiskState::draining, 300)});
  add_listing(5s, {make_disk(kFirst, DiskState::draining, 0)});
  const auto estimates = add_listing(10s, {make_disk(kFirst, DiskState::draining, 0),
                                           make_disk(kSecond, DiskState::draining, 50)});
  EXPECT_EQ(sum_estimates(estimates).total_extents, 50);
}

TEST_F(DrainEstimatorTest, FollowsAnOfflineDiskOnceItsExtentsLeave) {
  EXPECT_TRUE(add_listing(0s, {make_disk(kFirst, DiskState::offline, 100)}).empty());
  add_listing(5s, {make_disk(kFirst, DiskState::offline, 90)});
  const DrainEstimate estimate =
      add_listing(15s, {make_disk(kFirst, DiskState::offline, 80)}).at(kFirst);
  EXPECT_EQ(estimate.total_extents, 100);
  EXPECT_EQ(estimate.get_remaining_seconds(), 80);
}

TEST_F(DrainEstimatorTest, SumOmitsTheRateOfCompletedDrains) {
  add_listing(0s, {make_disk(kFirst, DiskState::draining, 50),
                   make_disk(kSecond, DiskState::draining, 50)});
  const DrainEstimate sum =
      sum_estimates(add_listing(10s, {make_disk(kFirst, DiskState::draining, 0),
                                      make_disk(kSecond, DiskState::draining, 40)}));
  EXPECT_EQ(sum.total_extents, 100);
  EXPECT_EQ(sum.get_remaining_seconds(), 40);
}

}  // namespace
}  // namespace evac::drain_estimator_test
