#pragma once

#include "map/map_state.h"
#include "map/record_copies.h"

namespace evac {

/// Orders the copies of records. A rolled-back map issues revisions again, so they order only the
/// copies of one history; see docs/reference/map-format.md.
class CopyRanking {
 public:
  struct Source {
    Uuid disk;
    std::string server;
    Revision revision = Revision::none;
    /// The disk's position is in the history that the rollback has discarded.
    bool has_lost_history = false;
  };

  /// Ranks every copy by its revision.
  CopyRanking() = default;
  explicit CopyRanking(std::span<const Source> sources);

  /// Returns the value that takes the place of the revision of `copy`, which `disk` stores.
  Revision rank_copy(Uuid disk, const RecordCopy& copy) const;
  /// Returns the revision of a copy with `rank`.
  static Revision get_revision(Revision rank);

 private:
  /// The disks that can have followed the rolled-back map.
  std::set<Uuid> suspect_disks_;
  bool prefers_lost_history_ = false;
};

}  // namespace evac
