#include "disk/engine/entry_group.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace evac::store {
namespace {

constexpr size_t kAllocationStep = 32;

}  // namespace

bool EntryGroup::Frame::can_hold(IndexEntry entry) const {
  Fields fields = encode(entry);
  for (size_t field = 0; field < kFieldCount; ++field) fields[field] &= get_mask(widths[field]);
  return decode(fields) == entry;
}

size_t EntryGroup::get_allocation_size(size_t entry_size, size_t count) {
  return divide_rounding_up(sizeof(Frame) + entry_size * count, kAllocationStep) * kAllocationStep +
         sizeof(uint64_t);
}

std::optional<EntryGroup> EntryGroup::unpack_group(const PackedGroup& packed) {
  const size_t count = std::popcount(packed.written_bits);
  Frame frame;
  if (count == 0 || packed.bytes.size() < sizeof frame) return std::nullopt;
  std::memcpy(&frame, packed.bytes.data(), sizeof frame);
  if (std::ranges::max(frame.widths) > sizeof(uint64_t) ||
      frame.widths[0] + frame.widths[1] + frame.widths[2] != frame.entry_size ||
      packed.bytes.size() != sizeof frame + count * frame.entry_size) {
    return std::nullopt;
  }
  EntryGroup group;
  group.written_bits_ = packed.written_bits;
  group.bytes_ = std::make_unique<std::byte[]>(get_allocation_size(frame.entry_size, count));
  std::memcpy(group.bytes_.get(), packed.bytes.data(), packed.bytes.size());
  return group;
}

PackedGroup EntryGroup::pack_group(uint32_t number) const {
  const size_t size = get_address(load_frame(), std::popcount(written_bits_)) - bytes_.get();
  return {number, written_bits_, {reinterpret_cast<const char*>(bytes_.get()), size}};
}

IndexEntry EntryGroup::set_entry(uint32_t offset, IndexEntry entry) {
  const IndexEntry previous = get_entry(offset);
  if (entry == previous) return previous;
  const uint64_t bit = uint64_t{1} << offset;
  const size_t position = get_position(offset);
  if (!is_empty()) {
    const Frame frame = load_frame();
    if (entry.version == Version{}) {
      std::copy(get_address(frame, position + 1), get_address(frame, std::popcount(written_bits_)),
                get_address(frame, position));
      written_bits_ &= ~bit;
      return previous;
    }
    if (frame.can_hold(entry)) {
      if ((written_bits_ & bit) == 0) insert_gap(frame, position);
      written_bits_ |= bit;
      store_entry(frame, position, entry);
      return previous;
    }
  }
  const uint64_t new_bits = written_bits_ | bit;
  boost::container::static_vector<IndexEntry, kSize> entries;
  for (uint64_t bits = new_bits; bits != 0; bits &= bits - 1) {
    const auto other_offset = static_cast<uint32_t>(std::countr_zero(bits));
    entries.push_back(other_offset == offset ? entry : get_entry(other_offset));
  }
  written_bits_ = new_bits;
  pack_entries({entries.data(), entries.size()});
  return previous;
}

void EntryGroup::store_entry(const Frame& frame, size_t position, IndexEntry entry) {
  const Fields fields = frame.encode(entry);
  std::byte* address = get_address(frame, position);
  for (size_t field = 0; field < kFieldCount; ++field) {
    for (uint8_t index = 0; index < frame.widths[field]; ++index) {
      *address++ = static_cast<std::byte>(fields[field] >> (8U * index));
    }
  }
}

void EntryGroup::insert_gap(const Frame& frame, size_t position) {
  const size_t count = std::popcount(written_bits_);
  const size_t old_size = get_allocation_size(frame.entry_size, count);
  if (const size_t size = get_allocation_size(frame.entry_size, count + 1); size > old_size) {
    auto grown = std::make_unique<std::byte[]>(size);
    std::copy_n(bytes_.get(), old_size, grown.get());
    bytes_ = std::move(grown);
  }
  std::copy_backward(get_address(frame, position), get_address(frame, count),
                     get_address(frame, count + 1));
}

void EntryGroup::pack_entries(std::span<const IndexEntry> entries) {
  Frame frame{{UINT64_MAX, UINT64_MAX}, kLostSlot};
  for (const IndexEntry& entry : entries) {
    frame.base_version = {std::min(frame.base_version.major, entry.version.major),
                          std::min(frame.base_version.minor, entry.version.minor)};
    frame.base_slot = std::min(frame.base_slot, entry.slot);
  }
  Fields used_bits{};
  for (const IndexEntry& entry : entries) {
    const Fields fields = frame.encode(entry);
    for (size_t field = 0; field < kFieldCount; ++field) used_bits[field] |= fields[field];
  }
  for (size_t field = 0; field < kFieldCount; ++field) {
    frame.widths[field] = divide_rounding_up(std::bit_width(used_bits[field]), 8);
    frame.entry_size += frame.widths[field];
  }
  bytes_ = std::make_unique<std::byte[]>(get_allocation_size(frame.entry_size, entries.size()));
  std::memcpy(bytes_.get(), &frame, sizeof frame);
  for (size_t position = 0; const IndexEntry& entry : entries)
    store_entry(frame, position++, entry);
}

}  // namespace evac::store
