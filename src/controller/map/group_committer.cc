#include "controller/map/group_committer.h"

namespace evac {
namespace {

/// A round that takes longer, such as one on a failed member of etcd, does not delay the next.
constexpr Duration kRoundOverlapDelay = 100ms;

}  // namespace

/// The merged transactions of several updates, all built on one state of the map.
class GroupCommitter::Group {
 public:
  explicit Group(std::string_view counter_key) : counter_key_(counter_key) {}

  bool has_exclusion_key(const std::string& key) const { return exclusion_keys_.contains(key); }

  /// A larger group would often discard the transaction that a builder has just computed.
  bool is_half_full() const {
    return 2 * std::max(merged_.conditions.size(), merged_.changes.size()) >
               Transaction::kMaximumSize ||
           2 * merged_.count_bytes() > Transaction::kBatchBytes;
  }

  bool has_capacity_for(const Transaction& transaction) const {
    return merged_.changes.empty() ||
           (std::max(merged_.conditions.size() + transaction.conditions.size(),
                     merged_.changes.size() + transaction.changes.size()) <=
                Transaction::kMaximumSize &&
            merged_.count_bytes() + transaction.count_bytes() <= Transaction::kBatchBytes);
  }

  bool is_independent_of(const Transaction& transaction) const {
    const auto is_changed = [&](const auto& element) {
      return element.key != counter_key_ && change_indices_.contains(element.key);
    };
    return std::ranges::none_of(transaction.conditions, is_changed) &&
           std::ranges::none_of(transaction.changes, is_changed);
  }

  void add_transaction(Transaction transaction, const std::string& exclusion_key) {
    if (!exclusion_key.empty()) exclusion_keys_.insert(exclusion_key);
    for (Transaction::Condition& condition : transaction.conditions) {
      if (conditions_.emplace(condition.key, condition.revision).second) {
        merged_.conditions.push_back(std::move(condition));
      }
    }
    for (KeyValue& change : transaction.changes) {
      const auto [found, is_new] = change_indices_.emplace(change.key, merged_.changes.size());
      (is_new ? merged_.changes.emplace_back() : merged_.changes[found->second]) =
          std::move(change);
    }
  }

  const std::string* find_counter() const {
    const auto found = change_indices_.find(counter_key_);
    return found != change_indices_.end() ? &*merged_.changes[found->second].value : nullptr;
  }

  Transaction take_transaction() { return std::move(merged_); }

 private:
  std::string_view counter_key_;
  Transaction merged_;
  std::set<std::pair<std::string, Revision>> conditions_;
  std::map<std::string, size_t, std::less<>> change_indices_;
  std::set<std::string> exclusion_keys_;
};

void GroupCommitter::Request::complete(Result<Revision> outcome) {
  result = std::move(outcome);
  completed.notify_all();
}

GroupCommitter::GroupCommitter(MapCache& cache, std::string_view counter_key)
    : cache_(cache), counter_key_(counter_key) {
  tasks_.spawn(start_rounds());
}

Task<Result<Revision>> GroupCommitter::update(MapCache::Builder builder,
                                              std::string exclusion_key) {
  const auto request = std::make_shared<Request>(std::move(builder), std::move(exclusion_key));
  // The builder refers to the frame of a caller that can be cancelled.
  const ScopeExit detach([&] { request->builder = nullptr; });
  queue_.push_back(request);
  filled_.notify_all();
  co_await request->completed.wait();
  co_return *request->result;
}

Task<Result<void>> GroupCommitter::catch_up() {
  EVAC_CO_TRY(co_await update([](const MapState&, Transaction&) { return Result<void>(); }));
  co_return {};
}

const std::string* GroupCommitter::find_pending_counter() const {
  EVAC_CHECK(open_group_ != nullptr);
  return open_group_->find_counter();
}

Task<void> GroupCommitter::start_rounds() {
  while (true) {
    while (queue_.empty()) co_await filled_.wait();
    tasks_.spawn(run_round(std::exchange(queue_, {})));
    co_await round_ended_.wait_for(kRoundOverlapDelay);
  }
}

Task<void> GroupCommitter::run_round(RequestQueue requests) {
  if (const Result<void> result = co_await cache_.catch_up(); !result) {
    for (const auto& request : std::exchange(requests, {})) {
      request->complete(std::unexpected(result.error()));
    }
  }
  while (!requests.empty()) {
    Group group(counter_key_);
    const RequestQueue members = fill_group(group, requests);
    if (members.empty()) continue;
    const Result<Revision> revision = co_await cache_.commit(group.take_transaction());
    for (const std::shared_ptr<Request>& request : std::views::reverse(members)) {
      if (revision || revision.error().code != ErrorCode::conflict) {
        request->complete(revision);
      } else if (++request->conflict_count == MapCache::kMaximumConflicts) {
        request->complete(std::unexpected(MapCache::make_contention_error()));
      } else {
        requests.push_front(request);
      }
    }
  }
  round_ended_.notify_all();
}

GroupCommitter::RequestQueue GroupCommitter::fill_group(Group& group, RequestQueue& requests) {
  const MapState& state = cache_.get_state();
  RequestQueue members;
  RequestQueue dependents;
  open_group_ = &group;
  for (; !requests.empty() && !group.is_half_full(); requests.pop_front()) {
    const std::shared_ptr<Request>& request = requests.front();
    if (!request->builder) continue;
    if (group.has_exclusion_key(request->exclusion_key)) {
      dependents.push_back(request);
      continue;
    }
    Transaction transaction;
    if (const Result<void> result = request->builder(state, transaction); !result) {
      request->complete(std::unexpected(result.error()));
    } else if (transaction.changes.empty()) {
      request->complete(state.get_revision());
    } else if (!group.is_independent_of(transaction)) {
      dependents.push_back(request);
    } else if (group.has_capacity_for(transaction)) {
      group.add_transaction(std::move(transaction), request->exclusion_key);
      members.push_back(request);
    } else {
      break;
    }
  }
  open_group_ = nullptr;
  requests.insert(requests.begin(), dependents.begin(), dependents.end());
  return members;
}

}  // namespace evac
