#pragma once

#include "config/runtime_file.h"
#include "disk/engine/block_store.h"
#include "map/records.h"

namespace evac {

/// Keeps the position of a disk's journal outside the disk, which proves to the next process that
/// the disk was not rolled back; see "Continuity" in docs/design/synchronization.md.
class ContinuityRecord {
 public:
  /// Compares `store` with the previous content of `file`, and records its commits there from now
  /// on. `previous` is the map's record of the disk, if any, from before `shard_instance`
  /// registered it. This object must exist for as long as `store` commits.
  void start_recording(RuntimeFile file, BlockStore& store, const DiskRecord* previous,
                       Uuid shard_instance);

  /// True if each replica of `current` was verified, and the disk has lost nothing since.
  bool is_complete() const { return content_.is_complete; }
  /// Call it with false before the disk stores a change that makes `is_complete` untrue.
  void set_complete(bool is_complete);

 private:
  struct Content {
    Uuid shard_instance;
    store::CommitPosition position;
    bool is_complete = false;
  };

  void write_content() const;

  RuntimeFile file_;
  Content content_;
};

}  // namespace evac
