#pragma once

#include <functional>
#include <optional>

#include "map/extent_entry.h"
#include "map/records.h"

/// The quorum rules of docs/protocol.md.
namespace evac {

/// What one replica reported about one block.
struct ReplicaAnswer {
  DiskId disk = DiskId::none;
  /// The replica durably holds this version or a higher one.
  Version version;
  bool is_verified = false;
  Revision map_revision = Revision::none;
  Revision peer_start_revision = Revision::none;
};

/// The latest answer of each replica, all given at the epoch of one entry.
class Quorum {
 public:
  /// `entry` must outlive this object.
  explicit Quorum(const ExtentEntry& entry) : entry_(entry) {}

  void record_answer(const ReplicaAnswer& answer);
  const ReplicaAnswer* find_answer(DiskId disk) const;
  Version get_highest_version() const;

  /// True if `disk` reported `version` or higher, and cannot have lost it in a restart that another
  /// answer knows of.
  bool is_holder(DiskId disk, Version version) const;
  /// True if a write of `version` may be acknowledged.
  bool is_saved(Version version) const;
  /// True if every later read returns `version` or higher, so that a read may return it.
  bool is_visible(Version version) const;
  /// True if the answers include every saved version, even one saved after a cutover.
  bool has_read_quorum() const { return get_read_floor() && is_visible(Version{}); }
  /// Returns the lowest version that a read may return; absent until two verified members of
  /// `current` have answered.
  std::optional<Version> get_read_floor() const;

  /// True if the members that answered hold every saved or visible version and are enough to fence
  /// the earlier epochs. `get_presence` returns what the map records about a disk.
  bool can_synchronize(const std::function<DiskPresence(DiskId)>& get_presence) const;
  /// Returns the lowest version with which a synchronization may complete.
  Version get_synchronization_floor() const;

 private:
  size_t count_holders(const ReplicaSet& disks, Version version) const;
  std::optional<Version> get_second_lowest_version(bool needs_verified) const;

  const ExtentEntry& entry_;
  boost::container::small_vector<ReplicaAnswer, 6> answers_;
};

}  // namespace evac
