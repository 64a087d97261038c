#pragma once

#include <optional>

#include "map/ballot.h"
#include "map/extent_entry.h"
#include "map/records.h"

/// The quorum rules of docs/design/protocol.md.
namespace evac {

/// What one replica reported about one block.
struct ReplicaResponse {
  DiskId disk = DiskId::none;
  /// The replica durably holds this version or a higher one.
  Version version;
  bool is_verified = false;
  Revision map_revision = Revision::none;
  Revision peer_start_revision = Revision::none;
  /// The version comes from a slot header or an earlier image, and later writes can be missing.
  bool is_salvaged = false;
  /// The disk can be an outdated copy, so it stands for no member that has not answered.
  bool is_relocated = false;
  /// The replica is a new member that has stored every write since its join.
  bool is_joining = false;
  /// These are as in ReplicaStatus.
  Generation generation = Generation::none;
  Generation recorded_generation = Generation::none;
  bool is_synchronizing = false;
  BallotState ballot_state = BallotState::unstable;
};

/// True if every majority of one set includes a member of the other.
bool share_majority(const ReplicaSet& first, const ReplicaSet& second);

/// The latest answer of each replica, all given at the epoch of one entry.
class Quorum {
 public:
  /// `entry` must outlive this object.
  explicit Quorum(const ExtentEntry& entry) : entry_(entry) {}

  const ExtentEntry& get_entry() const { return entry_; }
  void record_answer(const ReplicaResponse& answer);
  const ReplicaResponse* find_answer(DiskId disk) const;
  Version get_highest_version() const;
  /// These return the highest value of any answer.
  Generation get_generation() const;
  Revision get_peer_start_revision() const;

  /// True if `disk` reported `version` or higher, and cannot have lost it in a restart that another
  /// answer knows of.
  bool is_holder(DiskId disk, Version version) const;
  /// True if a write of `version` may be acknowledged.
  bool can_acknowledge(Version version) const;
  /// True if the saving set and two of `current` hold `version`, so that every later read returns
  /// it or a higher one.
  bool is_saved(Version version) const;
  /// True if the answers include every saved version, even one saved after a cutover.
  bool has_read_quorum() const;
  /// Returns the lowest version that a read may return; absent until two verified members of
  /// `current` have answered.
  std::optional<Version> get_read_floor() const;
  /// True if three verified members of `current` answered, so that no answer can lower the floor.
  bool has_lowest_read_floor() const;
  bool has_all_answers() const;
  /// True if the saving set and two of `current` have accepted `ballot`.
  bool is_decided(Version ballot) const;
  /// True if every answer has `version`, and no ballot or fenced write is in progress.
  bool can_become_final(Version version) const;
  /// True if `version` is fenced and saved, and no fenced version can replace it with other
  /// contents.
  bool is_final(Version version) const;
  /// True if a read may return `version`, which is at or above a read floor. The reader must have
  /// known `is_known_saved` before it sent its requests.
  bool permits_read(Version version, bool is_known_saved) const;

  /// True if the three members of `current` hold one version, or only versions above the entry's
  /// fence. No read can then return a version that a floor at the fence would outrank.
  bool permits_floor() const;
  /// True if an answer knows of a member that has started after `revision`.
  bool has_restart_since(Revision revision) const;

 private:
  using AnswerList = boost::container::small_vector<ReplicaResponse, 6>;

  /// True if `predicate(disk)` holds for all of the saving set and two of `current`.
  template <typename Predicate>
  bool includes_saving_quorum(Predicate predicate) const;
  size_t count_holders(const ReplicaSet& disks, Version version) const;
  /// Returns the answers of `disks`, lowest version first.
  AnswerList sort_answers(const ReplicaSet& disks, bool needs_verified) const;

  const ExtentEntry& entry_;
  AnswerList answers_;
};

}  // namespace evac
