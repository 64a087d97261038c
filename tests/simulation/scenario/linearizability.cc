#include "simulation/scenario/linearizability.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "base/checksum.h"

namespace evac::simulation {
namespace {

/// The search of Wing and Gong with memoization. Unique write ids keep it nearly linear, because a
/// value that a remaining read returned is never overwritten.
class LinearizationSearch {
 public:
  explicit LinearizationSearch(std::vector<Operation> operations)
      : operations_(std::move(operations)) {
    std::erase_if(operations_,
                  [](const auto& read) { return !read.is_write && !read.is_successful; });
    for (const Operation& operation : operations_) count_reads(operation, 1);
    std::erase_if(operations_, [&](const Operation& write) { return is_irrelevant(write); });
    std::ranges::sort(operations_, {}, &Operation::start);
    is_removed_.resize(operations_.size());
  }

  bool find_linearization(const BlockValue& state) {
    uint64_t hash = removed_hash_;
    for (const WriteId id : state) hash = mix_bits(hash + id);
    if (!visited_.insert(hash).second) return false;

    const std::vector<size_t> candidates = list_candidates();
    if (candidates.empty()) return true;
    for (const size_t index : candidates) {
      const Operation& read = operations_[index];
      if (!read.is_write && apply_value(read, state) == state) return try_operation(index, state);
    }
    return std::ranges::any_of(candidates, [&](size_t index) {
      return operations_[index].is_write && can_overwrite(operations_[index], state) &&
             try_operation(index, state);
    });
  }

 private:
  static BlockValue apply_value(const Operation& operation, BlockValue state) {
    for (size_t segment = operation.range.first; segment < operation.range.end; ++segment) {
      state[segment] = operation.value[segment];
    }
    return state;
  }

  static bool supersedes(const Operation& write, const Operation& abandoned) {
    return write.is_write && write.is_successful && !abandoned.is_successful && write.attachment &&
           abandoned.end < write.start && write.attachment->is_at_least(*abandoned.attachment);
  }

  void count_reads(const Operation& operation, int increment) {
    if (operation.is_write) return;
    for (size_t segment = operation.range.first; segment < operation.range.end; ++segment) {
      remaining_reads_[{operation.value[segment], segment}] += increment;
    }
  }

  /// An unsuccessful write that nobody read can be assumed to have had no effect.
  bool is_irrelevant(const Operation& write) {
    if (write.is_successful) return false;
    for (size_t segment = write.range.first; segment < write.range.end; ++segment) {
      if (remaining_reads_[{write.value[segment], segment}] > 0) return false;
    }
    return true;
  }

  bool can_overwrite(const Operation& write, const BlockValue& state) {
    for (size_t segment = write.range.first; segment < write.range.end; ++segment) {
      if (state[segment] != 0 && remaining_reads_[{state[segment], segment}] > 0) return false;
    }
    return true;
  }

  /// Returns the operations that may come next, the successful ones first; none if only
  /// unsuccessful ones remain.
  std::vector<size_t> list_candidates() {
    std::vector<size_t> candidates;
    const Operation* first_ending = nullptr;
    for (size_t index = 0; index < operations_.size(); ++index) {
      const Operation& operation = operations_[index];
      if (first_ending != nullptr && operation.start > first_ending->end) break;
      if (is_removed_[index]) continue;
      candidates.push_back(index);
      if (operation.is_successful &&
          (first_ending == nullptr || operation.end < first_ending->end)) {
        first_ending = &operation;
      }
    }
    if (first_ending == nullptr) return {};
    std::ranges::partition(candidates,
                           [&](size_t index) { return operations_[index].is_successful; });
    return candidates;
  }

  bool try_operation(size_t index, const BlockValue& state) {
    const Operation& operation = operations_[index];
    std::vector<size_t> removed = {index};
    for (size_t earlier = 0; earlier < index; ++earlier) {
      if (!is_removed_[earlier] && supersedes(operation, operations_[earlier])) {
        removed.push_back(earlier);
      }
    }
    toggle_removed(removed);
    count_reads(operation, -1);
    const bool is_found = find_linearization(apply_value(operation, state));
    count_reads(operation, 1);
    toggle_removed(removed);
    return is_found;
  }

  void toggle_removed(const std::vector<size_t>& indices) {
    for (const size_t index : indices) {
      is_removed_[index].flip();
      removed_hash_ ^= mix_bits(index + 1);
    }
  }

  std::vector<Operation> operations_;
  std::vector<bool> is_removed_;
  uint64_t removed_hash_ = 0;
  /// Keyed by write and segment.
  std::map<std::pair<WriteId, size_t>, int> remaining_reads_;
  boost::unordered_flat_set<uint64_t> visited_;
};

}  // namespace

std::vector<Operation> truncate_history(std::vector<Operation> operations, Duration time) {
  std::erase_if(operations, [&](const Operation& operation) { return operation.start > time; });
  for (Operation& operation : operations) operation.is_successful &= operation.end <= time;
  return operations;
}

std::string format_operation(const Operation& operation) {
  return fmt::format("{} segments={}..{} value={} start={:.6f} end={:.6f} successful={}",
                     operation.is_write ? "write" : "read", operation.range.first,
                     operation.range.end, operation.value, to_seconds(operation.start),
                     to_seconds(operation.end), operation.is_successful);
}

Result<void> check_linearizability(std::vector<Operation> operations) {
  const auto is_linearizable = [](std::vector<Operation> history) {
    return LinearizationSearch(std::move(history)).find_linearization({});
  };
  if (is_linearizable(operations)) return {};
  std::ranges::sort(operations, {}, &Operation::end);
  const auto first_violation = std::ranges::partition_point(operations, [&](const Operation& last) {
    return is_linearizable(truncate_history(operations, last.end));
  });
  return make_error(ErrorCode::corrupt, "history is not linearizable at {}",
                    format_operation(*first_violation));
}

}  // namespace evac::simulation
