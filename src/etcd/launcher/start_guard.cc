#include "etcd/launcher/start_guard.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "etcd/launcher/etcd_command.h"
#include "etcd/launcher/membership.h"
#include "etcd/launcher/peer_probe.h"

namespace evac {
namespace {

constexpr Duration kPollInterval = 25ms;
/// A leader without a quorum steps down within two election timeouts.
constexpr Duration kLeaderExpiry = 2 * kElectionTimeout + 200ms;
/// Each check of the peers' quorum is a commit.
constexpr Duration kUnreachablePeerInterval = 100ms;
constexpr Duration kFirstReportDelay = 3s;
constexpr Duration kReportInterval = 30s;

std::string describe_peer(const PeerState& peer) {
  if (peer.running_view) return peer.name + " is running";
  if (!peer.stopped_position) return peer.name + " is unreachable at " + peer.peer_url;
  return fmt::format("{} reported cluster_id={:x} term={} index={}", peer.name, peer.cluster_id,
                     peer.stopped_position->term, peer.stopped_position->index);
}

class StartGuard {
 public:
  StartGuard(Network& network, const EtcdMemberOptions& options, const DataDirectory& directory,
             LogSummary log)
      : network_(network),
        options_(options),
        directory_(directory),
        evidence_{options.name, log},
        membership_(network, {options.members[1].client_address, options.members[2].client_address},
                    format_url(options, options.members[0].peer_address)) {}

  Task<Result<EtcdStart>> run() {
    const auto listener = EVAC_CO_TRY(network_.listen(options_.listen_peer_address));
    // The file applies to the wait in which it is created, and not to a later incident.
    directory_.take_force_start();
    if (evidence_.log.position == LogPosition{}) {
      evidence_.bootstrap_token = EVAC_CO_TRY(directory_.load_bootstrap_token());
    }
    TaskScope background;
    background.spawn(serve_probes(*listener, evidence_));
    for (size_t index = 0; index < evidence_.peers.size(); ++index) {
      const EtcdMemberAddresses& member = options_.members[index + 1];
      evidence_.peers[index] = {member.name, format_url(options_, member.peer_address)};
      background.spawn(poll_peer(member.peer_address, evidence_.peers[index]));
    }
    background.spawn(report_waiting());
    std::vector<Task<Result<EtcdStart>>> tasks;
    tasks.push_back(compare_logs());
    tasks.push_back(rejoin_cluster());
    co_return co_await wait_for_first(std::move(tasks));
  }

 private:
  Task<void> poll_peer(std::string address, PeerState& peer) {
    HttpClient client(network_, std::move(address));
    while (true) {
      co_await probe_peer(client, evidence_, peer);
      co_await sleep_for(kPollInterval);
    }
  }

  std::string describe_wait() const {
    if (do_peers_have_quorum_) {
      return fmt::format(
          "etcd is not started: the other members have a quorum, but must answer on their peer "
          "ports before this member can rejoin. {}; {}",
          describe_peer(evidence_.peers[0]), describe_peer(evidence_.peers[1]));
    }
    return fmt::format(
        "etcd is not started: the other members have no quorum, and this member (term={} index={}) "
        "may have lost committed writes. {}; {}. Start the missing members. If one is lost for "
        "good, run `touch {}` on the host of {}. That starts this member as it is, which rolls the "
        "map back if its disk is old",
        evidence_.log.position.term, evidence_.log.position.index,
        describe_peer(evidence_.peers[0]), describe_peer(evidence_.peers[1]),
        directory_.get_force_start_path().string(), options_.name);
  }

  Task<void> report_waiting() const {
    co_await sleep_for(kFirstReportDelay);
    const auto listener = network_.listen(options_.listen_client_address);
    TaskScope notices;
    if (listener) notices.spawn(serve_wait_notices(**listener, [this] { return describe_wait(); }));
    for (;; co_await sleep_for(kReportInterval)) {
      log_message(LogLevel::warning, "{}", describe_wait());
    }
  }

  Task<Result<EtcdStart>> compare_logs() {
    for (const TimePoint start_time = get_now();; co_await sleep_for(kPollInterval)) {
      evidence_.has_leader_expired = get_now() - start_time >= kLeaderExpiry;
      if (const StartDecision decision = decide_start(evidence_); decision != StartDecision::wait) {
        log_message(LogLevel::info, "starting etcd after comparing logs: term={} index={}; {}; {}",
                    evidence_.log.position.term, evidence_.log.position.index,
                    describe_peer(evidence_.peers[0]), describe_peer(evidence_.peers[1]));
        if (decision == StartDecision::resume) co_return EtcdStart{};
        co_return EtcdStart{true, choose_bootstrap_token(evidence_)};
      }
      if (evidence_.has_leader_expired && directory_.take_force_start()) {
        log_message(LogLevel::warning, "starting etcd unverified, as an operator requested");
        co_return EtcdStart{};
      }
    }
  }

  /// Every step follows from the cluster's state, so a killed launcher's successor completes it.
  Task<Result<EtcdStart>> rejoin_cluster() {
    for (uint64_t added_id = 0;; co_await sleep_for(kPollInterval)) {
      const Result<Membership::Status> status = co_await membership_.read_members();
      do_peers_have_quorum_ = status.has_value();
      if (!status) continue;
      const std::optional<MemberEntry> own_entry = EVAC_CO_TRY(find_own_entry(status->members));
      if (own_entry) EVAC_CO_TRY(co_await check_predecessor_stopped(*own_entry));
      // A member that cannot reach both peers could not start with an empty directory.
      if (!evidence_.peers[0].running_view || !evidence_.peers[1].running_view) {
        co_await sleep_for(kUnreachablePeerInterval);
        continue;
      }
      EVAC_CO_TRY(discard_data(status->cluster_id));
      if (own_entry && own_entry->id == added_id) {
        if (!is_known_to_peers(added_id)) continue;
        log_message(LogLevel::info, "starting etcd as a new member: member_id={:x}", added_id);
        co_return EtcdStart{};
      }
      if (own_entry && !co_await membership_.remove_member(own_entry->id)) continue;
      added_id = (co_await membership_.add_member()).value_or(0);
    }
  }

  /// Returns the entry that is not one of the two peers. It has another address if this member
  /// replaces a machine.
  Result<std::optional<MemberEntry>> find_own_entry(std::vector<MemberEntry> members) const {
    std::vector<std::string> urls(members.size());
    std::ranges::transform(members, urls.begin(), &MemberEntry::peer_url);
    const size_t peer_count = std::erase_if(members, [&](const MemberEntry& member) {
      return std::ranges::count(evidence_.peers, member.peer_url, &PeerState::peer_url) > 0;
    });
    if (peer_count != evidence_.peers.size() || members.size() > 1) {
      return make_error(
          ErrorCode::invalid_argument,
          "the running etcd cluster has the members {}, but `members` names {} and {} "
          "as the other two; correct the configuration",
          fmt::join(urls, ", "), evidence_.peers[0].peer_url, evidence_.peers[1].peer_url);
    }
    return members.empty() ? std::nullopt : std::optional(members.front());
  }

  /// A replaced machine that returns must not take the membership back from its replacement.
  Task<Result<void>> check_predecessor_stopped(MemberEntry entry) {
    if (entry.peer_url == format_url(options_, options_.members[0].peer_address)) co_return {};
    HttpClient client(network_, entry.peer_url.substr(entry.peer_url.rfind('/') + 1));
    PeerState predecessor{options_.name, entry.peer_url};
    co_await probe_peer(client, evidence_, predecessor);
    if (!predecessor.running_view ||
        std::ranges::count(*predecessor.running_view, entry.id, &MemberEntry::id) == 0) {
      co_return {};
    }
    co_return make_error(ErrorCode::conflict,
                         "the third etcd member is running at {}; stop it before replacing it",
                         entry.peer_url);
  }

  /// Precondition: both of the other members hold every committed entry.
  Result<void> discard_data(uint64_t cluster_id) {
    if (evidence_.log.cluster_id != 0 && evidence_.log.cluster_id != cluster_id) {
      return make_error(ErrorCode::conflict,
                        "data_directory={} belongs to etcd cluster_id={:x}, but the other members "
                        "have cluster_id={:x}; move it away to join them",
                        options_.data_directory.string(), evidence_.log.cluster_id, cluster_id);
    }
    evidence_.log = {};
    for (PeerState& peer : evidence_.peers) peer.stopped_position.reset();
    return directory_.discard_data();
  }

  /// A joining etcd exits if the first peer that it reaches does not list it.
  bool is_known_to_peers(uint64_t member_id) const {
    const auto lists_member = [&](const PeerState& peer) {
      return peer.running_view &&
             std::ranges::count(*peer.running_view, member_id, &MemberEntry::id) == 1;
    };
    return std::ranges::all_of(evidence_.peers, lists_member);
  }

  Network& network_;
  const EtcdMemberOptions& options_;
  const DataDirectory& directory_;
  StartEvidence evidence_;
  Membership membership_;
  bool do_peers_have_quorum_ = false;
};

}  // namespace

Task<Result<EtcdStart>> wait_until_safe_to_start(Network& network, const EtcdMemberOptions& options,
                                                 const DataDirectory& directory) {
  const LogSummary log = EVAC_CO_TRY(read_log_summary(options.data_directory));
  StartGuard guard(network, options, directory, log);
  co_return co_await guard.run();
}

}  // namespace evac
