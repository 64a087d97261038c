#include "tools/backup/qcow2_layout.h"

#include <boost/endian/arithmetic.hpp>

#include "base/codec.h"

namespace evac {
namespace {

using BigUint16 = boost::endian::big_uint16_t;
using BigUint32 = boost::endian::big_uint32_t;
using BigUint64 = boost::endian::big_uint64_t;

constexpr uint32_t kQcow2Magic = 0x514649fb;
constexpr uint32_t kQcow2Version = 3;
constexpr uint32_t kClusterBits = std::countr_zero(kBlockSize);
constexpr uint64_t kEntriesPerCluster = kBlockSize / sizeof(BigUint64);
constexpr uint64_t kBytesPerL2Table = kEntriesPerCluster * kBlockSize;
constexpr uint64_t kRefcountsPerBlock = kBlockSize / sizeof(BigUint16);
/// The cluster has a refcount of 1.
constexpr uint64_t kCopiedFlag = uint64_t{1} << 63U;
/// The cluster reads as zeros, whatever the backing file has.
constexpr uint64_t kZeroFlag = 1;
constexpr uint64_t kBackingNameOffset = 512;

struct Qcow2Header {
  BigUint32 magic = kQcow2Magic;
  BigUint32 version = kQcow2Version;
  BigUint64 backing_name_offset = 0;
  BigUint32 backing_name_size = 0;
  BigUint32 cluster_bits = kClusterBits;
  BigUint64 size_bytes = 0;
  BigUint32 encryption_method = 0;
  BigUint32 l1_entry_count = 0;
  BigUint64 l1_offset = kBlockSize;
  BigUint64 refcount_table_offset = 0;
  BigUint32 refcount_table_clusters = 0;
  BigUint32 snapshot_count = 0;
  BigUint64 snapshot_table_offset = 0;
  BigUint64 incompatible_features = 0;
  BigUint64 compatible_features = 0;
  BigUint64 autoclear_features = 0;
  /// Refcounts have 16 bits.
  BigUint32 refcount_order = 4;
  BigUint32 header_size = 104;
};
static_assert(sizeof(Qcow2Header) == 104);

/// The header extension without which qemu would probe the format of the backing file.
struct BackingFormatExtension {
  BigUint32 type = 0xe2792aca;
  BigUint32 length = 5;
  std::array<char, 8> name{"qcow2"};
};

template <typename T>
void store_element(std::span<std::byte> bytes, size_t index, const T& value) {
  std::memcpy(bytes.data() + index * sizeof value, &value, sizeof value);
}

template <typename T>
T load_element(const Buffer& bytes, size_t index) {
  T value{};
  std::memcpy(&value, bytes.data() + index * sizeof value, sizeof value);
  return value;
}

uint64_t get_range_end(const ChangedRange& range) { return range.offset + range.length; }

}  // namespace

Qcow2Layout::Qcow2Layout(Qcow2Contents contents)
    : contents_(std::move(contents)),
      l1_entry_count_(divide_rounding_up(contents_.size_bytes, kBytesPerL2Table)) {
  uint64_t data_count = 0;
  for (const ChangedRange& range : contents_.ranges) {
    preceding_counts_.push_back(data_count);
    data_count += range.is_zero ? 0 : divide_rounding_up(range.length, kBlockSize);
    for (uint64_t number = range.offset / kBytesPerL2Table;
         number * kBytesPerL2Table < get_range_end(range); ++number) {
      if (l2_numbers_.empty() || l2_numbers_.back() != number) l2_numbers_.push_back(number);
    }
  }
  l2_start_ = 1 + divide_rounding_up(l1_entry_count_, kEntriesPerCluster);
  refcount_table_start_ = l2_start_ + l2_numbers_.size();
  // The refcount blocks also count themselves.
  for (uint64_t block_count = 1;; ++block_count) {
    refcount_block_start_ =
        refcount_table_start_ + divide_rounding_up(block_count, kEntriesPerCluster);
    data_start_ = refcount_block_start_ + block_count;
    cluster_count_ = data_start_ + data_count;
    if (cluster_count_ <= block_count * kRefcountsPerBlock) break;
  }
}

void Qcow2Layout::fill_metadata(uint64_t file_offset, std::span<std::byte> bytes) const {
  for (uint64_t index = file_offset / kBlockSize; !bytes.empty();
       ++index, bytes = bytes.subspan(kBlockSize)) {
    const std::span<std::byte> cluster = bytes.first(kBlockSize);
    // The data can end within the last cluster.
    if (index < data_start_ || index + 1 == cluster_count_)
      std::ranges::fill(cluster, std::byte{0});
    if (index >= data_start_) continue;
    if (index == 0) {
      fill_header(cluster);
    } else if (index >= l2_start_ && index < refcount_table_start_) {
      fill_l2_table(l2_numbers_[index - l2_start_], cluster);
    } else if (index < refcount_block_start_) {
      for (size_t entry = 0; entry < kEntriesPerCluster; ++entry) {
        store_element(cluster, entry,
                      BigUint64(get_table_entry(index * kBlockSize + entry * sizeof(BigUint64))));
      }
    } else {
      const uint64_t first_cluster = (index - refcount_block_start_) * kRefcountsPerBlock;
      for (size_t entry = 0; entry < kRefcountsPerBlock; ++entry) {
        store_element(cluster, entry, BigUint16(first_cluster + entry < cluster_count_ ? 1 : 0));
      }
    }
  }
}

void Qcow2Layout::fill_header(std::span<std::byte> cluster) const {
  const std::string& name = contents_.backing_name;
  store_element(cluster, 0,
                Qcow2Header{.backing_name_offset = name.empty() ? 0 : kBackingNameOffset,
                            .backing_name_size = static_cast<uint32_t>(name.size()),
                            .size_bytes = contents_.size_bytes,
                            .l1_entry_count = static_cast<uint32_t>(l1_entry_count_),
                            .refcount_table_offset = refcount_table_start_ * kBlockSize,
                            .refcount_table_clusters = static_cast<uint32_t>(
                                refcount_block_start_ - refcount_table_start_)});
  if (name.empty()) return;
  store_element(cluster.subspan(sizeof(Qcow2Header)), 0, BackingFormatExtension());
  std::ranges::copy(to_bytes(name), cluster.subspan(kBackingNameOffset).begin());
}

uint64_t Qcow2Layout::get_table_entry(uint64_t file_offset) const {
  if (file_offset >= refcount_table_start_ * kBlockSize) {
    const uint64_t cluster = refcount_block_start_ +
                             (file_offset - refcount_table_start_ * kBlockSize) / sizeof(BigUint64);
    return cluster < data_start_ ? cluster * kBlockSize : 0;
  }
  const uint64_t number = (file_offset - kBlockSize) / sizeof(BigUint64);
  const auto found = std::ranges::lower_bound(l2_numbers_, number);
  if (found == l2_numbers_.end() || *found != number) return 0;
  return (l2_start_ + (found - l2_numbers_.begin())) * kBlockSize | kCopiedFlag;
}

void Qcow2Layout::fill_l2_table(uint64_t table_number, std::span<std::byte> cluster) const {
  const ChangedRanges& ranges = contents_.ranges;
  const uint64_t start = table_number * kBytesPerL2Table;
  const uint64_t end = start + kBytesPerL2Table;
  for (auto range = std::ranges::upper_bound(ranges, start, {}, get_range_end);
       range != ranges.end() && range->offset < end; ++range) {
    const uint64_t file_offset =
        (data_start_ + preceding_counts_[range - ranges.begin()]) * kBlockSize;
    for (uint64_t offset = std::max(start, range->offset);
         offset < std::min(end, get_range_end(*range)); offset += kBlockSize) {
      const uint64_t entry =
          range->is_zero ? kZeroFlag : (file_offset + offset - range->offset) | kCopiedFlag;
      store_element(cluster, (offset - start) / kBlockSize, BigUint64(entry));
    }
  }
}

std::vector<Qcow2Layout::DataRun> Qcow2Layout::list_data_runs(uint64_t file_offset,
                                                              uint64_t length) const {
  std::vector<DataRun> runs;
  const uint64_t end = file_offset + length;
  const uint64_t first_count = std::max(file_offset / kBlockSize, data_start_) - data_start_;
  const size_t successor =
      std::ranges::upper_bound(preceding_counts_, first_count) - preceding_counts_.begin();
  for (size_t index = std::max<size_t>(successor, 1) - 1; index < contents_.ranges.size();
       ++index) {
    const ChangedRange& range = contents_.ranges[index];
    const uint64_t range_offset = (data_start_ + preceding_counts_[index]) * kBlockSize;
    if (range_offset >= end) break;
    const uint64_t run_start = std::max(file_offset, range_offset);
    const uint64_t run_end = std::min(end, range_offset + range.length);
    if (!range.is_zero && run_start < run_end) {
      runs.push_back({run_start, range.offset + run_start - range_offset, run_end - run_start});
    }
  }
  return runs;
}

Result<Qcow2Contents> parse_qcow2(const std::function<Result<Buffer>(uint64_t)>& read_cluster) {
  const Buffer first_cluster = EVAC_TRY(read_cluster(0));
  const auto header = load_element<Qcow2Header>(first_cluster, 0);
  if (header.magic != kQcow2Magic || header.version != kQcow2Version ||
      header.cluster_bits != kClusterBits || header.incompatible_features != 0 ||
      header.backing_name_size > kBlockSize - kBackingNameOffset ||
      header.l1_entry_count != divide_rounding_up(header.size_bytes, kBytesPerL2Table)) {
    return make_error(ErrorCode::corrupt, "its header is not that of a backup");
  }
  Qcow2Contents contents{header.size_bytes, std::string(to_text(first_cluster.get_span().subspan(
                                                kBackingNameOffset, header.backing_name_size)))};
  Buffer l1_cluster;
  for (uint64_t number = 0; number < header.l1_entry_count; ++number) {
    if (number % kEntriesPerCluster == 0) {
      l1_cluster = EVAC_TRY(read_cluster(header.l1_offset + number * sizeof(BigUint64)));
    }
    const uint64_t l2_offset =
        load_element<BigUint64>(l1_cluster, number % kEntriesPerCluster) & ~kCopiedFlag;
    if (l2_offset == 0) continue;
    const Buffer table = EVAC_TRY(read_cluster(l2_offset));
    for (size_t index = 0; index < kEntriesPerCluster; ++index) {
      const uint64_t entry = load_element<BigUint64>(table, index);
      const uint64_t offset = number * kBytesPerL2Table + index * kBlockSize;
      if (entry == 0 || offset >= contents.size_bytes) continue;
      append_changed_range(
          contents.ranges,
          {offset, std::min(kBlockSize, contents.size_bytes - offset), (entry & kZeroFlag) != 0});
    }
  }
  return contents;
}

}  // namespace evac
