#include "server/replica/replica_trust.h"

#include <gtest/gtest.h>

namespace evac::replica_trust_test {
namespace {

TEST(ReplicaTrustTest, VerifiesOnlyTheBlocksThatASynchronizationHasObtained) {
  ReplicaTrust trust(TrustState::unverified);
  EXPECT_FALSE(trust.are_blocks_verified(0, 1));
  trust.complete_synchronization({2});
  EXPECT_FALSE(trust.is_verified());
  EXPECT_TRUE(trust.are_blocks_verified(0, 2));
  EXPECT_FALSE(trust.are_blocks_verified(1, 2));
  trust.complete_synchronization({});
  EXPECT_TRUE(trust.is_verified());
}

TEST(ReplicaTrustTest, ReversionEndsEveryVerificationAndProof) {
  ReplicaTrust trust(TrustState::continuous);
  trust.complete_synchronization({2});
  trust.start_reversion({1, 5});
  trust.start_reversion({1, 3});
  EXPECT_FALSE(trust.are_blocks_verified(0, 1));
  EXPECT_EQ(trust.get_reverted_version(), Version(1, 5));
  trust.complete_reversion();
  EXPECT_EQ(trust.get_state(), TrustState::unverified);
}

TEST(ReplicaTrustDeathTest, RefusesVerificationWithoutProofOrDuringAReversion) {
  ReplicaTrust trust(TrustState::joining);
  EXPECT_DEATH(trust.restore_verification(), "TrustState::continuous");
  trust.start_reversion({1, 5});
  EXPECT_DEATH(trust.complete_synchronization({}), "TrustState::reverting");
}

}  // namespace
}  // namespace evac::replica_trust_test
