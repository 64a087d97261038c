#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>

#include "base/result.h"
#include "map/volume_layout.h"
#include "runtime/signal.h"

namespace evac {

/// Bounds one client's concurrent writes to one range of a shared volume. Of the further writes,
/// only the latest is sent, and the others succeed with it: they take effect just before it, and no
/// read can tell that apart from their execution.
class WriteMerger {
 public:
  /// Occasional writes to one block thus do not wait for each other.
  static constexpr size_t kMaximumConcurrentWrites = 4;

  using Writer = std::function<Task<Result<void>>()>;

  /// Returns the result of `write`, or success once a later write to `range` has succeeded.
  Task<Result<void>> write_range(ExtentRange range, Writer write);

 private:
  struct Queue {
    /// Its writes are numbered from 1, in the order of their arrival.
    uint64_t last_number = 0;
    uint64_t highest_acknowledged_number = 0;
    std::set<uint64_t> running_numbers;
    /// Each write waits for its own signal, so that a deep queue is not woken as a whole.
    std::map<uint64_t, Signal*> waiting_writes;

    /// True if the write with `number` may be sent now.
    bool can_start(uint64_t number) const;
    void wake_writes() const;
  };

  /// By extent index, first index and block count.
  std::map<std::array<uint32_t, 3>, Queue> queues_;
};

}  // namespace evac
