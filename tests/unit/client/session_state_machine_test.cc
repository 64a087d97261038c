#include "client/session_state_machine.h"

#include <gtest/gtest.h>

namespace evac::session_state_machine_test {
namespace {

using State = SessionStateMachine::State;
using TokenScope = SessionStateMachine::TokenScope;

/// Connects clients' state machines to that of one volume record, without I/O.
class SessionStateMachineTest : public testing::Test {
 protected:
  struct Client {
    SessionIdentity get_identity() const {
      return {machine.get_token(), machine.get_activation_id(), host};
    }

    SessionStateMachine machine;
    std::string host;
  };

  SessionToken make_token() { return {TokenId{++id_count_}, volume.sessions.last_claim}; }

  Client open_session(TokenScope scope, SessionToken token, std::string host = "a") {
    Client client{{std::move(token), scope, host}, host};
    activate_session(client);
    return client;
  }

  Client open_writer(TokenScope scope) {
    Client client = open_session(scope, make_token());
    claim_volume(client);
    EXPECT_TRUE(client.machine.is_writing());
    return client;
  }

  void activate_session(Client& client) {
    if (!client.machine.can_activate(volume)) return client.machine.disconnect_peer();
    const SessionIdentity identity{client.machine.get_token(), {0, ++id_count_}, client.host};
    client.machine.complete_activation(identity.activation_id,
                                       apply_event(ActivateEvent{identity, volume.generation}));
  }

  void claim_volume(Client& client) {
    const bool is_standby = client.machine.get_state() == State::standby;
    client.machine.start_claim();
    client.machine.complete_claim(apply_event(ClaimEvent{
        client.get_identity(), {}, is_standby, client.machine.get_standby_generation()}));
  }

  SessionResponse apply_event(const OwnershipEvent& event) {
    const OwnershipDecision decision = apply_ownership_event(volume, event, Revision{++id_count_});
    return {decision, volume};
  }

  /// Returns whether a read quorum suffices for a version of the first generation.
  bool trusts_old_version(const Client& client) const {
    return client.machine.make_read_view(volume, Version{}).is_known_saved(Version{});
  }

  VolumeRecord volume{.name = "volume"};

 private:
  uint64_t id_count_ = 0;
};

TEST_F(SessionStateMachineTest, WriterAdoptsTheGenerationOfABarrier) {
  Client writer = open_writer(TokenScope::exported);
  apply_event(BarrierEvent{writer.get_identity(), volume.generation});
  writer.machine.observe_record(volume);
  EXPECT_TRUE(writer.machine.is_writing());
  EXPECT_EQ(writer.machine.get_generation(), volume.generation);
}

TEST_F(SessionStateMachineTest, ReplicaRefusalEndsTheSessionUnlessABarrierExplainsIt) {
  Client writer = open_writer(TokenScope::exported);
  const Error refusal{ErrorCode::fenced, "refused by a replica"};
  apply_event(BarrierEvent{writer.get_identity(), volume.generation});
  writer.machine.observe_replica_refusal(writer.machine.get_generation(), refusal);
  claim_volume(writer);
  EXPECT_TRUE(writer.machine.is_writing());

  writer.machine.observe_replica_refusal(writer.machine.get_generation(), refusal);
  claim_volume(writer);
  ASSERT_EQ(writer.machine.get_state(), State::refused);
  EXPECT_EQ(writer.machine.get_error().message, refusal.message);
}

TEST_F(SessionStateMachineTest, OnlyALocalTokenActivatesAgain) {
  for (const TokenScope scope : {TokenScope::local, TokenScope::exported}) {
    Client first = open_session(scope, make_token());
    open_session(TokenScope::local, make_token());
    claim_volume(first);
    ASSERT_EQ(first.machine.get_state(), State::inactive);
    activate_session(first);
    EXPECT_EQ(first.machine.get_state(),
              scope == TokenScope::local ? State::active : State::disconnected);
  }
}

TEST_F(SessionStateMachineTest, ReconnectionDisconnectsTheEarlierConnectionWithoutARelease) {
  Client first = open_writer(TokenScope::exported);
  open_session(TokenScope::exported, first.machine.get_token());
  first.machine.observe_record(volume);
  EXPECT_EQ(first.machine.get_state(), State::disconnected);
  EXPECT_FALSE(first.machine.needs_release(volume));
}

TEST_F(SessionStateMachineTest, ClaimOfAnotherTokenRefusesTheSession) {
  Client first = open_session(TokenScope::local, make_token());
  open_writer(TokenScope::local);
  first.machine.observe_record(volume);
  ASSERT_EQ(first.machine.get_state(), State::refused);
  EXPECT_EQ(first.machine.get_error().code, ErrorCode::fenced);
}

TEST_F(SessionStateMachineTest, SuccessorEndsItsSourceOnlyWithItsClaim) {
  Client source = open_writer(TokenScope::exported);
  SessionToken token = make_token();
  token.predecessors = {source.machine.get_token().id};
  Client destination = open_session(TokenScope::exported, token, "b");
  source.machine.observe_record(volume);
  EXPECT_EQ(destination.machine.get_state(), State::standby);
  EXPECT_TRUE(source.machine.is_writing());

  claim_volume(destination);
  source.machine.observe_record(volume);
  EXPECT_TRUE(destination.machine.is_writing());
  EXPECT_EQ(source.machine.get_state(), State::refused);
}

TEST_F(SessionStateMachineTest, OpenWithoutControllersNeverWrites) {
  SessionStateMachine machine({TokenId{1}}, TokenScope::local, "a");
  machine.abandon_activation(volume);
  machine.observe_record(volume);
  EXPECT_EQ(machine.get_state(), State::refused);
  EXPECT_FALSE(machine.needs_release(volume));
}

TEST_F(SessionStateMachineTest, ReplacedConnectionReadsAsASessionWhileItsTokenIsEligible) {
  Client replaced = open_writer(TokenScope::exported);
  open_session(TokenScope::exported, replaced.machine.get_token());
  replaced.machine.observe_record(volume);
  ASSERT_EQ(replaced.machine.get_state(), State::disconnected);
  EXPECT_FALSE(trusts_old_version(replaced));
}

TEST_F(SessionStateMachineTest, RefusedConnectionReadsAsASessionWhileItsTokenIsEligible) {
  open_writer(TokenScope::local);
  apply_event(EvictEvent{});
  const Client fenced = open_session(TokenScope::exported, make_token());
  ASSERT_EQ(fenced.machine.get_state(), State::refused);
  EXPECT_FALSE(trusts_old_version(fenced));

  apply_event(EvictEvent{});
  EXPECT_TRUE(trusts_old_version(fenced));
}

}  // namespace
}  // namespace evac::session_state_machine_test
