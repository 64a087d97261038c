#include "controller/services/hitting_set.h"

#include <algorithm>
#include <bit>
#include <map>

#include "base/result.h"

namespace evac {
namespace {

constexpr size_t kMaximumExhaustiveNames = 16;

/// For each name, the sets that contain it.
using SetIndex = std::map<std::string, std::vector<const NameSet*>>;

NameSet search_hitting_set(const std::set<NameSet>& sets, const SetIndex& index) {
  const auto get_bit = [&](const std::string& name) {
    return 1U << std::distance(index.begin(), index.find(name));
  };
  std::vector<uint32_t> masks;
  for (const NameSet& set : sets) {
    uint32_t& mask = masks.emplace_back();
    for (const std::string& name : set) mask |= get_bit(name);
  }
  const uint32_t full_mask = (1U << index.size()) - 1;
  uint32_t best_mask = full_mask;
  for (uint32_t candidate = 0; candidate < full_mask; ++candidate) {
    if (std::popcount(candidate) < std::popcount(best_mask) &&
        std::ranges::all_of(masks, [&](uint32_t mask) { return (mask & candidate) != 0; })) {
      best_mask = candidate;
    }
  }
  NameSet names;
  for (const auto& [name, containing_sets] : index) {
    if ((get_bit(name) & best_mask) != 0) names.insert(name);
  }
  return names;
}

NameSet build_greedy_hitting_set(const SetIndex& index) {
  std::map<std::string, size_t> missed_counts;
  for (const auto& [name, containing_sets] : index) missed_counts[name] = containing_sets.size();
  NameSet names;
  const auto is_chosen = [&](const std::string& name) { return names.contains(name); };
  while (true) {
    const auto best = std::ranges::max_element(missed_counts, {},
                                               [](const auto& element) { return element.second; });
    if (best->second == 0) return names;
    for (const NameSet* set : index.at(best->first)) {
      if (std::ranges::any_of(*set, is_chosen)) continue;
      for (const std::string& name : *set) --missed_counts[name];
    }
    names.insert(best->first);
  }
}

}  // namespace

NameSet find_hitting_set(const std::set<NameSet>& sets) {
  SetIndex index;
  for (const NameSet& set : sets) {
    EVAC_CHECK(!set.empty());
    for (const std::string& name : set) index[name].push_back(&set);
  }
  return index.size() <= kMaximumExhaustiveNames ? search_hitting_set(sets, index)
                                                 : build_greedy_hitting_set(index);
}

}  // namespace evac
