#include "server/incarnation_keeper.h"

#include "base/backoff.h"
#include "base/log.h"

namespace evac {
namespace {

/// A further proposal replaces the latest one, because an earlier one can have been committed
/// before controllers of release 0.4 took over. A disk that has dropped the map's incarnation is
/// outdated.
constexpr size_t kMaximumProposalCount = 8;
constexpr Duration kRenewalCallTimeout = 5s;
constexpr Duration kFirstRenewalRetryDelay = 50ms;
constexpr Backoff::Growth kRenewalRetryGrowth{2s};

/// A controller of release 0.4 names the method in its refusal, whose code depends on TLS.
bool is_unknown_method(const Error& error) {
  return error.message.contains(
      fmt::format("method={}", std::to_underlying(RenewIncarnationRequest::kMethod)));
}

}  // namespace

IncarnationKeeper::IncarnationKeeper(DiskId id, BlockStore& store) : id_(id), store_(store) {
  const RecordStore::Records& records = store.get_records().list_records();
  if (const auto found = records.find(kIncarnationKey); found != records.end()) {
    stored_ = decode_value<StoredIncarnations>(found->second).value_or(StoredIncarnations());
  }
}

bool IncarnationKeeper::compare_incarnation(Incarnation recorded) {
  recorded_ = recorded;
  // A restored or rebuilt map has a lower number, and proves nothing.
  if (recorded.number <= stored_.recorded_number) return false;
  const bool is_outdated = std::ranges::count(stored_.proposals, recorded) == 0;
  if (is_outdated) {
    log_message(LogLevel::warning,
                "the disk is an earlier image: disk={} stored_incarnation={} "
                "recorded_incarnation={}",
                id_, stored_.recorded_number, recorded.number);
    // Records become durable in order, so the mark precedes the next `stored_`.
    EVAC_CHECK(store_.get_records().put_record(std::string(kOutdatedKey), "").has_value());
  }
  stored_.recorded_number = recorded.number;
  std::erase_if(stored_.proposals,
                [&](const Incarnation& proposal) { return proposal.number <= recorded.number; });
  return is_outdated;
}

Task<bool> IncarnationKeeper::renew_incarnation(Duration timeout) {
  const uint64_t request_count = ++request_count_;
  requested_.notify_all();
  co_return co_await renewed_.wait_until(get_now() + timeout,
                                         [&] { return completed_request_count_ >= request_count; });
}

Task<void> IncarnationKeeper::run_renewals(ControllerClient& controllers, Uuid shard_instance) {
  for (Backoff backoff(kFirstRenewalRetryDelay); !store_.has_failed() && !needs_reopening_;) {
    co_await requested_.wait_until(get_next_period_start(), [&] { return is_urgent(); });
    const uint64_t completed_count = completed_request_count_;
    const Result<void> result = co_await advance_renewal(controllers, shard_instance);
    if (!result) {
      log_message(LogLevel::debug, "cannot renew the incarnation: disk={} cause={}", id_,
                  result.error().message);
    }
    if (!is_urgent() || completed_request_count_ > completed_count) {
      backoff = Backoff(kFirstRenewalRetryDelay);
    } else {
      co_await sleep_for(backoff.take_delay(kRenewalRetryGrowth));
    }
  }
}

/// The disks of one page renew at the same time, so that the page is written once in each period.
TimePoint IncarnationKeeper::get_next_period_start() const {
  const Duration time = get_wall_time().time_since_epoch() + 1s * get_incarnation_page_number(id_);
  return get_now() + kRenewalPeriod - time % kRenewalPeriod;
}

Task<Result<void>> IncarnationKeeper::advance_renewal(ControllerClient& controllers,
                                                      Uuid shard_instance) {
  if (proposal_) EVAC_CO_TRY(co_await send_proposal(controllers, shard_instance));
  if (proposal_ || !(is_urgent() || has_changed_)) co_return {};
  EVAC_CO_TRY(co_await store_proposal());
  co_return co_await send_proposal(controllers, shard_instance);
}

Task<Result<void>> IncarnationKeeper::store_proposal() {
  std::vector<Incarnation>& proposals = stored_.proposals;
  const uint64_t number =
      1 + (proposals.empty() ? stored_.recorded_number : proposals.back().number);
  const Proposal proposal{{number, get_random()()}, request_count_};
  StoredIncarnations stored = stored_;
  if (proposals.size() == kMaximumProposalCount) stored.proposals.pop_back();
  stored.proposals.push_back(proposal.incarnation);
  has_changed_ = false;
  RecordStore& records = store_.get_records();
  Result<void> result = records.put_record(std::string(kIncarnationKey), encode_value(stored));
  if (result) result = co_await records.commit_records();
  // A proposal that is not durable is never sent, so the next one can replace it.
  has_changed_ |= !result;
  EVAC_CO_TRY(result);
  stored_ = std::move(stored);
  proposal_ = proposal;
  co_return {};
}

Task<Result<void>> IncarnationKeeper::send_proposal(ControllerClient& controllers,
                                                    Uuid shard_instance) {
  const RenewIncarnationRequest request{id_,       store_.get_uuid(),      shard_instance,
                                        recorded_, proposal_->incarnation, is_urgent()};
  auto response = co_await controllers.call(request, kRenewalCallTimeout, controller_affinity_);
  for (size_t count = 1; !response && is_unknown_method(response.error()); ++count) {
    if (count == controllers.get_connections().size()) {
      // During an upgrade, nothing waits for controllers that record no incarnations.
      complete_requests(request_count_);
      break;
    }
    response = co_await controllers.call(request, kRenewalCallTimeout, ++controller_affinity_);
  }
  if (compare_incarnation(EVAC_CO_TRY(std::move(response)).recorded)) {
    // The next opening would otherwise depend on the controller that registers the disk.
    std::ignore =
        store_.get_records().put_record(std::string(kIncarnationKey), encode_value(stored_));
    std::ignore = co_await store_.get_records().commit_records();
    needs_reopening_ = true;
    co_return make_error(ErrorCode::conflict, "the map has the incarnation of another image");
  }
  if (recorded_ == proposal_->incarnation) {
    complete_requests(std::exchange(proposal_, std::nullopt)->request_count);
  }
  co_return {};
}

void IncarnationKeeper::complete_requests(uint64_t request_count) {
  completed_request_count_ = std::max(completed_request_count_, request_count);
  renewed_.notify_all();
}

}  // namespace evac
