#pragma once

#include "disk/engine/layout.h"

/// The conversion of disks of formats 1 to 3; see "Migration" in docs/reference/disk-format.md.
namespace evac::store {

struct OldDiskReport {
  uint32_t format_version = 0;
  /// Both are 0 if `needs_salvage`.
  uint64_t extent_count = 0;
  uint64_t data_block_count = 0;
  /// The journal is damaged, so the migration will read the whole disk.
  bool needs_salvage = false;
};

/// Reads the metadata of a disk of an older format, as its migration would. Writes nothing. It
/// refuses the same devices as open_block_store, and a disk that already has kFormatVersion.
Task<Result<OldDiskReport>> check_old_disk(Device& device, StoreOptions options);

/// Converts the disk, and `layout`, to kFormatVersion if it has an older format. Writes only the
/// superblock and the journal. After an interruption or an error, the disk has all its data in one
/// of the two formats, and another call completes the migration. `device` must be unlocked.
Task<Result<void>> migrate_disk(Device& device, Layout& layout);

}  // namespace evac::store
