#pragma once

#include "base/ids.h"

namespace evac {

/// Evidence that the map, at one revision, no longer needs what one disk stores of an extent; see
/// "Freeing data" in docs/reference/map-format.md. Only the disk's MapMirror can create one.
class FreeingProof {
 public:
  enum class Reason : uint8_t {
    /// An entry that includes the writes of the copy excludes the disk.
    moved,
    /// Such an entry has added the disk again.
    rejoined,
    purged,
  };

  DiskId get_disk() const { return disk_; }
  ExtentId get_extent() const { return extent_; }
  Revision get_revision() const { return revision_; }
  Reason get_reason() const { return reason_; }

 private:
  friend class MapMirror;

  FreeingProof(DiskId disk, ExtentId extent, Revision revision, Reason reason)
      : disk_(disk), extent_(extent), revision_(revision), reason_(reason) {}

  DiskId disk_;
  ExtentId extent_;
  Revision revision_;
  Reason reason_;
};

}  // namespace evac
