#include "disk/engine/entry_group.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace evac::store {
namespace {

constexpr size_t kAllocationStep = 64;
constexpr uint32_t kMaximumWidth = 64;
constexpr uint32_t kMaximumShift = 15;
/// Bounds the time to search a table. A larger one would save less than a byte for each entry.
constexpr size_t kMaximumTableSize = 48;

using Table = boost::container::static_vector<uint64_t, kMaximumTableSize>;

/// Returns the distinct elements of `values`, or none if they are too many.
Table make_table(std::span<const uint64_t> values) {
  Table table;
  for (const uint64_t value : values) {
    if (std::ranges::find(table, value) != table.end()) continue;
    if (table.size() == kMaximumTableSize) return {};
    table.push_back(value);
  }
  return table;
}

}  // namespace

EntryGroup::Fields EntryGroup::get_distances(const Frame& frame, IndexEntry entry) {
  return {(entry.version.major - frame.base_version.major) >> frame.major_shift,
          entry.version.minor - frame.base_version.minor,
          entry.slot - kLostSlot - (entry.has_slot() ? frame.base_slot : 0)};
}

std::optional<EntryGroup::Fields> EntryGroup::Codec::encode_entry(IndexEntry entry) const {
  Fields fields = get_distances(frame_, entry);
  if (frame_.table_size != 0) {
    uint64_t index = 0;
    while (index < frame_.table_size && load_table_value(index) != fields[frame_.table_field]) {
      ++index;
    }
    if (index == frame_.table_size) return std::nullopt;
    fields[frame_.table_field] = index;
  }
  for (size_t field = 0; field < field_count; ++field) fields[field] &= get_mask(widths_[field]);
  return decode_fields(fields) == entry ? std::optional(fields) : std::nullopt;
}

void EntryGroup::Codec::store_fields(size_t position, const Fields& fields) const {
  std::byte* address = get_address(position);
  Word word = 0;
  uint32_t bit_count = 0;
  for (size_t field = 0; field < field_count; ++field) {
    word |= Word{fields[field]} << bit_count;
    for (bit_count += widths_[field]; bit_count >= 8; bit_count -= 8, word >>= 8U) {
      *address++ = static_cast<std::byte>(word);
    }
  }
  if (bit_count > 0) *address = static_cast<std::byte>(word);
}

size_t EntryGroup::get_allocation_size(size_t packed_size) {
  return divide_rounding_up(packed_size + sizeof(Word), kAllocationStep) * kAllocationStep;
}

std::optional<EntryGroup> EntryGroup::unpack_group(const PackedGroup& packed) {
  const size_t count = std::popcount(packed.written_bits);
  Frame frame;
  if (count == 0 || packed.bytes.size() < sizeof frame) return std::nullopt;
  std::memcpy(&frame, packed.bytes.data(), sizeof frame);
  if (frame.major_width > kMaximumWidth || frame.minor_width > kMaximumWidth ||
      packed.bytes.size() != frame.get_packed_size(count)) {
    return std::nullopt;
  }
  EntryGroup group;
  group.written_bits_ = packed.written_bits;
  group.bytes_ = std::make_unique<std::byte[]>(get_allocation_size(packed.bytes.size()));
  std::memcpy(group.bytes_.get(), packed.bytes.data(), packed.bytes.size());
  std::memcpy(group.bytes_.get(), &frame, sizeof frame);
  const Codec codec(group.bytes_.get());
  for (size_t position = 0; frame.table_size != 0 && position < count; ++position) {
    if (codec.load_fields(position)[frame.table_field] >= frame.table_size) return std::nullopt;
  }
  return group;
}

PackedGroup EntryGroup::pack_group(uint32_t number) const {
  const size_t size = Codec(bytes_.get()).get_frame().get_packed_size(std::popcount(written_bits_));
  return {number, written_bits_, {reinterpret_cast<const char*>(bytes_.get()), size}};
}

IndexEntry EntryGroup::set_entry(uint32_t offset, IndexEntry entry) {
  const IndexEntry previous = get_entry(offset);
  if (entry == previous) return previous;
  const uint64_t bit = uint64_t{1} << offset;
  const size_t position = get_position(offset);
  if (!is_empty()) {
    const Codec codec(bytes_.get());
    const size_t count = std::popcount(written_bits_);
    if (entry.version == Version{}) {
      std::copy(codec.get_address(position + 1), codec.get_address(count),
                codec.get_address(position));
      written_bits_ &= ~bit;
      return previous;
    }
    const bool is_new = (written_bits_ & bit) == 0;
    // A group that outgrows its allocation is packed again, because a table can now be smaller.
    const bool has_capacity = get_allocation_size(codec.get_frame().get_packed_size(count)) ==
                              get_allocation_size(codec.get_frame().get_packed_size(count + 1));
    if (const auto fields = !is_new || has_capacity ? codec.encode_entry(entry) : std::nullopt) {
      if (is_new) {
        std::copy_backward(codec.get_address(position), codec.get_address(count),
                           codec.get_address(count + 1));
      }
      written_bits_ |= bit;
      codec.store_fields(position, *fields);
      return previous;
    }
  }
  boost::container::static_vector<IndexEntry, kSize> entries;
  visit_entries(0, [&](uint32_t other_offset, IndexEntry other_entry) {
    if (other_offset != offset) entries.push_back(other_entry);
    return true;
  });
  entries.insert(entries.begin() + static_cast<ptrdiff_t>(position), entry);
  written_bits_ |= bit;
  pack_entries({entries.data(), entries.size()});
  return previous;
}

void EntryGroup::pack_entries(std::span<const IndexEntry> entries) {
  Frame frame{{UINT64_MAX, UINT64_MAX}, kLostSlot};
  uint64_t differing_major_bits = 0;
  for (const IndexEntry& entry : entries) {
    frame.base_version = {std::min(frame.base_version.major, entry.version.major),
                          std::min(frame.base_version.minor, entry.version.minor)};
    frame.base_slot = std::min(frame.base_slot, entry.slot);
    differing_major_bits |= entry.version.major ^ entries.front().version.major;
  }
  frame.major_shift = std::min<uint32_t>(std::countr_zero(differing_major_bits), kMaximumShift);
  std::array<std::array<uint64_t, kSize>, field_count> distances;
  Fields used_bits{};
  for (size_t position = 0; position < entries.size(); ++position) {
    const Fields fields = get_distances(frame, entries[position]);
    for (size_t field = 0; field < field_count; ++field) {
      used_bits[field] |= distances[field][position] = fields[field];
    }
  }
  frame.major_width = std::bit_width(used_bits[major_field]);
  frame.minor_width = std::bit_width(used_bits[minor_field]);
  frame.slot_width = std::bit_width(used_bits[slot_field]);

  Table table;
  const Frame plain_frame = frame;
  for (const Field field : {major_field, minor_field}) {
    if (used_bits[field] <= UINT8_MAX || !table.empty()) continue;
    const Table candidate = make_table(std::span(distances[field]).first(entries.size()));
    if (candidate.empty()) continue;
    Frame indexed_frame = plain_frame;
    indexed_frame.table_field = field;
    indexed_frame.table_size = candidate.size();
    const uint32_t index_width = std::bit_width(candidate.size() - 1);
    if (field == major_field) {
      indexed_frame.major_width = index_width;
    } else {
      indexed_frame.minor_width = index_width;
    }
    if (indexed_frame.get_packed_size(entries.size()) < frame.get_packed_size(entries.size())) {
      frame = indexed_frame;
      table = candidate;
    }
  }

  for (size_t position = 0; !table.empty() && position < entries.size(); ++position) {
    uint64_t& value = distances[frame.table_field][position];
    value = std::ranges::find(table, value) - table.begin();
  }

  bytes_ =
      std::make_unique<std::byte[]>(get_allocation_size(frame.get_packed_size(entries.size())));
  std::memcpy(bytes_.get(), &frame, sizeof frame);
  std::memcpy(bytes_.get() + sizeof frame, table.data(), table.size() * sizeof(uint64_t));
  const Codec codec(bytes_.get());
  for (size_t position = 0; position < entries.size(); ++position) {
    codec.store_fields(position,
                       {distances[major_field][position], distances[minor_field][position],
                        distances[slot_field][position]});
  }
}

}  // namespace evac::store
