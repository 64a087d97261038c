#include "client/write_merger.h"

namespace evac {

bool WriteMerger::Queue::can_start(uint64_t number) const {
  // A running write with a higher number includes this one, unless it fails.
  return running_numbers.size() < kMaximumConcurrentWrites &&
         number == waiting_writes.rbegin()->first &&
         (running_numbers.empty() || *running_numbers.rbegin() < number);
}

void WriteMerger::Queue::wake_writes() const {
  for (const auto& [number, signal] : waiting_writes) {
    if (number > highest_acknowledged_number) break;
    signal->notify_all();
  }
  if (!waiting_writes.empty()) waiting_writes.rbegin()->second->notify_all();
}

Task<Result<void>> WriteMerger::write_range(ExtentRange range, Writer write) {
  const std::array key{range.extent_index, range.first_index, range.block_count};
  Queue& queue = queues_[key];
  const uint64_t number = ++queue.last_number;
  Signal changed;
  queue.waiting_writes.emplace(number, &changed);
  const ScopeExit leave([&] {
    const bool is_merged =
        queue.waiting_writes.erase(number) > 0 && number < queue.highest_acknowledged_number;
    queue.running_numbers.erase(number);
    if (queue.waiting_writes.empty() && queue.running_numbers.empty()) {
      queues_.erase(key);
    } else if (!is_merged) {
      queue.wake_writes();
    }
  });
  while (true) {
    if (number < queue.highest_acknowledged_number) co_return {};
    if (queue.can_start(number)) break;
    co_await changed.wait();
  }
  queue.waiting_writes.erase(number);
  queue.running_numbers.insert(number);
  EVAC_CO_TRY(co_await write());
  queue.highest_acknowledged_number = std::max(queue.highest_acknowledged_number, number);
  co_return {};
}

}  // namespace evac
