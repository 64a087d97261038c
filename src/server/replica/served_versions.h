#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "protocol/block.h"
#include "runtime/runtime.h"

namespace evac {

/// Records which contents a replica has served, and withholds those that a client is undoing. No
/// read may return a write that is then undone; see "New blocks" in docs/operations/capacity.md.
class ServedVersions {
 public:
  /// The versions in [first_version, undo_version) of the blocks in [first_index, end_index).
  struct Undo {
    bool operator==(const Undo&) const = default;

    uint32_t first_index = 0;
    uint32_t end_index = 0;
    Version first_version;
    Version undo_version;
  };

  /// Withholds the versions of `undo` for a limited time, and returns for how long the replica has
  /// not served them. Returns 0, and withholds nothing, if it can have served them.
  Duration withhold_versions(const Undo& undo);
  /// Fails with ErrorCode::unavailable if one of `blocks` is withheld. A `generation` above that of
  /// the undo has fenced it.
  Result<void> check_blocks(std::span<const Block> blocks, Generation generation) const;
  void record_blocks(std::span<const Block> blocks);

 private:
  struct WithheldVersions {
    Undo undo;
    TimePoint expiry_time;
  };

  TimePoint start_time_ = get_now();
  /// Of any block of the extent.
  Version highest_version_;
  std::vector<WithheldVersions> withheld_;
};

}  // namespace evac
