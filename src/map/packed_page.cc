#include "map/packed_page.h"

namespace evac {
namespace {

/// A plain entry has its three disks in the low bits of its word, and its epoch above them.
constexpr uint32_t kPackedDiskBits = 17;
constexpr uint32_t kPackedEpochShift = kReplicaCount * kPackedDiskBits;
constexpr uint32_t kPackedEpochBits = 63 - kPackedEpochShift;
constexpr uint32_t kEncodingOffsetShift = 31;

constexpr uint64_t get_low_bits(uint64_t word, uint32_t bit_count) {
  return word & ((uint64_t{1} << bit_count) - 1);
}

std::optional<uint64_t> pack_plain_entry(const ExtentEntry& entry) {
  uint64_t word = std::to_underlying(entry.epoch);
  if (word >> kPackedEpochBits != 0 || entry != ExtentEntry{entry.epoch, entry.current}) return {};
  for (const DiskId disk : entry.current) {
    if (std::to_underlying(disk) >> kPackedDiskBits != 0) return {};
    word = word << kPackedDiskBits | std::to_underlying(disk);
  }
  return word;
}

}  // namespace

PackedPage::PackedPage(const ExtentPage& entries) : entry_count_(entries.size()) {
  EVAC_CHECK(entries.size() <= kEntriesPerPage);
  std::string encodings;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (const std::optional<uint64_t> word = pack_plain_entry(entries[index])) {
      words_[index] = *word;
      continue;
    }
    const std::string encoding = encode_value(entries[index]);
    words_[index] = kEncodedBit | encodings.size() << kEncodingOffsetShift | encoding.size();
    encodings += encoding;
  }
  if (encodings.empty()) return;
  EVAC_CHECK(encodings.size() >> kEncodingOffsetShift == 0);
  encodings_ = std::make_unique_for_overwrite<decltype(encodings_)::element_type[]>(  // NOLINT
      encodings.size());
  std::ranges::copy(encodings, encodings_.get());
}

std::string_view PackedPage::get_encoding(uint32_t index) const {
  const uint64_t word = words_[index] & ~kEncodedBit;
  return {encodings_.get() + (word >> kEncodingOffsetShift),
          get_low_bits(word, kEncodingOffsetShift)};
}

FoundEntry PackedPage::find_entry(uint32_t index) const {
  if (index >= entry_count_) return {};
  if (is_plain(index)) {
    return FoundEntry({Epoch{words_[index] >> kPackedEpochShift}, get_current_set(index)});
  }
  Result<ExtentEntry> entry = decode_value<ExtentEntry>(get_encoding(index));
  EVAC_CHECK(entry.has_value());
  return FoundEntry(*std::move(entry));
}

ExtentPage PackedPage::decode_entries() const {
  ExtentPage entries;
  entries.reserve(entry_count_);
  for (uint32_t index = 0; index < entry_count_; ++index) entries.push_back(*find_entry(index));
  return entries;
}

ReplicaSet PackedPage::get_current_set(uint32_t index) const {
  if (!is_plain(index)) return find_entry(index)->current;
  ReplicaSet disks{};
  uint64_t word = words_[index];
  for (size_t position = kReplicaCount; position-- > 0; word >>= kPackedDiskBits) {
    disks[position] = DiskId{static_cast<uint32_t>(get_low_bits(word, kPackedDiskBits))};
  }
  return disks;
}

bool PackedPage::has_equal_entry(const PackedPage& other, uint32_t index) const {
  if (index >= std::min(entry_count_, other.entry_count_)) return false;
  return is_plain(index) || other.is_plain(index)
             ? words_[index] == other.words_[index]
             : get_encoding(index) == other.get_encoding(index);
}

}  // namespace evac
