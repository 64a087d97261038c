#include "protocol/session_concealment.h"

#include <gtest/gtest.h>

#include "map/ownership.h"
#include "protocol/access.h"

namespace evac::session_concealment_test {
namespace {

constexpr TokenId kWriterToken{0x123456789abcdef0};
constexpr Uuid kActivationId{7, 0x0fedcba987654321};

VolumeRecord make_owned_volume() {
  VolumeRecord volume;
  const SessionIdentity session{{kWriterToken, volume.sessions.last_claim}, kActivationId, "db@a"};
  apply_ownership_event(volume, ActivateEvent{session, volume.generation}, Revision{1});
  apply_ownership_event(volume, ClaimEvent{session}, Revision{2});
  return volume;
}

TEST(SessionConcealmentTest, OtherCertificateLearnsNoIdThatActsOnTheWriter) {
  VolumeRecord volume = make_owned_volume();
  volume.transfer = VolumeTransfer{.token = kWriterToken};
  const VolumeRecord seen = conceal_sessions(volume, PeerIdentity{kClientRole, "d"});
  const SessionState& state = seen.sessions;
  EXPECT_FALSE(has_activation(volume, state.activation.value().id));
  EXPECT_FALSE(has_activation(volume, state.last_writer_activation));
  EXPECT_NE(seen.transfer.value().token, kWriterToken);
  EXPECT_EQ(state.activation.value().token, state.last_writer);
  const SessionToken forged{TokenId{1}, kInitialClaim, {state.last_writer}};
  EXPECT_FALSE(is_eligible(volume, forged));

  const SessionToken successor{TokenId{1}, kInitialClaim, {kWriterToken}};
  EXPECT_TRUE(is_eligible(reveal_token(seen, successor), successor));
}

TEST(SessionConcealmentTest, OpenOfAnotherSessionLeavesTheIdOfAReleasedWriter) {
  VolumeRecord volume = make_owned_volume();
  const PeerIdentity reader{kReaderRole, "backup"};
  volume.owner.clear();
  EXPECT_NE(conceal_sessions(volume, reader).sessions.last_writer_activation, kActivationId);
  volume.sessions.activation.value().token = TokenId{1};
  volume.sessions.activation.value().id = Uuid{1, 1};
  EXPECT_EQ(conceal_sessions(volume, reader).sessions.last_writer_activation, kActivationId);
}

TEST(SessionConcealmentTest, OwnCertificateAndTrustedRolesSeeEverything) {
  const VolumeRecord volume = make_owned_volume();
  for (const PeerIdentity& receiver : {PeerIdentity{kClientRole, "db"}, {kGatewayRole, "g"}}) {
    EXPECT_EQ(encode_value(conceal_sessions(volume, receiver)), encode_value(volume));
  }
}

}  // namespace
}  // namespace evac::session_concealment_test
