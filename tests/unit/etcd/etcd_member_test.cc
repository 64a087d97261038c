#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "etcd/launcher/etcd_command.h"
#include "etcd/launcher/start_guard.h"
#include "etcd/launcher/write_ahead_log.h"
#include "etcd_cluster.h"
#include "net/tls/certificates.h"
#include "net/tls/tls.h"

namespace evac::etcd_member_test {
namespace {

using testing::HasSubstr;

class EtcdMemberTest : public EtcdClusterTest {
 protected:
  static constexpr size_t kRolledBack = 0;
  static constexpr size_t kLagging = 1;
  static constexpr size_t kCurrent = 2;

  /// Stops all members. Only kCurrent holds the acknowledged value "new".
  void prepare_rollback() {
    start_cluster();
    ASSERT_TRUE(put_value("key", "old"));
    wait_until_complete();
    signal_member(kRolledBack, SIGSTOP);
    save_data(kRolledBack);
    signal_member(kRolledBack, SIGCONT);
    kill_member(kLagging);
    wait_until([&] { return put_value("key", "new").has_value(); });
    kill_cluster();
    restore_data(kRolledBack);
  }

  /// Starts the two members that lack the write, and waits until one explains why it is blocked.
  void start_stale_members() {
    start_member(kRolledBack);
    start_member(kLagging);
    wait_until([&] { return is_blocked(kRolledBack) || is_blocked(kLagging); });
  }

  bool is_blocked(size_t index) const { return read_log(index).contains("force-start"); }
  /// True once the launcher has discarded the member's data and obtained a new member id.
  bool has_rejoined(size_t index) const { return read_log(index).contains("as a new member"); }

  void expect_value_on_all_members(const std::string& value) {
    wait_until_complete();
    const std::string body = fmt::format(R"({{"key":"{}"}})", encode_base64("evac/map/key"));
    for (size_t index = 0; index < kMemberCount; ++index) {
      wait_until([&] {
        const Result<Json> response = call_member(index, {"/v3/kv/range", body});
        if (!response) return false;
        const std::span<const Json> entries = get_array(*response, "kvs");
        EXPECT_EQ(entries.empty() ? "" : *get_bytes(entries.front(), "value"), value) << index;
        return true;
      });
    }
  }
};

TEST_F(EtcdMemberTest, UnguardedEtcdLosesAcknowledgedWriteAfterRollback) {
  prepare_rollback();
  start_unguarded_member(kRolledBack);
  start_unguarded_member(kLagging);
  EXPECT_EQ(load_values()["key"], "old");
}

TEST_F(EtcdMemberTest, RolledBackAndLaggingMembersWaitForTheCurrentOne) {
  prepare_rollback();
  start_stale_members();
  EXPECT_FALSE(loop.run(run_with_timeout(1s, store->get_revision())));
  start_member(kCurrent);
  expect_value_on_all_members("new");
}

TEST_F(EtcdMemberTest, ColdStartKeepsWriteWhenOneMemberIsEmptyAndOneLags) {
  prepare_rollback();
  std::filesystem::remove_all(get_data_directory(kRolledBack));
  start_cluster();
  expect_value_on_all_members("new");
}

TEST_F(EtcdMemberTest, OperatorCanStartWithoutTheLostMember) {
  prepare_rollback();
  start_stale_members();
  std::ofstream(get_data_directory(is_blocked(kLagging) ? kLagging : kRolledBack) / "force-start")
      .close();
  EXPECT_EQ(load_values()["key"], "old");
}

TEST_F(EtcdMemberTest, ReplacementAtNewAddressTakesOverTheVote) {
  start_cluster();
  ASSERT_TRUE(put_value("key", "old"));
  kill_member(2);
  std::filesystem::remove_all(get_data_directory(2));
  const EtcdMemberAddresses former = common_options.members[2];
  const EtcdMemberAddresses replacement{former.name, find_free_address(), find_free_address()};
  EtcdMemberOptions former_options = get_options(2);
  common_options.members[2] = replacement;
  start_member(2);
  expect_value_on_all_members("old");

  former_options.data_directory += ".former";
  const auto former_directory = DataDirectory::lock_directory(former_options.data_directory);
  const Result<EtcdStart> former_start = loop.run(
      wait_until_safe_to_start(tcp, *normalize_options(former_options), *former_directory));
  ASSERT_FALSE(former_start);
  EXPECT_THAT(former_start.error().message, HasSubstr(replacement.peer_address));

  kill_member(0);
  wait_until([&] { return put_value("key", "new").has_value(); });
  common_options.members[2] = former;
  start_member(0);
  wait_until([&] { return has_exited(0); });
  EXPECT_THAT(read_log(0), HasSubstr("correct the configuration"));
  EXPECT_TRUE(std::filesystem::exists(get_data_directory(0) / "member"));

  common_options.members[2] = replacement;
  start_member(0);
  expect_value_on_all_members("new");
}

TEST_F(EtcdMemberTest, RejoinsWithOldAndEmptyDirectoryAndSurvivesColdStart) {
  start_cluster();
  kill_member(0);
  save_data(0);
  start_member(0);
  wait_until_complete();
  ASSERT_TRUE(put_value("key", "value"));

  kill_member(0);
  restore_data(0);
  start_member(0);
  expect_value_on_all_members("value");

  kill_member(1);
  std::filesystem::remove_all(get_data_directory(1));
  start_member(1);
  expect_value_on_all_members("value");
  EXPECT_EQ(std::filesystem::status(get_data_directory(1)).permissions(),
            std::filesystem::perms::owner_all);

  kill_cluster();
  start_cluster();
  expect_value_on_all_members("value");
}

TEST_F(EtcdMemberTest, TwoMembersRestartBesideLaggingSurvivorWhenOneIsEmpty) {
  start_cluster();
  signal_member(2, SIGSTOP);
  wait_until([&] { return put_value("key", "value").has_value(); });
  kill_member(0);
  kill_member(1);
  std::filesystem::remove_all(get_data_directory(1));
  signal_member(2, SIGCONT);
  start_member(0);
  start_member(1);
  expect_value_on_all_members("value");
}

TEST_F(EtcdMemberTest, RecoversWhenAnyMemberIsKilledDuringRejoin) {
  start_cluster();
  for (size_t round = 0; round < 6 && !HasFailure(); ++round) {
    const std::string value = std::to_string(round);
    wait_until([&] { return put_value("key", value).has_value(); });
    const size_t rejoining = (find_leader() + 1) % kMemberCount;
    const size_t failed_index = (rejoining + round) % kMemberCount;
    const Duration delay = 1ms * get_random().draw_below(400);
    SCOPED_TRACE(fmt::format("rejoining={} failed_index={} delay={}ms", rejoining, failed_index,
                             delay / 1ms));
    kill_member(rejoining);
    start_member(rejoining);
    run_for(loop, delay);
    kill_member(failed_index);
    start_member(failed_index);
    expect_value_on_all_members(value);
  }
}

TEST_F(EtcdMemberTest, LeaderRolledBackIntoARejoinIsNotNeededAndDoesNotVote) {
  start_cluster();
  const size_t leader = find_leader();
  const size_t rejoining = (leader + 1) % kMemberCount;
  kill_member(rejoining);
  start_member(rejoining);
  wait_until([&] { return has_rejoined(rejoining); });
  signal_member(rejoining, SIGSTOP);
  signal_member(leader, SIGSTOP);
  save_data(leader);
  signal_member(leader, SIGCONT);
  wait_until([&] { return put_value("key", "new").has_value(); });
  kill_member(leader);
  signal_member(rejoining, SIGCONT);
  EXPECT_EQ(load_values()["key"], "new");

  restore_data(leader);
  start_member(leader);
  expect_value_on_all_members("new");
  EXPECT_TRUE(has_rejoined(leader));
}

TEST_F(EtcdMemberTest, BootstrapsRejoinsAndRestartsWithMutualTls) {
  const auto issue_files = [&](const std::string& authority, const std::string& role) {
    const std::filesystem::path path = directory.get_path() / authority;
    std::ignore = create_certificate_authority(path);
    return issue_certificate(path, {{role, "name"}, {"127.0.0.1"}}, path / role).value();
  };
  common_options.tls = issue_files("own", kEtcdRole);
  TlsNetwork tls(tcp, *TlsContext::load_files(issue_files("own", "controller")), {kEtcdRole});
  network = &tls;
  start_cluster();
  ASSERT_TRUE(put_value("key", "value"));
  kill_member(0);
  start_member(0);
  expect_value_on_all_members("value");
  kill_cluster();
  start_cluster();
  expect_value_on_all_members("value");

  TlsFiles foreign_files = issue_files("foreign", "controller");
  foreign_files.authority_certificate = common_options.tls->authority_certificate;
  TlsNetwork foreign(tcp, *TlsContext::load_files(foreign_files));
  for (Network* rejected : std::array<Network*, 2>{&tcp, &foreign}) {
    network = rejected;
    EXPECT_FALSE(call_member(0, {"/v3/maintenance/status", "{}"}));
  }
  store.reset();
}

TEST_F(EtcdMemberTest, EndsTheNoSpaceAlarmOnceItsCauseHasEnded) {
  const std::filesystem::path authority = directory.get_path() / "authority";
  ASSERT_TRUE(create_certificate_authority(authority));
  common_options.tls =
      issue_certificate(authority, {{kEtcdRole, "name"}, {"127.0.0.1"}}, authority / "etcd")
          .value();
  common_options.quota_bytes = 4 * kMiB;
  TlsNetwork tls(tcp, *TlsContext::load_files(*common_options.tls), {kEtcdRole});
  network = &tls;
  start_cluster();
  wait_until([&] {
    const Result<Revision> result = put_value("key", std::string(128 * kKiB, 'a'));
    return !result && result.error().code == ErrorCode::no_space;
  });
  wait_until([&] {
    if (const Result<Json> status = call_member(0, {"/v3/maintenance/status", "{}"})) {
      const uint64_t revision = get_integer(get_field(*status, "header"), "revision");
      std::ignore = call_member(
          0,
          {"/v3/kv/compaction", fmt::format(R"({{"revision":"{}","physical":true}})", revision)});
    }
    return put_value("key", "value").has_value();
  });
  kill_cluster();
  store.reset();
}

TEST_F(EtcdMemberTest, PassesTheFlagsOfTheInstalledVersion) {
  const std::filesystem::path authority = directory.get_path() / "authority";
  ASSERT_TRUE(create_certificate_authority(authority));
  common_options.tls =
      issue_certificate(authority, {{kEtcdRole, "name"}, {"127.0.0.1"}}, authority / "etcd")
          .value();
  common_options.etcd_binary = directory.get_path() / "fake-etcd";
  const auto list_arguments = [&](size_t index, std::string_view version) {
    std::ofstream(common_options.etcd_binary)
        << "#!/bin/sh\necho 'etcd Version: " << version << "'\necho \"$@\" >&2\n";
    std::filesystem::permissions(common_options.etcd_binary, std::filesystem::perms::owner_all);
    start_unguarded_member(index);
    wait_until([&] { return has_exited(index); });
    return read_log(index);
  };
  EXPECT_THAT(list_arguments(0, "3.5.21"), HasSubstr(" --experimental-peer-skip-client-san"));
  const std::string arguments = list_arguments(1, "3.7.4");
  EXPECT_THAT(arguments, HasSubstr(" --peer-skip-client-san-verification"));
  EXPECT_THAT(arguments, testing::Not(HasSubstr("--experimental")));
  EXPECT_THAT(list_arguments(2, "unknown"), HasSubstr("printed no etcd version"));
  EXPECT_THAT(list_arguments(2, "3.4.16"), HasSubstr("version=3.4.16, below the minimum 3.4.17"));
}

TEST_F(EtcdMemberTest, DivergedMemberRaisesTheAlarmAndIsReplaced) {
  common_options.etcd_binary = directory.get_path() / "frequent-checks";
  std::ofstream(common_options.etcd_binary)
      << "#!/bin/bash\nexec etcd \"${@/time=5m/time=200ms}\"\n";
  std::filesystem::permissions(common_options.etcd_binary, std::filesystem::perms::owner_all);
  const auto has_alarm = [&] {
    return std::ranges::any_of(loop.run(store->probe_members(1s)), [](const StoreMember& member) {
      return std::ranges::count(member.alarms, "CORRUPT") > 0;
    });
  };
  start_cluster();
  ASSERT_TRUE(put_value("key", "intact-value"));
  const size_t follower = (find_leader() + 1) % kMemberCount;
  kill_member(follower);
  start_member(follower);
  expect_value_on_all_members("intact-value");
  run_for(loop, 1s);
  EXPECT_FALSE(has_alarm());

  const std::filesystem::path path = get_data_directory(follower) / "member/snap/db";
  std::fstream database(path);
  const std::string bytes(std::istreambuf_iterator<char>(database), {});
  for (size_t offset = 0; (offset = bytes.find("intact-value", offset + 1)) != std::string::npos;) {
    database.seekp(static_cast<std::streamoff>(offset)).put('x').flush();
  }
  wait_until(has_alarm);
  EXPECT_FALSE(put_value("key", "refused"));

  kill_member(follower);
  start_member(follower);
  wait_until([&] { return call_member(follower, {"/v3/maintenance/status", "{}"}).has_value(); });
  wait_until([&] {
    const Result<Json> list =
        call_member(follower, {"/v3/maintenance/alarm", R"({"action":"GET"})"});
    for (const Json& alarm : list ? get_array(*list, "alarms") : std::span<const Json>()) {
      std::ignore = call_member(
          follower, {"/v3/maintenance/alarm",
                     fmt::format(R"({{"action":"DEACTIVATE","alarm":"CORRUPT","memberID":"{}"}})",
                                 get_integer(alarm, "memberID"))});
    }
    return !has_alarm();
  });
  expect_value_on_all_members("intact-value");
}

TEST_F(EtcdMemberTest, KeepsDataDirectoryOfAnotherCluster) {
  start_cluster();
  kill_cluster();
  save_data(0);
  for (size_t index = 0; index < kMemberCount; ++index) {
    std::filesystem::remove_all(get_data_directory(index));
  }
  start_cluster();
  kill_member(0);
  restore_data(0);
  start_member(0);
  wait_until([&] { return has_exited(0); });
  EXPECT_THAT(read_log(0), HasSubstr("belongs to etcd cluster_id="));
  EXPECT_NE(read_log_summary(get_data_directory(0))->cluster_id, 0);
}

TEST_F(EtcdMemberTest, ColdStartIgnoresTheLongerLogOfAnotherCluster) {
  start_cluster();
  for (size_t index = 0; index < 50; ++index) ASSERT_TRUE(put_value("key", "old"));
  kill_cluster();
  save_data(0);
  for (size_t index = 0; index < kMemberCount; ++index) {
    std::filesystem::remove_all(get_data_directory(index));
  }
  start_cluster();
  ASSERT_TRUE(put_value("key", "new"));
  kill_cluster();
  restore_data(0);
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  EXPECT_EQ(load_values()["key"], "new");
  wait_until([&] { return has_exited(0); });
  EXPECT_THAT(read_log(0), HasSubstr("belongs to etcd cluster_id="));
}

TEST_F(EtcdMemberTest, ForceStartFileOfAnEarlierWaitHasNoEffect) {
  prepare_rollback();
  for (const size_t index : {kRolledBack, kLagging}) {
    std::ofstream(get_data_directory(index) / "force-start").close();
  }
  start_stale_members();
  start_member(kCurrent);
  expect_value_on_all_members("new");
}

TEST_F(EtcdMemberTest, LogSummaryMatchesEtcdAndStopsAtDamage) {
  start_cluster();
  ASSERT_TRUE(put_value("key", "damaged-entry"));
  wait_until_complete();
  const Result<Json> status = call_member(0, {"/v3/maintenance/status", "{}"});
  ASSERT_TRUE(status);
  kill_cluster();
  const LogSummary summary = *read_log_summary(get_data_directory(0));
  EXPECT_EQ(summary.cluster_id, get_integer(get_field(*status, "header"), "cluster_id"));
  EXPECT_GE(summary.position.term, get_integer(*status, "raftTerm"));
  EXPECT_GE(summary.position.index, get_integer(*status, "raftIndex"));

  std::fstream segment(get_data_directory(0) / "member/wal/0000000000000000-0000000000000000.wal");
  std::string head(64 * kKiB, '\0');
  segment.read(head.data(), static_cast<std::streamsize>(head.size()));
  segment.seekp(static_cast<std::streamoff>(head.find("damaged-entry"))).put('x').flush();
  EXPECT_LT(read_log_summary(get_data_directory(0))->position, summary.position);
}

TEST_F(EtcdMemberTest, RefusesInvalidOptionsAndLockedDirectory) {
  const auto get_message = [&](const std::function<void(EtcdMemberOptions&)>& modify) {
    EtcdMemberOptions options = get_options(0);
    modify(options);
    return run_etcd_member(options).message;
  };
  EXPECT_THAT(get_message([](auto& options) { options.name = "x"; }), HasSubstr("name='x'"));
  EXPECT_THAT(get_message([](auto& options) { options.members.pop_back(); }),
              HasSubstr("member_count=2"));
  EXPECT_THAT(get_message([](auto& options) { options.members[1] = options.members[2]; }),
              HasSubstr("occurs twice"));
  EXPECT_THAT(get_message([](auto& options) { options.listen_peer_address = "host.invalid:1"; }),
              HasSubstr("host.invalid:1"));
  EXPECT_THAT(get_message([](auto& options) { options.etcd_binary = "missing-etcd"; }),
              HasSubstr("etcd_binary='missing-etcd'"));
  start_cluster();
  EXPECT_THAT(get_message([](auto&) {}), HasSubstr("in use"));
}

}  // namespace
}  // namespace evac::etcd_member_test
