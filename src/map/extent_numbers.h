#pragma once

#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>

#include "map/map_keys.h"

namespace evac {

/// Gives the extents of a map numbers of 32 bits, a quarter of an ExtentId. The extents of one page
/// have consecutive numbers. The numbers are local to a MapState.
class ExtentNumbers {
 public:
  using Set = boost::unordered_flat_set<uint32_t>;

  /// Returns the number of `start`, the first extent of a new page.
  uint32_t allocate_page(ExtentId start) {
    if (free_indices_.empty()) {
      EVAC_CHECK(page_starts_.size() < UINT32_MAX / kEntriesPerPage);
      free_indices_.push_back(page_starts_.size());
      page_starts_.emplace_back();
    }
    const uint32_t index = free_indices_.back();
    free_indices_.pop_back();
    page_starts_[index] = start;
    return index * kEntriesPerPage;
  }

  void free_page(uint32_t first_number) { free_indices_.push_back(first_number / kEntriesPerPage); }

  ExtentId get_extent(uint32_t number) const {
    const ExtentId start = page_starts_[number / kEntriesPerPage];
    return {start.volume, start.index + number % kEntriesPerPage};
  }

 private:
  std::vector<ExtentId> page_starts_;
  std::vector<uint32_t> free_indices_;
};

/// A set of extent numbers with one bit for each number, for scans of millions of extents.
class ExtentNumberSet {
 public:
  bool contains(uint32_t number) const { return number < bits_.size() && bits_[number]; }
  /// Returns false if `number` was in the set.
  bool insert_number(uint32_t number) {
    if (contains(number)) return false;
    if (number >= bits_.size()) bits_.resize(std::bit_ceil(size_t{number} + 1));
    return bits_[number] = true;
  }

 private:
  std::vector<bool> bits_;
};

/// The extents of one disk, in no particular order. A view that is valid until the map changes.
class DiskExtents {
 public:
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = ExtentId;
    using difference_type = ptrdiff_t;
    using reference = ExtentId;

    Iterator() = default;
    Iterator(ExtentNumbers::Set::const_iterator position, const ExtentNumbers& numbers)
        : position_(position), numbers_(&numbers) {}

    ExtentId operator*() const { return numbers_->get_extent(*position_); }
    Iterator& operator++() { return ++position_, *this; }
    Iterator operator++(int) { return {position_++, *numbers_}; }
    bool operator==(const Iterator& other) const { return position_ == other.position_; }

   private:
    ExtentNumbers::Set::const_iterator position_;
    const ExtentNumbers* numbers_ = nullptr;
  };

  DiskExtents(const ExtentNumbers::Set& set, const ExtentNumbers& numbers)
      : set_(&set), numbers_(&numbers) {}

  size_t size() const { return set_->size(); }
  bool empty() const { return set_->empty(); }
  const ExtentNumbers::Set& get_numbers() const { return *set_; }
  ExtentId get_extent(uint32_t number) const { return numbers_->get_extent(number); }
  Iterator begin() const { return {set_->begin(), *numbers_}; }
  Iterator end() const { return {set_->end(), *numbers_}; }

 private:
  const ExtentNumbers::Set* set_;
  const ExtentNumbers* numbers_;
};

}  // namespace evac
