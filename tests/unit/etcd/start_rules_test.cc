/// Exhaustive searches over the launcher's two decision functions.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <set>

#include "etcd/launcher/etcd_member.h"
#include "etcd/launcher/rejoin_plan.h"

namespace evac::start_rules_test {
namespace {

/// A set of members, one bit for each.
using MemberSet = unsigned;

bool contains_member(MemberSet members, size_t index) { return ((members >> index) & 1U) != 0; }

/// Returns the members of `stopped` that start with their data, once they have all reports.
MemberSet list_resumed(const std::vector<MemberReport>& reports, MemberSet stopped) {
  MemberSet resumed = 0;
  for (size_t own = 0; own < reports.size(); ++own) {
    StartEvidence evidence{std::to_string(own), reports[own], {}, true};
    for (size_t index = 0; index < reports.size(); ++index) {
      if (index == own) continue;
      PeerState& peer = evidence.peers.emplace_back(std::to_string(index));
      if (contains_member(stopped, index)) peer.report = reports[index];
    }
    if (contains_member(stopped, own) && decide_start(evidence) == StartDecision::resume) {
      resumed |= 1U << own;
    }
  }
  return resumed;
}

/// Visits every assignment of `logs` to `member_count` members.
void visit_reports(size_t member_count, const std::vector<LogSummary>& logs,
                   const std::function<void(const std::vector<MemberReport>&)>& visit,
                   std::vector<MemberReport> reports = {}) {
  if (reports.size() == member_count) return visit(reports);
  reports.push_back({.has_seen_five_members = member_count == 5});
  for (const LogSummary& log : logs) {
    reports.back().log = log;
    if (!testing::Test::HasFailure()) visit_reports(member_count, logs, visit, reports);
  }
}

MemberSet select_members(const std::vector<MemberReport>& reports,
                         const std::function<bool(const LogSummary&)>& predicate) {
  MemberSet members = 0;
  for (size_t index = 0; index < reports.size(); ++index) {
    members |= predicate(reports[index].log) ? 1U << index : 0;
  }
  return members;
}

const std::vector<LogSummary> kLogs = {{}, {1, {2, 5}, 2}, {1, {2, 6}, 2}, {1, {2, 7}, 2}};

TEST(StartRulesTest, NoQuorumLacksACommitThatOneDiskHasLost) {
  for (const size_t member_count : {3, 5}) {
    const int quorum = static_cast<int>(get_etcd_quorum(member_count));
    visit_reports(member_count, kLogs, [&](const auto& reports) {
      const MemberSet lacking =
          select_members(reports, [](auto log) { return log.position.index < 7; });
      if (std::popcount(lacking) != quorum) return;
      // One of them has lost the commit, so it has stopped. All that have not stopped can vote.
      for (MemberSet stopped = 0; stopped < 1U << member_count; ++stopped) {
        if ((stopped & lacking) == 0) continue;
        EXPECT_NE((list_resumed(reports, stopped) | ~stopped) & lacking, lacking) << stopped;
      }
    });
  }
}

TEST(StartRulesTest, NoQuorumOfFiveLacksAVoteThatOneDiskHasLost) {
  const std::vector<LogSummary> logs = {
      {1, {2, 5}, 2}, {1, {2, 6}, 2}, {1, {2, 5}, 3}, {1, {3, 7}, 3}};
  visit_reports(5, logs, [&](const auto& reports) {
    const MemberSet lacking =
        select_members(reports, [](auto log) { return log.current_term < 3; });
    const MemberSet led = select_members(reports, [](auto log) { return log.position.term == 3; });
    if (std::popcount(lacking) != 3 || led == 0) return;
    for (MemberSet stopped = 0; stopped < 1U << 5U; ++stopped) {
      if ((stopped & lacking) == 0) continue;
      EXPECT_NE((list_resumed(reports, stopped) | ~stopped) & lacking, lacking) << stopped;
    }
  });
}

TEST(StartRulesTest, FourOfFiveMembersStartAQuorumIfAtMostOneIsEmpty) {
  visit_reports(5, kLogs, [&](const auto& reports) {
    const MemberSet empty = select_members(reports, [](auto log) { return log.cluster_id == 0; });
    for (size_t absent = 0; absent < 5 && std::popcount(empty) <= 1; ++absent) {
      EXPECT_GE(std::popcount(list_resumed(reports, 0b11111U & ~(1U << absent))), 3);
    }
  });
}

/// Members 0 to 2 run, and the launchers of members 3 and 4 rejoin.
struct RejoinState {
  struct Launcher {
    uint64_t added_id = 0;
    bool has_started = false;
    /// The action, id and peer URL of a request that etcd has not applied yet.
    std::optional<std::tuple<RejoinStep::Action, uint64_t, std::string>> request;

    auto operator<=>(const Launcher&) const = default;
  };

  /// The id and the removal mark of each voter, by peer URL.
  std::map<std::string, std::pair<uint64_t, bool>> voters;
  std::map<std::string, Launcher> launchers;
  uint64_t last_id = 5;

  auto operator<=>(const RejoinState&) const = default;
};

/// Applies a request as etcd does, which refuses unknown ids and duplicate URLs.
void apply_request(RejoinState& state, const std::string& sender) {
  const auto [action, id, url] = *std::exchange(state.launchers[sender].request, std::nullopt);
  const auto voter = state.voters.find(url);
  const bool is_current = voter != state.voters.end() && voter->second.first == id;
  const bool is_any_marked =
      std::ranges::any_of(state.voters, [](const auto& entry) { return entry.second.second; });
  if (action == RejoinStep::Action::remove && is_current) state.voters.erase(voter);
  if (action == RejoinStep::Action::mark_for_removal && is_current && !is_any_marked) {
    voter->second.second = true;
  }
  if (action == RejoinStep::Action::add && voter == state.voters.end()) {
    state.voters[url] = {++state.last_id, false};
    if (url == sender) state.launchers[sender].added_id = state.last_id;
  }
}

void plan_request(RejoinState& state, const std::string& url, bool is_idle) {
  std::vector<PeerState> peers;
  for (const char* peer_url : {"0", "1", "2", "3", "4"}) {
    if (peer_url != url) peers.push_back({.peer_url = peer_url});
  }
  RejoinState::Launcher& launcher = state.launchers[url];
  RejoinEvidence evidence{url, {}, peers, launcher.added_id, is_idle ? 1h : 0h, true};
  for (const auto& [peer_url, voter] : state.voters) {
    evidence.members.push_back({voter.first, peer_url, voter.first <= 5, voter.second});
  }
  const auto [action, member] = plan_rejoin_step(evidence);
  launcher.has_started = action == RejoinStep::Action::start;
  if (action != RejoinStep::Action::wait && !launcher.has_started) {
    launcher.request = {action, member.id, member.peer_url};
  }
}

TEST(StartRulesTest, ConcurrentRejoinsKeepFourVotersAndEitherLauncherCanFinishAlone) {
  constexpr uint64_t kMaximumId = 10;
  RejoinState initial{.launchers = {{"3", {}}, {"4", {}}}};
  for (uint64_t index = 0; index < 5; ++index)
    initial.voters[std::to_string(index)] = {index + 1, false};
  std::set<RejoinState> visited;
  for (std::vector<RejoinState> pending = {initial}; !pending.empty();) {
    const RejoinState state = pending.back();
    pending.pop_back();
    if (state.last_id > kMaximumId || !visited.insert(state).second) continue;
    ASSERT_GE(state.voters.size(), 4);
    for (const auto& [url, launcher] : state.launchers) {
      const auto take_step = [&](RejoinState next, bool is_idle) {
        next.launchers[url].request ? apply_request(next, url) : plan_request(next, url, is_idle);
        return next;
      };
      RejoinState alone = state;
      for (int step = 0; !alone.launchers[url].has_started; ++step) {
        ASSERT_LT(step, 20);
        alone = take_step(alone, true);
      }
      // The launcher is killed and started again.
      pending.emplace_back(state).launchers[url] = {};
      if (launcher.has_started) continue;
      for (const bool is_idle : {false, true}) pending.push_back(take_step(state, is_idle));
    }
  }
  EXPECT_GT(visited.size(), 100);
}

TEST(StartRulesTest, OnlyANewFourthVoterStartsWithoutACommit) {
  std::vector<MemberEntry> view = {{1, "0", true}, {2, "1", true}, {3, "2", true}, {7, "3"}};
  std::vector<PeerState> peers = {{.peer_url = "0", .running_view = view},
                                  {.peer_url = "1", .is_waiting = true},
                                  {.peer_url = "2", .running_view = view},
                                  {.peer_url = "4", .is_waiting = true}};
  const auto find_view = [&](uint64_t added_id) {
    return find_fourth_voter_view({"3", {}, peers, added_id});
  };
  EXPECT_EQ(find_view(7), view);
  // An id that this launcher has not added can have acknowledged entries.
  EXPECT_EQ(find_view(0), std::nullopt);
  EXPECT_EQ(find_view(6), std::nullopt);
  peers[2].running_view->pop_back();
  EXPECT_EQ(find_view(7), std::nullopt);
  // With five or three voters, a stopped member starts because it is ahead of this one.
  view.push_back({5, "4", true});
  peers[0].running_view = peers[2].running_view = view;
  EXPECT_EQ(find_view(7), std::nullopt);
  std::erase_if(view, [](const MemberEntry& member) { return member.id == 2 || member.id == 5; });
  peers[0].running_view = peers[2].running_view = view;
  EXPECT_EQ(find_view(7), std::nullopt);
}

}  // namespace
}  // namespace evac::start_rules_test
