#include "disk/engine/extent_index.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/checksum.h"
#include "protocol/block.h"

namespace evac::store {
namespace {

uint64_t get_version_size(Version version) {
  return get_varint_size(version.major) + get_varint_size(version.minor);
}

/// These two sizes include a share of the journal record and of its tagged field.
uint64_t get_range_checkpoint_size(const TrimRange& range) {
  return 4 + get_varint_size(range.first_index) + get_varint_size(range.end_index) +
         get_version_size(range.version);
}

uint64_t get_slot_version_checkpoint_size(uint32_t index, Version version) {
  return 4 + get_varint_size(index) + get_version_size(version);
}

}  // namespace

uint64_t hash_block(uint32_t index, Version version) {
  if (version == Version{}) return 0;
  return mix_bits(mix_bits(mix_bits(uint64_t{index} + 1) ^ version.major) ^ version.minor);
}

uint64_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1U) + 6) / 7; }

uint64_t get_entry_checkpoint_size(uint32_t index, IndexEntry entry) {
  if (entry.version == Version{}) return 0;
  return 1 + get_varint_size(index) + get_version_size(entry.version) + (entry.has_slot() ? 5 : 1);
}

void ExtentIndex::change_digests(uint32_t index, uint64_t difference) {
  const uint32_t number = index / kDigestRangeBlocks;
  if (number >= range_digests_.size()) range_digests_.resize(number + 1);
  range_digests_[number] += difference;
  digest_ += difference;
}

void ExtentIndex::change_digests(const TrimRange& range, bool is_added) {
  if (range.version == Version{}) return;
  for (uint32_t index = range.first_index; index < range.end_index; ++index) {
    const uint64_t hash = hash_block(index, range.version);
    change_digests(index, is_added ? hash : -hash);
  }
}

IndexEntry ExtentIndex::get_entry(uint32_t index) const {
  if (const auto ranges = find_trim_ranges(index, index + 1); !ranges.empty()) {
    return {ranges.front().version};
  }
  const EntryGroup* group = find_group(index / EntryGroup::kSize);
  return group == nullptr ? IndexEntry{} : group->get_entry(index % EntryGroup::kSize);
}

IndexEntry ExtentIndex::set_entry(uint32_t index, IndexEntry entry) {
  if (!find_trim_ranges(index, index + 1).empty()) replace_trim_ranges({index, index + 1});
  erase_slot_version(index);
  const auto group = find_or_add_group(index / EntryGroup::kSize);
  const IndexEntry previous = group->second.set_entry(index % EntryGroup::kSize, entry);
  if (group->second.is_empty()) groups_.erase(group);
  change_digests(index, hash_block(index, entry.version) - hash_block(index, previous.version));
  record_bytes_ +=
      get_entry_checkpoint_size(index, entry) - get_entry_checkpoint_size(index, previous);
  data_block_count_ += uint32_t{entry.has_data()} - uint32_t{previous.has_data()};
  trim_entry_count_ += uint32_t{entry.is_trim_record()} - uint32_t{previous.is_trim_record()};
  if (!entry.has_data()) highest_trim_version_ = std::max(highest_trim_version_, entry.version);
  return previous;
}

void ExtentIndex::erase_entries(uint32_t first_index, uint32_t end_index, const auto& is_erased) {
  std::vector<uint32_t> indices;
  visit_entries(first_index, [&](uint32_t index, IndexEntry entry) {
    if (index >= end_index) return false;
    if (is_erased(entry)) indices.push_back(index);
    return true;
  });
  for (const uint32_t index : indices) set_entry(index, {});
}

void ExtentIndex::set_trim_range(TrimRange range) {
  erase_entries(range.first_index, range.end_index, [](IndexEntry /*entry*/) { return true; });
  replace_trim_ranges(range);
  highest_trim_version_ = std::max(highest_trim_version_, range.version);
}

std::span<const TrimRange> ExtentIndex::find_trim_ranges(uint32_t first_index,
                                                         uint32_t end_index) const {
  const auto first = std::ranges::upper_bound(trim_ranges_, first_index, {}, &TrimRange::end_index);
  return {first, std::ranges::lower_bound(first, trim_ranges_.end(), end_index, {},
                                          &TrimRange::first_index)};
}

void ExtentIndex::replace_trim_ranges(TrimRange range) {
  // Includes the adjacent ranges, with which the new one can merge.
  const std::span<const TrimRange> replaced =
      find_trim_ranges(std::max(range.first_index, 1U) - 1, range.end_index + 1);
  boost::container::static_vector<TrimRange, 3> parts;
  const auto add_part = [&](TrimRange part) {
    if (part.first_index >= part.end_index || part.version == Version{}) return;
    if (!parts.empty() && parts.back().end_index == part.first_index &&
        parts.back().version == part.version) {
      parts.back().end_index = part.end_index;
    } else {
      parts.push_back(part);
    }
  };
  if (!replaced.empty()) {
    add_part({replaced.front().first_index, range.first_index, replaced.front().version});
  }
  add_part(range);
  if (!replaced.empty()) {
    add_part({range.end_index, replaced.back().end_index, replaced.back().version});
  }

  change_digests(range, true);
  for (const TrimRange& part : parts) record_bytes_ += get_range_checkpoint_size(part);
  for (const TrimRange& previous : replaced) {
    record_bytes_ -= get_range_checkpoint_size(previous);
    change_digests({std::max(previous.first_index, range.first_index),
                    std::min(previous.end_index, range.end_index), previous.version},
                   false);
  }
  const auto first = trim_ranges_.begin() + (replaced.data() - trim_ranges_.data());
  trim_ranges_.insert(trim_ranges_.erase(first, first + std::ssize(replaced)), parts.begin(),
                      parts.end());
}

void ExtentIndex::erase_trim_records(Version highest_version) {
  erase_entries(0, UINT32_MAX, [&](IndexEntry entry) {
    return !entry.has_data() && entry.version <= highest_version;
  });
  std::erase_if(trim_ranges_, [&](const TrimRange& range) {
    if (range.version > highest_version) return false;
    change_digests(range, false);
    record_bytes_ -= get_range_checkpoint_size(range);
    return true;
  });
}

std::optional<Version> ExtentIndex::find_slot_version(uint32_t index) const {
  const auto found = slot_versions_.find(index);
  return found == slot_versions_.end() ? std::nullopt : std::optional(found->second);
}

void ExtentIndex::set_slot_version(uint32_t index, Version version) {
  erase_slot_version(index);
  slot_versions_.emplace(index, version);
  record_bytes_ += get_slot_version_checkpoint_size(index, version);
}

void ExtentIndex::erase_slot_version(uint32_t index) {
  const auto found = slot_versions_.find(index);
  if (found == slot_versions_.end()) return;
  record_bytes_ -= get_slot_version_checkpoint_size(index, found->second);
  slot_versions_.erase(found);
}

ExtentIndex::Groups::iterator ExtentIndex::find_or_add_group(uint32_t number) {
  if (is_at_own_position(number)) return groups_.nth(number);
  if (const auto it = groups_.find(number); it != groups_.end()) return it;
  // A full extent has a power of two of groups, and so no unused capacity.
  groups_.reserve(std::bit_ceil(groups_.size() + 1));
  return groups_.try_emplace(number).first;
}

const EntryGroup* ExtentIndex::find_group(uint32_t number) const {
  const auto it = is_at_own_position(number) ? groups_.nth(number) : groups_.find(number);
  return it == groups_.end() ? nullptr : &it->second;
}

bool ExtentIndex::add_data_group(uint32_t number, EntryGroup& group, uint32_t slot_count) {
  const uint32_t start = number * EntryGroup::kSize;
  uint64_t digest = 0;
  uint64_t size = 0;
  if (!group.visit_entries(0, [&](uint32_t offset, IndexEntry entry) {
        digest += hash_block(start + offset, entry.version);
        size += get_entry_checkpoint_size(start + offset, entry);
        return entry.slot < slot_count && entry.version != Version{};
      })) {
    return false;
  }
  static_assert(kDigestRangeBlocks % EntryGroup::kSize == 0);
  change_digests(start, digest);
  record_bytes_ += size;
  data_block_count_ += std::popcount(group.get_written_bits());
  find_or_add_group(number)->second = std::move(group);
  return true;
}

uint64_t ExtentIndex::get_checkpoint_size() const {
  return record_bytes_ + (groups_.empty() ? 0 : kRecordOverhead) +
         (trim_ranges_.empty() ? 0 : kRecordOverhead);
}

}  // namespace evac::store
