#include "simulation/scenario/linearizability.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "base/checksum.h"

namespace evac::simulation {
namespace {

BlockValue apply_value(const Operation& operation, BlockValue value) {
  for (size_t segment = operation.range.first; segment < operation.range.end; ++segment) {
    value[segment] = operation.value[segment];
  }
  return value;
}

bool supersedes(const Operation& write, const Operation& abandoned) {
  return write.is_write && write.is_successful && !abandoned.is_successful &&
         abandoned.end < write.start;
}

/// True if both are unsuccessful writes of the same bytes, and `first` is superseded no later.
bool can_replace(const Operation& first, const Operation& second) {
  return first.is_write && !first.is_successful && first.value == second.value &&
         first.range.first == second.range.first && first.range.end == second.range.end &&
         first.end <= second.end;
}

/// The search of Wing and Gong with memoization. Unique write ids keep it nearly linear, because a
/// value that a remaining read returned is never overwritten for good.
class LinearizationSearch {
 public:
  explicit LinearizationSearch(std::vector<Operation> operations)
      : operations_(std::move(operations)) {
    std::erase_if(operations_,
                  [](const auto& read) { return !read.is_write && !read.is_successful; });
    for (const Operation& operation : operations_) count_reads(operation, 1);
    std::ranges::sort(operations_, {}, &Operation::start);
    for (const Operation& operation : operations_) is_unread_.push_back(is_unread(operation));
    is_removed_.resize(operations_.size());
  }

  bool find_linearization() { return search_from({}); }

 private:
  /// The operations that may come next, the successful ones first, and the time by which one must.
  struct Frontier {
    std::vector<size_t> indices;
    Duration deadline = Duration::max();
  };

  bool search_from(const BlockValue& state) {
    if (!visited_.insert(compute_hash(state)).second) return false;
    const Frontier frontier = find_frontier();
    if (frontier.deadline == Duration::max()) return true;
    for (const size_t index : frontier.indices) {
      const Operation& read = operations_[index];
      if (!read.is_write && apply_value(read, state) == state) {
        return try_operation(index, state);
      }
    }
    return std::ranges::any_of(frontier.indices, [&](size_t index) {
      return operations_[index].is_write && !is_unread_[index] &&
             !is_redundant(index, state, frontier) && try_write(index, state);
    });
  }

  /// True for an unsuccessful write that changes nothing, or for which an earlier one can stand in.
  /// Unsuccessful trims are all alike, so the search would otherwise try every subset of them.
  bool is_redundant(size_t index, const BlockValue& state, const Frontier& frontier) const {
    const Operation& write = operations_[index];
    if (write.is_successful) return false;
    return apply_value(write, state) == state ||
           std::ranges::any_of(frontier.indices, [&](size_t other) {
             return other < index && can_replace(operations_[other], write);
           });
  }

  bool try_write(size_t index, const BlockValue& state) {
    const BlockValue next = apply_value(operations_[index], state);
    for (size_t segment = 0; segment < kSegmentCount; ++segment) {
      const WriteId id = state[segment];
      if (id != 0 && id != next[segment] && remaining_reads_[{id, segment}] > 0) return false;
    }
    return try_operation(index, next);
  }

  bool try_operation(size_t index, const BlockValue& next) {
    const Operation& operation = operations_[index];
    std::vector<size_t> removed = {index};
    for (size_t earlier = 0; earlier < index; ++earlier) {
      if (!is_removed_[earlier] && supersedes(operation, operations_[earlier])) {
        removed.push_back(earlier);
      }
    }
    toggle_removed(removed);
    count_reads(operation, -1);
    const bool is_found = search_from(next);
    count_reads(operation, 1);
    toggle_removed(removed);
    return is_found;
  }

  Frontier find_frontier() const {
    Frontier frontier;
    for (size_t index = 0; index < operations_.size(); ++index) {
      const Operation& operation = operations_[index];
      if (operation.start > frontier.deadline) break;
      if (is_removed_[index]) continue;
      frontier.indices.push_back(index);
      if (operation.is_successful) frontier.deadline = std::min(frontier.deadline, operation.end);
    }
    std::ranges::partition(frontier.indices,
                           [&](size_t index) { return operations_[index].is_successful; });
    return frontier;
  }

  void count_reads(const Operation& operation, int increment) {
    if (operation.is_write) return;
    for (size_t segment = operation.range.first; segment < operation.range.end; ++segment) {
      remaining_reads_[{operation.value[segment], segment}] += increment;
    }
  }

  /// An unsuccessful write whose bytes nobody read can be assumed not to have stored them.
  bool is_unread(const Operation& write) {
    if (write.is_successful) return false;
    for (size_t segment = write.range.first; segment < write.range.end; ++segment) {
      if (remaining_reads_[{write.value[segment], segment}] > 0) return false;
    }
    return true;
  }

  void toggle_removed(const std::vector<size_t>& indices) {
    for (const size_t index : indices) {
      is_removed_[index].flip();
      removed_hash_ ^= mix_bits(index + 1);
    }
  }

  uint64_t compute_hash(const BlockValue& state) const {
    uint64_t hash = removed_hash_;
    for (const WriteId id : state) hash = mix_bits(hash + id + 1);
    return hash;
  }

  std::vector<Operation> operations_;
  std::vector<bool> is_unread_;
  std::vector<bool> is_removed_;
  uint64_t removed_hash_ = 0;
  /// Keyed by write and segment.
  std::map<std::pair<WriteId, size_t>, int> remaining_reads_;
  boost::unordered_flat_set<uint64_t> visited_;
};

/// Returns the history as it was at `time`.
std::vector<Operation> truncate_history(std::vector<Operation> operations, Duration time) {
  std::erase_if(operations, [&](const Operation& operation) { return operation.start > time; });
  for (Operation& operation : operations) operation.is_successful &= operation.end <= time;
  return operations;
}

}  // namespace

std::string format_operation(const Operation& operation) {
  return fmt::format(
      "{} segments={}..{} value={} start={:.6f} end={:.6f} successful={} connection={}",
      operation.is_write ? "write" : "read", operation.range.first, operation.range.end,
      operation.value, to_seconds(operation.start), to_seconds(operation.end),
      operation.is_successful, operation.connection_number);
}

Result<void> check_linearizability(std::vector<Operation> operations) {
  const auto is_linearizable = [&](std::vector<Operation> history) {
    return LinearizationSearch(std::move(history)).find_linearization();
  };
  if (is_linearizable(operations)) return {};
  std::ranges::sort(operations, {}, &Operation::end);
  const auto first_violation = std::ranges::partition_point(operations, [&](const Operation& last) {
    return is_linearizable(truncate_history(operations, last.end));
  });
  return make_error(ErrorCode::corrupt, "history is not linearizable at {}",
                    format_operation(*first_violation));
}

Result<void> check_linearizability(std::vector<Operation> operations, Duration loss_time) {
  EVAC_TRY(check_linearizability(truncate_history(operations, loss_time)));
  std::erase_if(operations, [&](const Operation& operation) {
    return !operation.is_write && operation.end <= loss_time;
  });
  return check_linearizability(std::move(operations));
}

}  // namespace evac::simulation
