#pragma once

#include "controller/recovery/copy_ranking.h"
#include "controller/recovery/extent_evidence.h"
#include "net/rpc/rpc_client.h"

namespace evac {

struct VolumeEvidence {
  /// The latest copy, with the largest size of any copy.
  std::optional<VolumeRecord> record;
  RecordCopy latest_copy;
  /// The other distinct copies, by revision.
  std::map<Revision, VolumeRecord> earlier_records;
  /// For each source with a copy, by index: the layers below this one were sealed in that copy.
  SealedEnds sealed_ends;
  /// A holder stores records, so the volume can be striped.
  bool has_described_holder = false;
  /// By extent index.
  boost::unordered_flat_map<uint32_t, std::unique_ptr<ExtentEvidence>> extents;
};

/// The merged inventories of the present disks.
struct MapEvidence {
  /// Reads the inventories of `present_disks`, whose `uuid` and `address` are set. The revision of
  /// each copy is replaced by its rank.
  static Task<Result<MapEvidence>> collect_inventories(RpcClientPool& connections, Uuid cluster_id,
                                                       std::vector<DiskRecord> present_disks,
                                                       CopyRanking ranking = {});

  Result<void> add_inventory(const DiskRecord& disk, DiskInventory inventory);
  /// Adds the records of `backup` that no disk has a copy of, or has had space for.
  void add_backup(const MapBackup& backup);

  template <typename Record>
  std::optional<Record> find_common_record(std::string_view key) const {
    const auto found = common_records.find(key);
    if (found == common_records.end()) return std::nullopt;
    const Result<Record> record = decode_record<Record>(found->second.value);
    return record ? std::optional(*record) : std::nullopt;
  }

  /// The disks with records or data, by source index.
  std::vector<DiskRecord> sources;
  /// Those of `sources` that have data, but have never stored their records.
  std::vector<DiskRecord> undescribed_disks;
  /// These disks supply records, but are no `sources`.
  size_t salvaged_disk_count = 0;
  DiskEvidence disks;
  std::map<VolumeId, VolumeEvidence> volumes;
  /// The latest copy of each key that all disks store.
  std::map<std::string, RecordCopy, std::less<>> common_records;
  /// The highest revision of each purge record, by the volume's creation id.
  std::map<Uuid, Revision> purges;
  Revision highest_revision = Revision::none;
  bool is_record_space_low = false;
  /// The highest disk id in any entry.
  DiskId last_member = DiskId::none;
};

}  // namespace evac
