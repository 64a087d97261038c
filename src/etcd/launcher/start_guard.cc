#include "etcd/launcher/start_guard.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "etcd/launcher/etcd_command.h"
#include "etcd/launcher/membership.h"
#include "etcd/launcher/peer_probe.h"
#include "etcd/launcher/rejoin_plan.h"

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
  if (!peer.report) return peer.name + " is unreachable at " + peer.peer_url;
  const LogSummary& log = peer.report->log;
  return fmt::format("{} reported cluster_id={:x} term={} index={} current_term={}", peer.name,
                     log.cluster_id, log.position.term, log.position.index, log.current_term);
}

std::vector<std::string> list_other_client_addresses(const EtcdMemberOptions& options) {
  std::vector<std::string> addresses(options.members.size() - 1);
  std::ranges::transform(std::span(options.members).subspan(1), addresses.begin(),
                         &EtcdMemberAddresses::client_address);
  return addresses;
}

class StartGuard {
 public:
  StartGuard(Network& network, const EtcdMemberOptions& options, const DataDirectory& directory,
             LogSummary log)
      : network_(network),
        options_(options),
        directory_(directory),
        evidence_{options.name, {log, "", directory.has_seen_five_members()}},
        membership_(network, list_other_client_addresses(options)) {
    evidence_.peers.resize(options.members.size() - 1);
  }

  Task<Result<EtcdStart>> run() {
    const auto listener = EVAC_CO_TRY(network_.listen(options_.listen_peer_address));
    // The file applies to the wait in which it is created, and not to a later incident.
    directory_.take_force_start();
    if (evidence_.own.log.position == LogPosition{}) {
      evidence_.own.bootstrap_token = EVAC_CO_TRY(directory_.load_bootstrap_token());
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

  std::string describe_peers() const {
    std::vector<std::string> descriptions(evidence_.peers.size());
    std::ranges::transform(evidence_.peers, descriptions.begin(), describe_peer);
    return fmt::to_string(fmt::join(descriptions, "; "));
  }

  std::string describe_wait() const {
    if (do_peers_have_quorum_) {
      return fmt::format(
          "etcd is not started: the other members have a quorum, but must answer on their peer "
          "ports, and finish their own rejoins, before this member can rejoin. {}",
          describe_peers());
    }
    return fmt::format(
        "etcd is not started: the other members have no quorum, and this member (term={} index={}) "
        "may have lost committed writes. {}. Start the missing members. If they are lost for "
        "good, run `touch {}` on the host of {}. That starts this member as it is, which rolls the "
        "map back if its disk is old",
        evidence_.own.log.position.term, evidence_.own.log.position.index, describe_peers(),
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
      if (do_peers_have_quorum_) continue;
      if (const StartDecision decision = decide_start(evidence_); decision != StartDecision::wait) {
        log_message(LogLevel::info, "starting etcd after comparing logs: term={} index={}; {}",
                    evidence_.own.log.position.term, evidence_.own.log.position.index,
                    describe_peers());
        if (decision == StartDecision::resume) co_return EtcdStart{};
        EVAC_CO_TRY(record_voter_count(options_.members.size()));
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
    RejoinEvidence rejoin{.own_peer_url = format_url(options_, options_.members[0].peer_address),
                          .peers = evidence_.peers};
    for (TimePoint change_time;; co_await sleep_for(kPollInterval)) {
      Result<Membership::Status> status = co_await membership_.read_members();
      do_peers_have_quorum_ = status.has_value();
      if (!status) {
        const auto members = find_fourth_voter_view(rejoin);
        if (!members) continue;
        rejoin.members = *members;
        co_return prepare_join(rejoin);
      }
      // The reports are older than the entry that has just been committed.
      for (PeerState& peer : evidence_.peers) peer.report.reset();
      if (MemberEntry* predecessor =
              EVAC_CO_TRY(find_predecessor(status->members, rejoin.own_peer_url))) {
        EVAC_CO_TRY(co_await check_predecessor_stopped(*predecessor));
        predecessor->peer_url = rejoin.own_peer_url;
      }
      if (std::exchange(rejoin.members, status->members) != status->members)
        change_time = get_now();
      rejoin.idle_duration = get_now() - change_time;
      rejoin.was_member |=
          std::ranges::count(rejoin.members, rejoin.own_peer_url, &MemberEntry::peer_url) > 0;
      if (!can_reach_quorum(rejoin)) {
        co_await sleep_for(kUnreachablePeerInterval);
        continue;
      }
      EVAC_CO_TRY(discard_data(status->cluster_id));
      const RejoinStep step = plan_rejoin_step(rejoin);
      if (step.action == RejoinStep::Action::start) co_return prepare_join(rejoin);
      co_await change_membership(step, rejoin);
    }
  }

  /// After an error, the next list of members shows the outcome.
  Task<void> change_membership(RejoinStep step, RejoinEvidence& rejoin) {
    if (step.action == RejoinStep::Action::mark_for_removal) {
      std::ignore = co_await membership_.mark_for_removal(step.member);
    } else if (step.action == RejoinStep::Action::remove) {
      std::ignore = co_await membership_.remove_member(step.member.id);
    } else if (step.action == RejoinStep::Action::add) {
      const Result<uint64_t> id = co_await membership_.add_member(step.member.peer_url);
      if (id && step.member.peer_url == rejoin.own_peer_url) rejoin.added_id = *id;
    }
  }

  Result<EtcdStart> prepare_join(const RejoinEvidence& rejoin) const {
    EVAC_TRY(record_voter_count(rejoin.members.size()));
    EtcdStart start;
    for (const PeerState& peer : evidence_.peers) start.omitted_peer_urls.insert(peer.peer_url);
    for (const MemberEntry& member : rejoin.members) start.omitted_peer_urls.erase(member.peer_url);
    log_message(LogLevel::info, "starting etcd as a new member: member_id={:x} voter_count={}",
                rejoin.added_id, rejoin.members.size());
    return start;
  }

  Result<void> record_voter_count(size_t voter_count) const {
    if (voter_count != kLargeEtcdMemberCount) return {};
    return directory_.record_five_members();
  }

  /// Returns the entry of the machine that this member replaces, or null. Fails if `members` has
  /// any other entry that is not configured.
  Result<MemberEntry*> find_predecessor(std::vector<MemberEntry>& members,
                                        const std::string& own_peer_url) const {
    std::vector<MemberEntry*> other_entries;
    std::vector<std::string> urls;
    for (MemberEntry& member : members) {
      urls.push_back(member.peer_url);
      if (std::ranges::count(evidence_.peers, member.peer_url, &PeerState::peer_url) > 0) continue;
      other_entries.push_back(&member);
    }
    if (other_entries.size() > 1) {
      std::vector<std::string> peer_urls(evidence_.peers.size());
      std::ranges::transform(evidence_.peers, peer_urls.begin(), &PeerState::peer_url);
      return make_error(ErrorCode::invalid_argument,
                        "the running etcd cluster has the members {}, but `members` names {} as "
                        "the others; correct the configuration",
                        fmt::join(urls, ", "), fmt::join(peer_urls, ", "));
    }
    if (other_entries.empty() || other_entries.front()->peer_url == own_peer_url) return nullptr;
    return other_entries.front();
  }

  /// A replaced machine that returns must not take the membership back from its replacement.
  Task<Result<void>> check_predecessor_stopped(MemberEntry entry) {
    HttpClient client(network_, entry.peer_url.substr(entry.peer_url.rfind('/') + 1));
    PeerState predecessor{options_.name, entry.peer_url};
    co_await probe_peer(client, evidence_, predecessor);
    if (!predecessor.running_view ||
        std::ranges::count(*predecessor.running_view, entry.id, &MemberEntry::id) == 0) {
      co_return {};
    }
    co_return make_error(ErrorCode::conflict,
                         "an etcd member that `members` does not name is running at {}; stop it "
                         "before replacing it",
                         entry.peer_url);
  }

  /// Precondition: a quorum of the other members holds every committed entry.
  Result<void> discard_data(uint64_t cluster_id) {
    const uint64_t own_cluster_id = evidence_.own.log.cluster_id;
    if (own_cluster_id != 0 && own_cluster_id != cluster_id) {
      return make_error(ErrorCode::conflict,
                        "data_directory={} belongs to etcd cluster_id={:x}, but the other members "
                        "have cluster_id={:x}; move it away to join them",
                        options_.data_directory.string(), own_cluster_id, cluster_id);
    }
    if (std::exchange(has_discarded_data_, true)) return {};
    EVAC_TRY(directory_.discard_data());
    evidence_.own = {.bootstrap_token = EVAC_TRY(directory_.load_bootstrap_token())};
    return {};
  }

  Network& network_;
  const EtcdMemberOptions& options_;
  const DataDirectory& directory_;
  StartEvidence evidence_;
  Membership membership_;
  bool do_peers_have_quorum_ = false;
  bool has_discarded_data_ = false;
};

}  // namespace

Task<Result<EtcdStart>> wait_until_safe_to_start(Network& network, const EtcdMemberOptions& options,
                                                 const DataDirectory& directory) {
  const LogSummary log = EVAC_CO_TRY(read_log_summary(options.data_directory));
  StartGuard guard(network, options, directory, log);
  co_return co_await guard.run();
}

}  // namespace evac
