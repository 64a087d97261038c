#pragma once

#include <memory>

#include "map/map_keys.h"

namespace evac {

/// The copy of an entry that a lookup has decoded, or null. It is used like a pointer.
class FoundEntry {
 public:
  FoundEntry() = default;
  explicit FoundEntry(ExtentEntry entry) : entry_(std::move(entry)) {}

  explicit operator bool() const { return entry_.has_value(); }
  bool operator==(std::nullptr_t) const { return !entry_; }

  const ExtentEntry* get() const& [[clang::lifetimebound]] { return entry_ ? &*entry_ : nullptr; }
  const ExtentEntry* operator->() const [[clang::lifetimebound]] { return &entry_.value(); }
  const ExtentEntry& operator*() const& { return entry_.value(); }
  /// Returns a value, so that a reference to the result does not dangle.
  ExtentEntry operator*() && { return std::move(entry_).value(); }

 private:
  std::optional<ExtentEntry> entry_;
};

/// An immutable ExtentPage in memory. A **plain** entry, which has only an epoch and a `current`
/// set, takes 8 bytes. Any other takes its encoded size in addition.
class PackedPage {
 public:
  /// Precondition: `entries` has at most kEntriesPerPage elements.
  explicit PackedPage(const ExtentPage& entries);

  uint32_t get_entry_count() const { return entry_count_; }
  /// Returns null if `index` is not below the entry count.
  FoundEntry find_entry(uint32_t index) const;
  ExtentPage decode_entries() const;

  /// Precondition of the following: `index` is below the entry count.
  ReplicaSet get_current_set(uint32_t index) const;
  /// Calls `visit(index, disk)` for each member of each entry.
  void visit_members(auto visit) const {
    for (uint32_t index = 0; index < entry_count_; ++index) {
      if (is_plain(index)) {
        for (const DiskId disk : get_current_set(index)) visit(index, disk);
      } else {
        for (const DiskId disk : find_entry(index)->get_members()) visit(index, disk);
      }
    }
  }
  /// If true, the entry is not moving, and `current` are all of its members.
  bool is_plain(uint32_t index) const { return (words_[index] & kEncodedBit) == 0; }
  /// True if both pages have an entry at `index`, and the entries are equal. Decodes nothing.
  bool has_equal_entry(const PackedPage& other, uint32_t index) const;

 private:
  static constexpr uint64_t kEncodedBit = uint64_t{1} << 63U;

  std::string_view get_encoding(uint32_t index) const;

  /// A plain entry; or kEncodedBit, and the offset and size of the entry in `encodings_`.
  std::array<uint64_t, kEntriesPerPage> words_{};
  // NOLINTNEXTLINE(*-avoid-c-arrays): a container would enlarge the allocation of every page.
  std::unique_ptr<char[]> encodings_;
  uint32_t entry_count_;
};

/// A change replaces a page instead of modifying it, so other threads can read it.
using SharedPage = std::shared_ptr<const PackedPage>;

}  // namespace evac
