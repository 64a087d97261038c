#include "server/replica/block_resolver.h"

#include "base/backoff.h"
#include "map/synchronization_quorum.h"
#include "protocol/copy_messages.h"
#include "protocol/replica_round.h"
#include "server/replica/member_replacement.h"

namespace evac {
namespace {

using Resolution = ResolveBlockRequest::Response;

/// An attempt is repeated only if a ballot, a write or a generation has overtaken it.
constexpr size_t kMaximumResolutionAttempts = 8;
constexpr Duration kFirstResolutionDelay = 4ms;
constexpr Backoff::Growth kResolutionDelayGrowth{200ms};

/// One attempt to resolve a block at one epoch and generation.
class ResolutionAttempt {
 public:
  /// Precondition: `target` is not stale.
  ResolutionAttempt(const RequestTarget& target, const ResolveBlockRequest& request,
                    const std::optional<ObservedName>& volume_name)
      : target_(target),
        shard_(*target.shard),
        timing_(shard_.resolution_timing),
        request_(request),
        volume_name_(volume_name),
        observed_(target.observe_entry()),
        generation_(shard_.view.get_generation(target.extent.volume)),
        is_volume_settled_(shard_.view.is_settled(target.extent.volume)),
        members_(observed_.entry.get_members()) {}

  /// ErrorCode::conflict if the attempt was overtaken.
  Task<Result<Resolution>> run() {
    EVAC_CO_TRY(co_await collect_versions({}));
    KeyLocks& locks = target_.replica->settling_locks;
    // Concurrent ballots would overtake each other.
    KeyLocks::Lock lock;
    if (const Version version = select_version(); is_fenced(version) && !permits_read(version)) {
      const bool is_contended = locks.is_locked(request_.index);
      lock = co_await locks.lock_key(request_.index);
      // Its holder has probably resolved the block for all that have waited.
      if (is_contended) EVAC_CO_TRY(co_await collect_versions({}));
      if (permits_read(select_version())) lock.reset();
    }
    Block block = EVAC_CO_TRY(co_await fetch_block());
    const Version source_version = block.version;
    if (!permits_read(block.version)) {
      if (is_fenced(block.version)) block.version = EVAC_CO_TRY(co_await prepare_ballot(block));
      EVAC_CO_TRY(co_await store_block({.block = block, .source_version = source_version}));
    }
    EVAC_CHECK(permits_read(block.version));
    co_return Resolution{{}, std::move(block), source_version, generation_};
  }

  /// The member of the saving set whose failure has ended the attempt.
  const std::optional<ReplicaRound::Failure>& get_blocking_failure() const {
    return blocking_failure_;
  }

 private:
  bool is_fenced(Version version) const { return is_fenced_version(version, generation_); }
  Version get_version(DiskId disk) const { return quorum_->find_answer(disk)->version; }
  std::unexpected<Error> make_conflict() const {
    return make_error(ErrorCode::conflict, "extent={} block_index={} changed while it was resolved",
                      target_.extent, request_.index);
  }

  bool permits_read(Version version) const {
    return quorum_->permits_read(version, is_volume_settled_ && is_fenced(version));
  }

  bool can_return_floor() const {
    const std::optional<Version> floor = quorum_->get_read_floor();
    return floor && permits_read(*floor);
  }

  /// Returns the lowest version that the resolution may select.
  Version get_floor() const {
    const bool can_discard = request_.prefers_discard &&
                             is_fenced(quorum_->get_highest_version()) && !can_return_floor();
    return can_discard ? quorum_->get_discard_floor() : *quorum_->get_read_floor();
  }

  /// Waits until `is_complete()`, and meanwhile asks whether a member that delays it is slow.
  template <typename Predicate>
  Task<Result<void>> wait_for_saving_set(ReplicaRound& round, Predicate is_complete) {
    const DiskList saving_set = observed_.entry.get_saving_set();
    TaskScope inquiries;
    for (TimePoint inquiry_time = get_now() + timing_.straggler_timeout; !is_complete();) {
      const std::vector<ReplicaRound::Failure>& failures = round.get_failures();
      const auto failure =
          std::ranges::find_first_of(failures, saving_set, {}, &ReplicaRound::Failure::disk);
      if (quorum_->get_generation() > generation_) {
        shard_.view.raise_generation(target_.extent.volume, quorum_->get_generation());
        co_return make_conflict();
      }
      // Without two of `current`, the fault can be this server's, and no replacement helps.
      if (failure != failures.end() && quorum_->get_read_floor()) {
        if (failure->error.code == ErrorCode::fenced) co_return make_conflict();
        blocking_failure_ = *failure;
      }
      const DiskList& pending = round.get_pending_disks();
      if (blocking_failure_ || pending.empty() || round.get_redirect() || target_.is_stale()) {
        co_return std::unexpected(round.describe_failure());
      }
      if (co_await round.wait_for_progress(inquiry_time)) continue;
      inquiry_time = get_now() + timing_.straggler_timeout;
      const auto awaited = std::ranges::find_first_of(pending, saving_set);
      if (awaited != pending.end() && inquiries.is_empty()) {
        inquiries.spawn(request_replacement(target_, {*awaited, {ErrorCode::timeout}}, false));
      }
    }
    co_return {};
  }

  /// Unless `ballot` is zero, every response promises it. Unresponsive members are not asked again.
  Task<Result<void>> collect_versions(Version ballot) {
    quorum_.emplace(observed_.entry);
    ReplicaRound round(shard_.directory, target_.extent, observed_, generation_, volume_name_);
    for (const DiskId disk : list_recipients()) {
      round.send(disk, PrepareBlockRequest{{}, request_.index, ballot},
                 [this, disk](const PrepareBlockRequest::Response& response) {
                   highest_promise_ = std::max(highest_promise_, response.promise);
                   is_index_filling_ |= response.is_index_filling;
                   ReplicaResponse answer =
                       make_answer(disk, response.status, response.version, response.ballot_state);
                   answer.is_salvaged = response.is_salvaged;
                   quorum_->record_answer(answer);
                 });
    }
    const auto is_readable = [&] { return ballot == Version{} && can_return_floor(); };
    EVAC_CO_TRY(co_await wait_for_saving_set(round, [&] {
      return quorum_->get_generation() <= generation_ &&
             (is_readable() || (quorum_->has_read_quorum() && quorum_->is_saved(Version{})));
    }));
    // The other members can lower the floor, or make it final.
    const TimePoint deadline = get_now() + timing_.straggler_timeout;
    while (!is_readable() && !round.get_pending_disks().empty() &&
           co_await round.wait_for_progress(deadline)) {
    }
    if (quorum_->get_generation() > generation_) {
      shard_.view.raise_generation(target_.extent.volume, quorum_->get_generation());
      co_return make_conflict();
    }
    if (ballot != Version{} && highest_promise_ >= ballot) co_return make_conflict();
    members_.clear();
    std::ranges::copy_if(observed_.entry.get_members(), std::back_inserter(members_),
                         [&](DiskId disk) { return quorum_->find_answer(disk) != nullptr; });
    co_return {};
  }

  DiskList list_recipients() const {
    DiskList recipients = members_;
    for (const DiskId disk : observed_.entry.get_saving_set()) {
      if (!contains_disk(recipients, disk)) recipients.push_back(disk);
    }
    return recipients;
  }

  /// The floor needs the fewest writes. A member with a write of the present generation accepts no
  /// ballot, so that write takes the place of a fenced floor.
  Version select_version() const {
    const Version floor = get_floor();
    Version selected = quorum_->get_highest_version();
    if (is_fenced(selected)) return floor;
    if (!is_fenced(floor) || can_return_floor()) return floor;
    for (const DiskId disk : members_) {
      if (!is_fenced(get_version(disk))) selected = std::min(selected, get_version(disk));
    }
    return selected;
  }

  /// Returns the members at or above the floor, best first.
  DiskList rank_sources(Version preferred) const {
    DiskList sources;
    std::ranges::copy_if(members_, std::back_inserter(sources), [&](DiskId disk) {
      return get_version(disk) >= get_floor() &&
             !(is_fenced(get_version(disk)) && quorum_->is_disproved(disk));
    });
    std::ranges::sort(sources, {}, [&](DiskId disk) {
      return std::tuple(get_version(disk) != preferred, disk != target_.disk->id, disk);
    });
    return sources;
  }

  /// Returns the selected version or, if that is unreadable, another at or above the floor.
  Task<Result<Block>> fetch_block() {
    const Version floor = get_floor();
    const Version preferred = select_version();
    std::map<Version, Block> copies;
    ReplicaRound round(shard_.directory, target_.extent, observed_, Generation::none, volume_name_);
    const auto record_copy = [&](FetchBlocksRequest::Response& response) {
      for (Block& block : response.blocks) {
        if (block.index == request_.index && block.version >= floor && is_intact(block)) {
          copies.try_emplace(auto(block.version), std::move(block));
        }
      }
    };
    // A block that is being rewritten has a higher version by now.
    const auto has_preferred_copy = [&] {
      return copies.contains(preferred) ||
             copies.upper_bound(quorum_->get_highest_version()) != copies.end();
    };
    const DiskList sources = rank_sources(preferred);
    for (const DiskId disk : sources) {
      round.send(disk, FetchBlocksRequest{{}, {request_.index}, IoPriority::client}, record_copy);
      const TimePoint deadline = get_now() + timing_.straggler_timeout;
      const auto can_proceed = [&] {
        return disk != sources.back() || (!copies.empty() && !is_fenced(preferred));
      };
      while (!round.get_pending_disks().empty() && !has_preferred_copy() &&
             co_await round.wait_for_progress(can_proceed() ? deadline : TimePoint::max())) {
      }
      if (has_preferred_copy()) break;
    }
    if (const auto copy = copies.lower_bound(preferred); !copies.empty()) {
      co_return std::move((copy != copies.end() ? copy : copies.begin())->second);
    }
    if (round.get_redirect() || !round.get_failures().empty()) {
      co_return std::unexpected(round.describe_failure());
    }
    // An unresponsive member can lower the floor.
    co_return make_error(
        quorum_->has_lowest_read_floor() ? ErrorCode::corrupt : ErrorCode::unavailable,
        "no replica has an intact copy of version={}", floor);
  }

  bool can_propose(const Block& block) const {
    const auto is_source = [&](DiskId disk) { return get_version(disk) == block.version; };
    return block.version >= get_floor() && std::ranges::any_of(members_, is_source);
  }

  /// Returns a ballot that the saving set has promised, and under which `block` may be stored.
  Task<Result<Version>> prepare_ballot(const Block& block) {
    // Reading the holes of a volume must not fill the index that its repair needs. That repair
    // starts at once, and makes them final.
    if (is_index_filling_ && block.data.empty() && quorum_->can_become_final(block.version) &&
        !quorum_->has_all_answers()) {
      co_return make_error(ErrorCode::unavailable,
                           "a hole of extent={} waits for an absent member, because a ballot "
                           "needs space in an index that is almost full",
                           target_.extent);
    }
    // A ballot of another member can have been decided during the fetch. A promise without an
    // acceptance would make the block unreadable again.
    if (!can_return_floor()) {
      EVAC_CO_TRY(co_await collect_versions({}));
      if (can_return_floor() || !can_propose(block)) co_return make_conflict();
    }
    const Version ballot = EVAC_CO_TRY(make_next_ballot(
        std::max(highest_promise_, make_first_ballot(generation_, observed_.revision))));
    EVAC_CO_TRY(co_await collect_versions(ballot));
    if (!can_propose(block)) co_return make_conflict();
    co_return ballot;
  }

  /// Writes a version back, or stores a promised ballot, until a read may return it.
  Task<Result<void>> store_block(AcceptBlockRequest request) {
    const Version version = request.block.version;
    const BallotState state = is_ballot(version) ? BallotState::accepted : BallotState::unstable;
    ReplicaRound round(shard_.directory, target_.extent, observed_, generation_, volume_name_);
    for (const DiskId disk : list_recipients()) {
      if (!is_ballot(version) && (quorum_->is_holder(disk, version) ||
                                  !contains_disk(observed_.entry.get_active_members(), disk))) {
        continue;
      }
      round.send(disk, request, [&, disk](const AcceptBlockRequest::Response& response) {
        quorum_->record_answer(make_answer(disk, response.status, version, state));
      });
    }
    co_return co_await wait_for_saving_set(round, [&] { return permits_read(version); });
  }

  const RequestTarget& target_;
  ShardState& shard_;
  const ResolutionTiming& timing_;
  const ResolveBlockRequest& request_;
  const std::optional<ObservedName>& volume_name_;
  ObservedEntry observed_;
  Generation generation_;
  /// Known before the first request, because an earlier response can have a discarded version.
  bool is_volume_settled_;
  /// After `collect_versions`, those that `quorum_` has a response of.
  DiskList members_;
  std::optional<SynchronizationQuorum> quorum_;
  Version highest_promise_;
  bool is_index_filling_ = false;
  std::optional<ReplicaRound::Failure> blocking_failure_;
};

}  // namespace

Task<Result<Resolution>> resolve_replica_block(const RequestTarget& target,
                                               ResolveBlockRequest request,
                                               std::optional<ObservedName> volume_name) {
  Error error{ErrorCode::unavailable, "the entry has changed"};
  std::optional<ReplicaRound::Failure> blocking_failure;
  Backoff backoff(kFirstResolutionDelay);
  for (size_t count = 0; count < kMaximumResolutionAttempts && !target.is_stale(); ++count) {
    ResolutionAttempt attempt(target, request, volume_name);
    Result<Resolution> result = co_await attempt.run();
    if (result || result.error().code == ErrorCode::corrupt) co_return result;
    error = result.error();
    blocking_failure = attempt.get_blocking_failure();
    if (error.code != ErrorCode::conflict) break;
    const Duration delay = backoff.take_delay(kResolutionDelayGrowth);
    co_await sleep_for(Duration(get_random().draw_below(delay.count())));
  }
  if (blocking_failure) {
    co_await request_replacement(target, *blocking_failure, request.has_failed_elsewhere);
  }
  co_return make_error(ErrorCode::unavailable, "cannot resolve block_index={}: {}", request.index,
                       error.message);
}

}  // namespace evac
