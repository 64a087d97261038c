#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "map/map_keys.h"

namespace evac {

/// Holds a `Slot` for each page of the map, in one array for each volume. A slot that converts to
/// false is absent.
template <typename Slot>
class PageTable {
 public:
  /// Returns the slot of the page that holds `extent`, or null.
  const Slot* find_slot(ExtentId extent) const {
    const auto found = volumes_.find(extent.volume);
    const size_t index = extent.index / kEntriesPerPage;
    if (found == volumes_.end() || index >= found->second.size()) return nullptr;
    return found->second[index] ? &found->second[index] : nullptr;
  }

  /// An absent `slot` erases the page.
  void assign_slot(ExtentId start, Slot slot) {
    std::vector<Slot>& slots = volumes_[start.volume];
    const size_t index = start.index / kEntriesPerPage;
    if (index >= slots.size()) slots.resize(index + 1);
    slots[index] = std::move(slot);
    while (!slots.empty() && !slots.back()) slots.pop_back();
    if (slots.empty()) volumes_.erase(start.volume);
  }

  /// Calls `visitor(start, slot)` for each page. Those of one volume are in ascending order.
  void visit_slots(auto visitor) const {
    for (const auto& [volume, slots] : volumes_) {
      for (uint32_t index = 0; index < slots.size(); ++index) {
        if (slots[index]) visitor(ExtentId{volume, index * kEntriesPerPage}, slots[index]);
      }
    }
  }

  void shrink_to_fit() {
    for (auto& [volume, slots] : volumes_) slots.shrink_to_fit();
  }

 private:
  boost::unordered_flat_map<VolumeId, std::vector<Slot>> volumes_;
};

}  // namespace evac
