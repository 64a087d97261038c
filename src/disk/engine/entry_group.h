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

/// The entries of 64 consecutive blocks. Only the written ones are stored, each field in as few
/// bits as the group needs: as its distance from the group's lowest value or, for the version field
/// that names the writer, as an index into a table of the group's distinct values.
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
    return (written_bits_ >> offset & 1U) != 0
               ? Codec(bytes_.get()).load_entry(get_position(offset))
               : IndexEntry{};
  }
  /// Starts to load a group of the usual size into the cache.
  void prefetch_entries() const {
    for (size_t offset = 0; offset < kSize * sizeof(uint64_t); offset += 64) {
      __builtin_prefetch(std::bit_cast<void*>(std::bit_cast<uintptr_t>(bytes_.get()) + offset));
    }
  }
  /// An `entry` of version 0 erases. Returns the previous entry.
  IndexEntry set_entry(uint32_t offset, IndexEntry entry);

  /// Calls `visit(offset, entry)` in ascending order from `first_offset` on, while it returns true.
  /// Returns false if `visit` did.
  template <typename Visitor>
  bool visit_entries(uint32_t first_offset, Visitor visit) const {
    if (is_empty()) return true;
    const Codec codec(bytes_.get());
    size_t position = get_position(first_offset);
    for (uint64_t bits = written_bits_ >> first_offset << first_offset; bits != 0;
         bits &= bits - 1) {
      if (!visit(static_cast<uint32_t>(std::countr_zero(bits)), codec.load_entry(position++))) {
        return false;
      }
    }
    return true;
  }

 private:
  enum Field : uint8_t { major_field, minor_field, slot_field, field_count };
  using Fields = std::array<uint64_t, field_count>;
  /// Any field can be loaded as one of these, from the byte in which it starts.
  using Word = unsigned __int128;

  /// The start of `bytes_`, and therefore part of the disk format.
  struct Frame {
    size_t get_entry_size() const {
      return divide_rounding_up(major_width + minor_width + slot_width, 8);
    }
    size_t get_packed_size(size_t entry_count) const {
      return sizeof(Frame) + table_size * sizeof(uint64_t) + entry_count * get_entry_size();
    }

    Version base_version;
    uint32_t base_slot = 0;
    /// In bits.
    uint32_t major_width : 7 = 0;
    uint32_t minor_width : 7 = 0;
    uint32_t slot_width : 6 = 0;
    /// The low bits of each major field that are zero, and are not stored.
    uint32_t major_shift : 4 = 0;
    /// The Field that is an index into the table, unless `table_size` is 0.
    uint32_t table_field : 1 = 0;
    uint32_t table_size : 7 = 0;
  };
  static_assert(sizeof(Frame) == 24);

  /// Converts the entries of a group's `bytes_`.
  class Codec {
   public:
    explicit Codec(std::byte* bytes)
        : frame_(load_value<Frame>(bytes)),
          widths_{frame_.major_width, frame_.minor_width, frame_.slot_width},
          entry_size_(frame_.get_entry_size()),
          table_(bytes + sizeof(Frame)),
          entries_(bytes + frame_.get_packed_size(0)) {}

    const Frame& get_frame() const { return frame_; }
    std::byte* get_address(size_t position) const { return entries_ + position * entry_size_; }
    IndexEntry load_entry(size_t position) const { return decode_fields(load_fields(position)); }
    Fields load_fields(size_t position) const {
      const std::byte* address = get_address(position);
      const auto load_field = [&](uint32_t start_bit, Field field) {
        const Word word = load_value<Word>(address + start_bit / 8) >> (start_bit % 8);
        return static_cast<uint64_t>(word) & get_mask(widths_[field]);
      };
      return {load_field(0, major_field), load_field(widths_[major_field], minor_field),
              load_field(widths_[major_field] + widths_[minor_field], slot_field)};
    }
    void store_fields(size_t position, const Fields& fields) const;
    /// Returns nothing if the frame cannot hold `entry`.
    std::optional<Fields> encode_entry(IndexEntry entry) const;

   private:
    template <typename T>
    static T load_value(const std::byte* address) {
      T value;
      std::memcpy(&value, address, sizeof value);
      return value;
    }
    static uint64_t get_mask(uint32_t width) {
      return static_cast<uint64_t>((Word{1} << width) - 1);
    }
    uint64_t load_table_value(uint64_t index) const {
      return load_value<uint64_t>(table_ + index * sizeof(uint64_t));
    }
    /// Slot field 0 is kLostSlot and 1 is kZeroSlot, so that those need no wide field.
    IndexEntry decode_fields(const Fields& fields) const {
      const auto resolve = [&](Field field) {
        const bool is_index = frame_.table_size != 0 && frame_.table_field == field;
        return is_index ? load_table_value(fields[field]) : fields[field];
      };
      const auto slot = static_cast<uint32_t>(fields[slot_field]);
      return {{frame_.base_version.major + (resolve(major_field) << frame_.major_shift),
               frame_.base_version.minor + resolve(minor_field)},
              slot + kLostSlot + (slot > 1 ? frame_.base_slot : 0)};
    }

    Frame frame_;
    std::array<uint32_t, field_count> widths_;
    size_t entry_size_;
    const std::byte* table_;
    std::byte* entries_;
  };

  /// Returns the fields of `entry` before the table is applied.
  static Fields get_distances(const Frame& frame, IndexEntry entry);
  static size_t get_allocation_size(size_t packed_size);

  size_t get_position(uint32_t offset) const {
    return std::popcount(written_bits_ & ((uint64_t{1} << offset) - 1));
  }
  /// Chooses the smallest frame for `entries`, and stores them.
  void pack_entries(std::span<const IndexEntry> entries);

  uint64_t written_bits_ = 0;
  /// A Frame, the table, one entry for each set bit, and padding for a Word.
  std::unique_ptr<std::byte[]> bytes_;
};

}  // namespace evac::store
