#include <gmock/gmock.h>

#include <csignal>

#include "etcd/launcher/membership.h"
#include "etcd_cluster.h"

namespace evac::five_member_test {
namespace {

using Indices = std::initializer_list<size_t>;

class FiveMemberTest : public EtcdClusterTest {
 protected:
  explicit FiveMemberTest(size_t member_count = 5) : EtcdClusterTest(member_count) {}

  void start_members(Indices indices) {
    for (const size_t index : indices) start_member(index);
  }

  void restart_members(Indices indices) {
    for (const size_t index : indices) kill_member(index);
    start_members(indices);
  }

  void commit_value(const std::string& value) {
    wait_until([&] { return put_value("key", value).has_value(); });
  }

  void expect_value(Indices indices, const std::string& value) {
    const std::string body = fmt::format(R"({{"key":"{}"}})", encode_base64("evac/map/key"));
    for (const size_t index : indices) {
      wait_until([&] {
        EXPECT_FALSE(has_exited(index)) << index;
        const Result<Json> response = call_member(index, {"/v3/kv/range", body});
        if (!response) return HasFailure();
        const std::span<const Json> entries = get_array(*response, "kvs");
        EXPECT_EQ(entries.empty() ? "" : *get_bytes(entries.front(), "value"), value) << index;
        return true;
      });
    }
  }

  /// Stops all members. Of those that acknowledged "new", `rolled_back` has lost it.
  void prepare_rollback(size_t rolled_back, Indices lagging) {
    commit_value("old");
    wait_until_complete();
    signal_member(rolled_back, SIGSTOP);
    save_data(rolled_back);
    signal_member(rolled_back, SIGCONT);
    for (const size_t index : lagging) kill_member(index);
    commit_value("new");
    kill_cluster();
    restore_data(rolled_back);
  }

  void expect_unavailable_map(Indices indices) {
    wait_until([&] {
      return std::ranges::any_of(
          indices, [&](size_t index) { return read_log(index).contains("force-start"); });
    });
    EXPECT_FALSE(loop.run(run_with_timeout(1s, store->get_revision())));
  }

  std::vector<MemberEntry> read_members(Membership& membership) {
    Result<Membership::Status> status;
    wait_until([&] { return (status = loop.run(membership.read_members())).has_value(); });
    return status ? status->members : std::vector<MemberEntry>();
  }

  MemberEntry find_entry(Membership& membership, size_t index) {
    for (const MemberEntry& member : read_members(membership)) {
      if (member.peer_url.ends_with(common_options.members[index].peer_address)) return member;
    }
    ADD_FAILURE() << "no entry for index=" << index;
    return {};
  }
};

TEST_F(FiveMemberTest, ColdStartWithAbsentMemberAndOldDiskKeepsWrite) {
  start_cluster();
  prepare_rollback(0, {1, 2});
  start_members({0, 1, 2});
  expect_unavailable_map({0, 1, 2});
  start_member(3);
  expect_value({0, 1, 2, 3}, "new");
  commit_value("later");
  start_member(4);
  expect_value({0, 1, 2, 3, 4}, "later");
}

TEST_F(FiveMemberTest, RepeatedColdStartsWithAbsentMemberAndEmptyDiskKeepWrites) {
  start_cluster();
  for (const size_t emptied : {0, 3}) {
    commit_value(std::to_string(emptied));
    kill_cluster();
    std::filesystem::remove_all(get_data_directory(emptied));
    start_members({0, 1, 2, 3});
    expect_value({0, 1, 2, 3}, std::to_string(emptied));
  }
}

TEST_F(FiveMemberTest, TwoMembersRejoinTogether) {
  start_cluster();
  for (size_t round = 0; round < 3 && !HasFailure(); ++round) {
    commit_value(std::to_string(round));
    restart_members({round, round + 2});
    expect_value({0, 1, 2, 3, 4}, std::to_string(round));
  }
}

TEST_F(FiveMemberTest, OnlyOneMemberCanBeMarkedAndOthersCompleteItsRejoin) {
  start_cluster();
  commit_value("value");
  kill_member(3);
  kill_member(4);
  Membership membership(tcp, {common_options.members[0].client_address});
  ASSERT_TRUE(loop.run(membership.mark_for_removal(find_entry(membership, 4))));
  EXPECT_FALSE(loop.run(membership.mark_for_removal(find_entry(membership, 3))));
  EXPECT_TRUE(find_entry(membership, 4).is_marked_for_removal);
  EXPECT_FALSE(find_entry(membership, 3).is_marked_for_removal);

  start_member(3);
  wait_until([&] {
    EXPECT_GE(read_members(membership).size(), 4);
    return read_log(3).contains("as a new member");
  });
  expect_value({3}, "value");
  EXPECT_EQ(read_members(membership).size(), 5);
  start_member(4);
  expect_value({4}, "value");
}

TEST_F(FiveMemberTest, ReplacesMachineBesideAbsentMember) {
  start_cluster();
  commit_value("value");
  kill_member(3);
  kill_member(4);
  std::filesystem::remove_all(get_data_directory(3));
  common_options.members[3] = {"etcd-3", find_free_address(), find_free_address()};
  start_member(3);
  expect_value({3}, "value");
}

class GrowthTest : public FiveMemberTest {
 protected:
  GrowthTest() : FiveMemberTest(3) {}
};

TEST_F(GrowthTest, GrowsFromThreeMembersAndThenStartsWithoutOne) {
  start_cluster();
  commit_value("three");
  configure_members(5);
  restart_members({0});
  expect_value({0, 1, 2}, "three");
  start_members({3, 4});
  expect_value({0, 1, 2, 3, 4}, "three");
  commit_value("five");
  kill_cluster();
  std::filesystem::remove_all(get_data_directory(1));
  start_members({1, 2, 3, 4});
  expect_value({1, 2, 3, 4}, "five");
}

TEST_F(GrowthTest, AddsNoFourthVoterWhileAMemberIsDown) {
  start_cluster();
  configure_members(5);
  kill_member(2);
  start_member(3);
  wait_until([&] { return read_log(3).contains("must answer on their peer ports"); });
  commit_value("value");
  start_member(2);
  expect_value({0, 1, 2, 3}, "value");
}

TEST_F(GrowthTest, OnlyOneOfThreeLaunchersJoinsTwoVotersAtOnce) {
  start_cluster();
  commit_value("value");
  configure_members(5);
  kill_member(2);
  Membership membership(tcp, {common_options.members[0].client_address});
  ASSERT_TRUE(loop.run(membership.remove_member(find_entry(membership, 2).id)));
  start_members({2, 3, 4});
  expect_value({0, 1, 2, 3, 4}, "value");
}

TEST_F(GrowthTest, MembersThatHaveNotJoinedPermitNoColdStart) {
  start_cluster();
  prepare_rollback(0, {1});
  configure_members(5);
  start_members({0, 1, 3, 4});
  expect_unavailable_map({0, 1});
  start_member(2);
  expect_value({0, 1, 2, 3, 4}, "new");
}

}  // namespace
}  // namespace evac::five_member_test
