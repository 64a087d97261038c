#pragma once

#include <functional>

#include "client/changed_ranges.h"

/// The qcow2 files of backups: version 3, with one cluster for each block. See
/// docs/guide/backup.md, and docs/interop/qcow2.rst in the source of qemu.
namespace evac {

/// What a qcow2 file holds, apart from its data.
struct Qcow2Contents {
  uint64_t size_bytes = 0;
  /// The name of the backing file, which has all bytes outside `ranges`. Without it, they are
  /// zeros.
  std::string backing_name;
  ChangedRanges ranges;
};

/// Places the header, the tables, and then the data in ascending order, without gaps. So any part
/// of the file can be written without the others.
class Qcow2Layout {
 public:
  /// Consecutive bytes of both the file and the volume.
  struct DataRun {
    uint64_t file_offset = 0;
    uint64_t volume_offset = 0;
    uint64_t length = 0;
  };

  explicit Qcow2Layout(Qcow2Contents contents);

  const Qcow2Contents& get_contents() const { return contents_; }
  uint64_t get_file_size() const { return cluster_count_ * kBlockSize; }
  /// Sets `bytes`, which are whole clusters at `file_offset`, except for those of the data runs.
  void fill_metadata(uint64_t file_offset, std::span<std::byte> bytes) const;
  /// Returns the data within `length` bytes at `file_offset`, which are whole clusters.
  std::vector<DataRun> list_data_runs(uint64_t file_offset, uint64_t length) const;

 private:
  void fill_header(std::span<std::byte> cluster) const;
  void fill_l2_table(uint64_t table_number, std::span<std::byte> cluster) const;
  /// Returns the entry at `file_offset` in the L1 table or the refcount table.
  uint64_t get_table_entry(uint64_t file_offset) const;

  Qcow2Contents contents_;
  /// For each range, the number of data clusters that precede it.
  std::vector<uint64_t> preceding_counts_;
  /// The ascending L1 indices that have an L2 table.
  std::vector<uint64_t> l2_numbers_;
  uint64_t l1_entry_count_ = 0;
  /// The first cluster of each part. The L1 table starts at cluster 1.
  uint64_t l2_start_ = 0;
  uint64_t refcount_table_start_ = 0;
  uint64_t refcount_block_start_ = 0;
  uint64_t data_start_ = 0;
  uint64_t cluster_count_ = 0;
};

/// Parses a file that has a Qcow2Layout. `read_cluster` returns the cluster at a file offset.
Result<Qcow2Contents> parse_qcow2(const std::function<Result<Buffer>(uint64_t)>& read_cluster);

}  // namespace evac
