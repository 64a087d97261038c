#pragma once

#include "base/codec.h"
#include "base/ids.h"
#include "disk/device/device.h"
#include "disk/engine/commit_position.h"
#include "map/replica_join.h"

namespace evac::store {

inline constexpr uint32_t kFormatVersion = 4;
inline constexpr uint64_t kMinimumDeviceSize = 8 * kMiB;
/// The two copies at the start of a disk.
inline constexpr uint64_t kSuperblockAreaSize = 2 * kPageSize;

/// The bits of Superblock::required_features.
inline constexpr uint64_t kEncryptionFeature = 1U << 0U;
/// The disk is being overwritten, so its store must not be opened.
inline constexpr uint64_t kErasureFeature = 1U << 1U;
/// The disk is new, and gets its journal when its store is first opened.
inline constexpr uint64_t kNewDiskFeature = 1U << 2U;
/// The disk has a Superblock::log_ring.
inline constexpr uint64_t kWriteLogFeature = 1U << 3U;
/// Reserved for Superblock::spill_zones.
inline constexpr uint64_t kSpillZoneFeature = 1U << 4U;
/// The disk can have records outside Layer::base.
inline constexpr uint64_t kLayerFeature = 1U << 5U;
/// A flash device, which holds a ring of the write log and no extent.
inline constexpr uint64_t kLogDeviceFeature = 1U << 7U;
/// The features that this program serves.
inline constexpr uint64_t kKnownFeatures = kEncryptionFeature | kErasureFeature | kNewDiskFeature |
                                           kWriteLogFeature | kLayerFeature | kLogDeviceFeature;

/// The disk's key, wrapped by the cluster key `key_id`.
struct KeySlot {
  Uuid key_id;
  std::string wrapped_key;
};

/// Consecutive slots that are set aside.
struct SlotRange {
  bool has_slot(uint32_t slot) const { return slot - first_slot < slot_count; }

  uint32_t first_slot = 0;
  uint32_t slot_count = 0;
};

/// Identifies a disk, and is never encrypted. The tagged fields default to a disk of format 1.
struct Superblock {
  static constexpr size_t kPositionalFieldCount = 5;

  bool is_encrypted() const { return (required_features & kEncryptionFeature) != 0; }
  bool is_being_erased() const { return (required_features & kErasureFeature) != 0; }
  bool is_log_device() const { return (required_features & kLogDeviceFeature) != 0; }
  /// The journal and the slots lie in [kSuperblockAreaSize, get_data_end()).
  uint64_t get_data_end() const { return size_bytes - (has_end_copy ? kPageSize : 0); }
  std::vector<uint64_t> list_copy_offsets() const;
  /// True if data that the disk has stored under `stored_join` is of a membership before `join`.
  /// Migrated data without a join can be of any join that began before the migration.
  bool precedes_join(ReplicaJoin stored_join, ReplicaJoin join) const {
    if (stored_join.epoch == Epoch::none && join.revision < migration_revision) return false;
    return stored_join.epoch < join.epoch;
  }

  /// The oldest format that a program must know to open the disk.
  uint32_t format_version = kFormatVersion;
  Uuid cluster_id;
  Uuid uuid;
  uint64_t size_bytes = 0;
  uint32_t extent_blocks = 0;
  /// A program that does not know one of these bits must not open the disk.
  uint64_t required_features = 0;
  /// Counts the rewrites. The copy with the highest value is the current one.
  uint64_t rewrite_count = 0;
  /// The last page holds a third copy.
  bool has_end_copy = false;
  /// One on an encrypted disk; two while its cluster key changes.
  std::vector<KeySlot> key_slots;
  /// With kErasureFeature, the offset up to which the data has been overwritten.
  uint64_t erased_end = 0;
  /// If not 0, the device has grown to this size, and its last page holds a fourth copy.
  uint64_t grown_size_bytes = 0;
  /// Set if the disk had an older format. It then held no data of a join from this revision on.
  Revision migration_revision = Revision::none;
  /// The end of the old journal, unless that was damaged.
  std::optional<CommitPosition> migrated_position;
  std::optional<SlotRange> log_ring;
  /// Reserved; see kSpillZoneFeature.
  std::vector<SlotRange> spill_zones;
  UnknownFields unknown_fields;
};

/// Returns the superblock of a new, unencrypted disk with a random uuid.
Superblock make_superblock(Uuid cluster_id, uint32_t extent_blocks, uint64_t device_size);
/// Returns the value of `grown_size_bytes` that `superblock` needs on a device of `device_size`.
uint64_t get_grown_size(const Superblock& superblock, uint64_t device_size);
Buffer build_superblock_page(const Superblock& superblock);
bool is_superblock_page(const Buffer& page);

/// Returns the current superblock, or nothing if the device is blank. Writes nothing. Any other
/// contents are ErrorCode::corrupt, and a newer format is ErrorCode::invalid_argument.
/// An unreadable device is ErrorCode::unavailable, unless it is dead.
/// `copy_offset`, if not null, receives the offset of the returned copy.
Task<Result<std::optional<Superblock>>> read_superblock(Device& device,
                                                        uint64_t* copy_offset = nullptr);

}  // namespace evac::store
