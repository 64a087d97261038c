#include "nbd/thread_assignment.h"

#include <algorithm>

namespace evac::nbd {

ThreadAssignment::Reference::Reference(ThreadAssignment& assignment, std::string name)
    : assignment_(assignment), name_(std::move(name)) {
  const std::scoped_lock lock(assignment_.mutex_);
  std::vector<Load>& loads = assignment_.loads_;
  const auto [position, is_new] = assignment_.entries_.try_emplace(name_);
  Entry& entry = position->second;
  if (is_new) {
    entry.thread_index = std::ranges::min_element(loads) - loads.begin();
    ++loads[entry.thread_index].name_count;
  }
  thread_index_ = entry.thread_index;
  if (entry.reference_count++ == 0) ++loads[thread_index_].referenced_name_count;
}

ThreadAssignment::Reference::~Reference() {
  const std::scoped_lock lock(assignment_.mutex_);
  Entry& entry = assignment_.entries_.at(name_);
  if (--entry.reference_count > 0) return;
  Load& load = assignment_.loads_[thread_index_];
  --load.referenced_name_count;
  if (entry.is_persistent) return;
  --load.name_count;
  assignment_.entries_.erase(name_);
}

void ThreadAssignment::Reference::set_persistent(bool is_persistent) {
  const std::scoped_lock lock(assignment_.mutex_);
  assignment_.entries_.at(name_).is_persistent = is_persistent;
}

void ThreadAssignment::forget_names(size_t thread_index,
                                    const std::function<bool(const std::string&)>& is_known) {
  const std::scoped_lock lock(mutex_);
  loads_[thread_index].name_count -= std::erase_if(entries_, [&](const auto& element) {
    const auto& [name, entry] = element;
    return entry.thread_index == thread_index && entry.reference_count == 0 && !is_known(name);
  });
}

}  // namespace evac::nbd
