#include "controller/entry_committer.h"

namespace evac {
namespace {

constexpr size_t kMaximumPages = Transaction::kMaximumSize - 1;

}  // namespace

EntryCommitter::EntryCommitter(MapCache& cache) : cache_(cache) {
  for (size_t index = 0; index < lanes_.size(); ++index) tasks_.spawn(run_lane(index));
}

Task<Result<void>> EntryCommitter::commit(Change change, bool is_urgent) {
  const size_t ordinary_lane_count = lanes_.size() - 1;
  Lane& lane =
      is_urgent ? lanes_.back()
                : lanes_[mix_bits(hash_value(get_page_start(change.extent))) % ordinary_lane_count];
  const auto request = std::make_shared<Request>(std::move(change));
  lane.queue.push_back(request);
  lane.filled.notify_all();
  co_await request->completed.wait();
  co_return *request->result;
}

Transaction EntryCommitter::build_transaction(size_t lane_index, RequestQueue& batch) {
  const MapState& state = cache_.get_state();
  RequestQueue& queue = lanes_[lane_index].queue;
  const std::string totals_key = make_totals_key(lane_index);
  const auto stored_totals = state.get_totals().find(totals_key);
  MoveTotals totals =
      stored_totals != state.get_totals().end() ? stored_totals->second : MoveTotals();
  bool has_cutover = false;
  std::map<ExtentId, ExtentPage> pages;
  for (; !queue.empty() && pages.size() < kMaximumPages; queue.pop_front()) {
    const std::shared_ptr<Request>& request = queue.front();
    const Change& change = request->change;
    if (request.use_count() == 1) continue;  // The caller was cancelled.
    const ExtentEntry* stored = state.find_entry(change.extent);
    if (stored == nullptr ||
        std::to_underlying(stored->epoch) + 1 != std::to_underlying(change.entry.epoch)) {
      request->result =
          stored != nullptr && *stored == change.entry
              ? Result<void>()
              : make_error(ErrorCode::conflict, "extent={} has changed", change.extent);
      request->completed.notify_all();
      continue;
    }
    batch.push_back(request);
    ExtentEntry& entry =
        pages.try_emplace(get_page_start(change.extent), *state.find_page(change.extent))
            .first->second[change.extent.index % kEntriesPerPage];
    if (entry.epoch != stored->epoch) continue;  // An earlier request of this batch has won.
    entry = change.entry;
    if (entry.is_moving() || entry.current == stored->current) continue;
    has_cutover = true;
    ++totals.cutover_count;
    totals.block_count += change.copied_block_count;
  }

  Transaction transaction;
  for (const auto& [start, page] : pages) {
    add_guarded_change(transaction, state, encode_record(make_page_key(start), page));
  }
  if (has_cutover) add_guarded_change(transaction, state, encode_record(totals_key, totals));
  return transaction;
}

Task<void> EntryCommitter::run_lane(size_t lane_index) {
  Lane& lane = lanes_[lane_index];
  while (true) {
    while (lane.queue.empty()) co_await lane.filled.wait();
    co_await yield_round();
    RequestQueue batch;
    Transaction transaction = build_transaction(lane_index, batch);
    if (batch.empty()) continue;
    const Result<Revision> revision = co_await cache_.commit(std::move(transaction));
    if (revision || revision.error().code == ErrorCode::conflict) {
      // The next pass compares each request with the cache, which now shows the outcome.
      lane.queue.insert(lane.queue.begin(), batch.begin(), batch.end());
      continue;
    }
    for (const std::shared_ptr<Request>& request : batch) {
      request->result = std::unexpected(revision.error());
      request->completed.notify_all();
    }
  }
}

}  // namespace evac
