#include "map/ownership.h"

#include <gtest/gtest.h>

#include "map/ownership_migration.h"
#include "runtime/signal.h"
#include "support/expected_failure.h"

namespace evac::ownership_test {
namespace {

using enum SessionOutcome;

class OwnershipMachineTest : public testing::Test {
 protected:
  SessionOutcome apply_event(const OwnershipEvent& event) {
    return apply_ownership_event(volume, event, Revision{counter += 10}).outcome;
  }
  SessionIdentity make_session(const std::string& client) {
    ++counter;
    return {{TokenId{counter}, volume.sessions.last_claim}, {1, counter}, client};
  }
  /// Gives `session` a new activation id.
  SessionOutcome open_session(SessionIdentity& session, bool may_end_writer = false) {
    session.activation_id = {1, ++counter};
    return apply_event(ActivateEvent{session, volume.generation, false, may_end_writer});
  }
  /// Like `open_session`, by a client that has heard from every controller.
  SessionOutcome open_after_upgrade(SessionIdentity& session, Uuid first_activation_id = {}) {
    session.activation_id = {1, ++counter};
    return apply_event(ActivateEvent{.session = session,
                                     .observed_generation = volume.generation,
                                     .first_activation_id = first_activation_id,
                                     .are_controllers_upgraded = true});
  }
  SessionIdentity start_writer(const std::string& client) {
    SessionIdentity session = make_session(client);
    EXPECT_EQ(open_session(session), granted);
    EXPECT_EQ(apply_event(ClaimEvent{session}), granted);
    return session;
  }
  /// `session` has just opened.
  ClaimEvent make_standby_claim(const SessionIdentity& session) const {
    return {session, {}, true, volume.sessions.contender_generation};
  }

  VolumeRecord volume;
  uint64_t counter = 100;
};

TEST_F(OwnershipMachineTest, DelayedDuplicatesLeaveAReconnectedWriterUnchanged) {
  const SessionIdentity first = start_writer("a");
  SessionIdentity second = first;
  ASSERT_EQ(open_session(second), granted);
  EXPECT_FALSE(volume.is_settled());
  ASSERT_EQ(apply_event(ClaimEvent{second}), granted);
  const std::string expected = encode_value(volume);
  EXPECT_EQ(apply_event(ActivateEvent{first}), superseded);
  EXPECT_EQ(apply_event(ClaimEvent{first}), superseded);
  EXPECT_EQ(apply_event(BarrierEvent{first, volume.generation}), superseded);
  apply_event(ReleaseEvent{first});
  EXPECT_EQ(apply_event(ActivateEvent{second}), granted);
  EXPECT_EQ(apply_event(ClaimEvent{second}), granted);
  EXPECT_EQ(encode_value(volume), expected);
}

TEST_F(OwnershipMachineTest, TokenThatHasReadBesideAWriterNeverActivates) {
  const SessionIdentity writer = start_writer("a");
  SessionIdentity reader = make_session("a");
  EXPECT_EQ(open_session(reader), refused);
  apply_event(ReleaseEvent{writer});
  EXPECT_TRUE(volume.is_settled());
  EXPECT_FALSE(volume.has_owner());
  EXPECT_EQ(open_session(reader), refused);
  EXPECT_EQ(apply_event(ClaimEvent{writer}), superseded);
}

TEST_F(OwnershipMachineTest, RefusalBesideAWriterRaisesTheClaimOnlyForControllersOfRelease04) {
  start_writer("a");
  SessionIdentity reader = make_session("a");
  EXPECT_EQ(open_session(reader), refused);
  const Generation claim = volume.sessions.last_claim;
  EXPECT_GT(claim, reader.token.limit);
  reader = make_session("a");
  EXPECT_EQ(open_after_upgrade(reader), refused);
  EXPECT_EQ(volume.sessions.last_claim, claim);
  EXPECT_FALSE(is_eligible(volume, reader.token));
  EXPECT_FALSE(is_eligible(volume, {TokenId{1}, claim, {reader.token.id}}));
  reader = make_session("a");
  EXPECT_EQ(open_session(reader), refused);
  EXPECT_EQ(volume.sessions.last_claim, claim);
}

TEST_F(OwnershipMachineTest, RefusedSuccessorStaysRefusedAfterAClaimOfItsSource) {
  SessionIdentity source = start_writer("a");
  SessionIdentity successor{{TokenId{1}, source.token.limit, {source.token.id}}, {}, "b"};
  volume.fences.owners = {"b"};
  EXPECT_EQ(open_session(successor), refused);
  volume.fences.owners.clear();
  apply_event(ReleaseEvent{source});
  ASSERT_EQ(open_session(source), granted);
  ASSERT_EQ(apply_event(ClaimEvent{source}), granted);
  EXPECT_EQ(open_session(successor), refused);
}

TEST_F(OwnershipMachineTest, RefusedTokensStayIneligibleWhenTheirListIsFull) {
  SessionIdentity writer = start_writer("a");
  std::vector<SessionToken> tokens;
  for (size_t index = 0; index <= 2 * kMaximumRefusedTokenCount; ++index) {
    SessionIdentity reader = make_session("a");
    EXPECT_EQ(open_after_upgrade(reader), refused);
    tokens.push_back(reader.token);
  }
  EXPECT_LE(volume.sessions.refused_tokens.size(), kMaximumRefusedTokenCount);
  for (const SessionToken& token : tokens) EXPECT_FALSE(is_eligible(volume, token));
  EXPECT_EQ(open_after_upgrade(writer), granted);
}

TEST_F(OwnershipMachineTest, RefusedClaimMakesItsTokenIneligible) {
  const SessionIdentity owner = start_writer("a");
  SessionIdentity guest = make_session("b");
  ASSERT_EQ(open_session(guest, true), granted);
  EXPECT_EQ(apply_event(ClaimEvent{.session = guest, .is_persistent_token = true}), refused);
  apply_event(ReleaseEvent{owner});
  ASSERT_FALSE(volume.has_owner());
  EXPECT_EQ(open_session(guest), refused);
}

TEST_F(OwnershipMachineTest, OnlyTheLatestConnectionOfATokenActivatesAgain) {
  SessionIdentity guest = make_session("a");
  SessionIdentity reader = make_session("a");
  ASSERT_EQ(open_after_upgrade(guest), granted);
  const Uuid first_activation_id = guest.activation_id;
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(open_after_upgrade(reader), granted);
    SessionIdentity early_guest = guest;
    EXPECT_EQ(open_after_upgrade(early_guest, first_activation_id), superseded);
    apply_event(ReleaseEvent{.session = reader, .is_reader = true});
    EXPECT_TRUE(has_activation(volume, reader.activation_id));
    EXPECT_EQ(open_after_upgrade(guest, first_activation_id), granted);
  }
  ASSERT_EQ(open_session(guest), granted);
  ASSERT_EQ(open_after_upgrade(reader), granted);
  apply_event(ReleaseEvent{.session = reader, .is_reader = true});
  EXPECT_EQ(open_after_upgrade(guest, first_activation_id), superseded);
}

TEST_F(OwnershipMachineTest, WriterThatIsRefusedAtAnotherAddressStaysRefused) {
  SessionIdentity writer = start_writer("a");
  SessionIdentity moved = writer;
  moved.client = "b";
  ASSERT_EQ(open_after_upgrade(moved), refused);
  const SessionOutcome outcome = open_after_upgrade(writer);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(outcome, refused));
}

TEST_F(OwnershipMachineTest, ReconnectionOfAnEndedWriterClaimsNothing) {
  SessionIdentity writer = start_writer("a");
  SessionIdentity reader = make_session("a");
  ASSERT_EQ(open_session(reader, true), granted);
  writer.activation_id = {1, ++counter};
  ASSERT_EQ(apply_event(ActivateEvent{writer, volume.generation, false, false, WriterProcess{}}),
            granted);
  EXPECT_EQ(get_session_phase(volume), SessionPhase::activated);
  EXPECT_TRUE(is_eligible(volume, reader.token));
}

TEST_F(OwnershipMachineTest, BarrierKeepsTheWriterAndIsIdempotent) {
  const SessionIdentity writer = start_writer("a");
  const BarrierEvent barrier{writer, volume.generation};
  EXPECT_EQ(apply_event(barrier), granted);
  const Generation generation = volume.generation;
  EXPECT_GT(generation, barrier.generation);
  EXPECT_EQ(apply_event(barrier), granted);
  EXPECT_EQ(volume.generation, generation);
  EXPECT_FALSE(volume.is_settled());
  EXPECT_EQ(get_session_phase(volume), SessionPhase::writing);
}

TEST_F(OwnershipMachineTest, EvictionAndRebuildMakeEveryTokenIneligible) {
  for (const OwnershipEvent& event :
       {OwnershipEvent(RebuildEvent{}), OwnershipEvent(EvictEvent{})}) {
    SessionIdentity writer = start_writer("a");
    SessionIdentity other = make_session("b");
    apply_event(event);
    EXPECT_EQ(open_session(writer), refused);
    EXPECT_EQ(open_session(other), refused);
  }
}

TEST_F(OwnershipMachineTest, SuccessorTakesTheOwnershipOnceAtItsFirstWrite) {
  SessionIdentity source = start_writer("a");
  SessionIdentity successor{{TokenId{1}, source.token.limit, {source.token.id}}, {}, "b"};
  ASSERT_EQ(open_session(successor), standby);
  const ClaimEvent closed = make_standby_claim(successor);
  ASSERT_EQ(open_session(successor), standby);
  EXPECT_TRUE(has_activation(volume, source.activation_id));
  const ClaimEvent claim = make_standby_claim(successor);
  EXPECT_EQ(apply_event(claim), granted);
  EXPECT_EQ(apply_event(claim), granted);
  EXPECT_EQ(volume.owner, "b");
  EXPECT_EQ(apply_event(closed), superseded);
  ASSERT_EQ(open_session(successor), granted);
  EXPECT_EQ(apply_event(claim), superseded);
  EXPECT_EQ(open_session(source, true), refused);
}

TEST_F(OwnershipMachineTest, ReconnectionOfAStandbySupersedesItsEarlierConnection) {
  SessionIdentity source = start_writer("a");
  SessionIdentity successor{{TokenId{1}, source.token.limit, {source.token.id}}, {}, "b"};
  ASSERT_EQ(open_session(successor), standby);
  const ClaimEvent delayed = make_standby_claim(successor);
  ASSERT_EQ(open_session(successor), standby);
  EXPECT_EQ(apply_event(delayed), superseded);
  ASSERT_EQ(open_session(source), granted);
  ASSERT_EQ(apply_event(ClaimEvent{source}), granted);
  EXPECT_EQ(apply_event(delayed), superseded);
  EXPECT_EQ(apply_event(make_standby_claim(successor)), granted);
}

TEST_F(OwnershipMachineTest, MigrationKeepsOnlyTheExportNameOfTheWriterEligible) {
  volume.generation = volume.settled_generation = Generation{50};
  volume.owner = "a";
  volume.format3.host_caches.stored_value = {{TokenId{7}, Generation{51}},
                                             {TokenId{8}, Generation{1}}};
  volume.format3.host_cache_history.stored_value.writer_id = TokenId{7};
  migrate_volume_ownership(volume);
  const std::string expected = encode_value(volume);
  migrate_volume_ownership(volume);
  EXPECT_EQ(encode_value(volume), expected);
  EXPECT_FALSE(volume.is_settled());
  EXPECT_TRUE(volume.fences.is_unconfirmed);
  EXPECT_FALSE(is_eligible(volume, {kMigratedWriterToken, kInitialClaim}));
  EXPECT_FALSE(is_eligible(volume, {TokenId{8}, Generation{50}}));
  SessionIdentity session{{TokenId{7}, Generation{20}}, {}, "b"};
  EXPECT_EQ(open_session(session), refused);
  session.client = "a";
  EXPECT_EQ(open_session(session), granted);
  EXPECT_EQ(apply_event(ClaimEvent{session}), granted);
}

TEST_F(OwnershipMachineTest, MigrationKeepsACleanlyClosedWriterUnlessAnotherOwnerHasFollowedIt) {
  volume.generation = volume.settled_generation = Generation{50};
  volume.format3.former_owner.stored_value = "a";
  volume.format3.preceding_generation.stored_value = Generation{30};
  volume.format3.host_cache_history.stored_value.writer_id = TokenId{7};
  migrate_volume_ownership(volume);
  EXPECT_TRUE(volume.is_settled());
  EXPECT_FALSE(volume.fences.is_unconfirmed);
  EXPECT_TRUE(is_eligible(volume, {TokenId{8}, Generation{51}}));
  SessionIdentity session{{TokenId{7}, Generation{30}}, {}, "a"};
  EXPECT_EQ(open_session(session), refused);
  session.token.limit = Generation{31};
  EXPECT_EQ(open_session(session), granted);
  EXPECT_EQ(apply_event(ClaimEvent{session}), granted);
}

/// Returns the id of an export name that release 0.3 has printed after `earlier_count` caches.
constexpr TokenId make_cache_id(uint64_t earlier_count) {
  return TokenId{(earlier_count << 32) + 7};
}

/// A record of release 0.3 whose generation is 50, and whose host "a" has written last.
class MigratedCacheTest : public OwnershipMachineTest {
 protected:
  static constexpr TokenId kWriter = make_cache_id(1);
  static constexpr TokenId kSuccessor = make_cache_id(2);
  static constexpr Generation kShared{51};

  void migrate_record(bool is_released, TokenId writer_id, std::vector<OldHostCache> caches,
                      Generation unfinished_generation = Generation::none) {
    volume = {.generation = Generation{50}};
    (is_released ? volume.format3.former_owner.stored_value : volume.owner) = "a";
    volume.format3.preceding_generation.stored_value = Generation{10};
    volume.format3.unfinished_generation.stored_value = unfinished_generation;
    volume.format3.host_caches.stored_value = std::move(caches);
    volume.format3.host_cache_history.stored_value.writer_id = writer_id;
    migrate_volume_ownership(volume);
  }

  /// Leaves the record unchanged.
  bool can_write(TokenId id, uint64_t limit, const std::string& client = "a") {
    const ScopeExit restore_record([&, original = volume] { volume = original; });
    SessionIdentity session{{id, Generation{limit}}, {}, client};
    return open_session(session) == granted && apply_event(ClaimEvent{session}) == granted;
  }
};

TEST_F(MigratedCacheTest, GuestThatHasOnlyReadSinceACrashWritesOnItsHost) {
  for (const TokenId writer_id : {kWriter, TokenId::none}) {
    migrate_record(false, writer_id, {{kWriter, kShared}, {kSuccessor, kShared}});
    EXPECT_TRUE(can_write(kSuccessor, 50));
    EXPECT_FALSE(can_write(kSuccessor, 50, "b"));
    EXPECT_FALSE(can_write(kSuccessor, 10));
    SessionIdentity destination{{TokenId{1}, Generation{50}, {kSuccessor}}, {}, "b"};
    EXPECT_EQ(open_session(destination), standby);
    EXPECT_EQ(apply_event(make_standby_claim(destination)), granted);
    apply_event(ReleaseEvent{destination});
    EXPECT_FALSE(can_write(kSuccessor, 50));
    EXPECT_FALSE(can_write(kWriter, 20));
  }
}

TEST_F(MigratedCacheTest, GuestIsRefusedIfTheWriterCanHaveWrittenBesideIt) {
  // The writer has closed cleanly, was printed later, or used another gateway.
  migrate_record(false, kWriter, {{kSuccessor, kShared}});
  EXPECT_FALSE(can_write(kSuccessor, 50));
  migrate_record(false, kSuccessor, {{kWriter, kShared}, {kSuccessor, kShared}});
  EXPECT_FALSE(can_write(kWriter, 20));
  migrate_record(false, kWriter, {{kWriter, kShared}, {kSuccessor, Generation{1}}});
  EXPECT_FALSE(can_write(kSuccessor, 50));

  migrate_record(false, kWriter, {{kWriter, kShared}, {kSuccessor, kShared}});
  SessionIdentity writer{{kWriter, Generation{20}}, {}, "a"};
  EXPECT_EQ(open_session(writer), granted);
  EXPECT_FALSE(can_write(kSuccessor, 50));
}

TEST_F(MigratedCacheTest, WriterIsRefusedAfterAnotherProgramOfItsGatewayHasWritten) {
  // Release 0.3 leaves this record whether the second program has written or only read.
  migrate_record(false, kWriter, {{kWriter, kShared}, {kSuccessor, kShared}});
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(can_write(kWriter, 20)));
}

TEST_F(MigratedCacheTest, WriterThatHasReopenedAfterItsCleanCloseWrites) {
  migrate_record(true, kWriter, {{kWriter, Generation{16}}}, Generation{15});
  EXPECT_TRUE(can_write(kWriter, 20));
}

TEST_F(MigratedCacheTest, WriterIsRefusedAfterAProgramWithoutAToken) {
  // That program has followed a clean close, and is the owner.
  migrate_record(false, kWriter, {});
  EXPECT_FALSE(can_write(kWriter, 20));
  migrate_record(false, kWriter, {{kWriter, Generation{1}}});
  EXPECT_FALSE(can_write(kWriter, 20));
  // It has followed a lost connection, through the same gateway or another one, and has closed.
  migrate_record(true, kWriter, {{kWriter, kShared}});
  EXPECT_FALSE(can_write(kWriter, 20));
  migrate_record(true, kWriter, {{kWriter, Generation{31}}}, Generation{30});
  EXPECT_FALSE(can_write(kWriter, 20));
  // It has followed the reopening, and has left an unanswered write.
  migrate_record(true, kWriter, {{kWriter, Generation{1}}}, Generation{50});
  EXPECT_FALSE(can_write(kWriter, 20));
}

TEST_F(OwnershipMachineTest, MigrationLetsTheLastOwnerResumeADeviceWithoutAToken) {
  volume.generation = Generation{50};
  volume.owner = "a";
  migrate_volume_ownership(volume);
  SessionIdentity device{{kMigratedWriterToken, kInitialClaim}, {}, "b"};
  EXPECT_EQ(open_session(device), refused);
  device.client = "a";
  EXPECT_EQ(open_session(device), granted);
  start_writer("a");
  EXPECT_EQ(open_session(device, true), refused);
}

}  // namespace
}  // namespace evac::ownership_test
