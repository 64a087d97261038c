#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/ids.h"

namespace evac::store {

/// The block reads as zeros.
inline constexpr uint32_t kZeroSlot = UINT32_MAX;
/// The block has data, but no slot holds it.
inline constexpr uint32_t kLostSlot = UINT32_MAX - 1;

struct IndexEntry {
  bool has_data() const { return slot != kZeroSlot; }
  bool has_slot() const { return slot < kLostSlot; }
  bool is_trim_record() const { return !has_data() && version != Version{}; }
  bool operator==(const IndexEntry&) const = default;

  Version version;
  uint32_t slot = kZeroSlot;
};

/// An EntryGroup as the journal stores it.
struct PackedGroup {
  /// The index of its first block, divided by EntryGroup::kSize.
  uint32_t number = 0;
  uint64_t written_bits = 0;
  std::string bytes;
};

/// The entries of 64 consecutive blocks. Only the written ones are stored, each field as its
/// distance from the group's lowest value, in as few bytes as the group needs.
class EntryGroup {
 public:
  static constexpr uint32_t kSize = 64;

  /// Returns nothing if `packed` is empty or malformed.
  static std::optional<EntryGroup> unpack_group(const PackedGroup& packed);
  PackedGroup pack_group(uint32_t number) const;

  uint64_t get_written_bits() const { return written_bits_; }
  bool is_empty() const { return written_bits_ == 0; }
  /// Returns version 0 for a block without an entry.
  IndexEntry get_entry(uint32_t offset) const {
    return (written_bits_ >> offset & 1U) != 0 ? load_entry(load_frame(), get_position(offset))
                                               : IndexEntry{};
  }
  /// An `entry` of version 0 erases. Returns the previous entry.
  IndexEntry set_entry(uint32_t offset, IndexEntry entry);

  /// Calls `visit(offset, entry)` in ascending order from `first_offset` on, while it returns true.
  /// Returns false if `visit` did.
  template <typename Visitor>
  bool visit_entries(uint32_t first_offset, Visitor visit) const {
    if (is_empty()) return true;
    const Frame frame = load_frame();
    size_t position = get_position(first_offset);
    for (uint64_t bits = written_bits_ >> first_offset << first_offset; bits != 0;
         bits &= bits - 1) {
      if (!visit(static_cast<uint32_t>(std::countr_zero(bits)), load_entry(frame, position++))) {
        return false;
      }
    }
    return true;
  }

 private:
  static constexpr size_t kFieldCount = 3;
  /// The major version, the minor version and the slot.
  using Fields = std::array<uint64_t, kFieldCount>;

  /// The start of `bytes_`, and therefore part of the disk format.
  struct Frame {
    /// Slot field 0 is kLostSlot and 1 is kZeroSlot, so that those need no wide field.
    Fields encode(IndexEntry entry) const {
      return {entry.version.major - base_version.major, entry.version.minor - base_version.minor,
              entry.slot - kLostSlot - (entry.has_slot() ? base_slot : 0)};
    }
    IndexEntry decode(const Fields& fields) const {
      return {{base_version.major + fields[0], base_version.minor + fields[1]},
              static_cast<uint32_t>(fields[2]) + kLostSlot + (fields[2] > 1 ? base_slot : 0)};
    }
    bool can_hold(IndexEntry entry) const;

    Version base_version;
    uint32_t base_slot = 0;
    std::array<uint8_t, kFieldCount> widths{};
    uint8_t entry_size = 0;
  };
  static_assert(sizeof(Frame) == 24);

  static constexpr uint64_t get_mask(uint8_t width) {
    return width == sizeof(uint64_t) ? UINT64_MAX : (uint64_t{1} << (8U * width)) - 1;
  }
  static size_t get_allocation_size(size_t entry_size, size_t count);

  size_t get_position(uint32_t offset) const {
    return std::popcount(written_bits_ & ((uint64_t{1} << offset) - 1));
  }
  Frame load_frame() const {
    Frame frame;
    std::memcpy(&frame, bytes_.get(), sizeof frame);
    return frame;
  }
  std::byte* get_address(const Frame& frame, size_t position) const {
    return bytes_.get() + sizeof frame + position * frame.entry_size;
  }
  IndexEntry load_entry(const Frame& frame, size_t position) const {
    const std::byte* address = get_address(frame, position);
    Fields fields{};
    for (size_t field = 0; field < kFieldCount; address += frame.widths[field++]) {
      std::memcpy(&fields[field], address, sizeof(uint64_t));
      fields[field] &= get_mask(frame.widths[field]);
    }
    return frame.decode(fields);
  }
  void store_entry(const Frame& frame, size_t position, IndexEntry entry);
  /// Makes room for one more entry.
  void insert_gap(const Frame& frame, size_t position);
  /// Chooses the smallest frame for `entries`, and stores them.
  void pack_entries(std::span<const IndexEntry> entries);

  uint64_t written_bits_ = 0;
  /// A Frame, one entry for each set bit, and padding that lets every field be loaded as 8 bytes.
  std::unique_ptr<std::byte[]> bytes_;
};

}  // namespace evac::store
