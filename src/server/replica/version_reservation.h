#pragma once

#include <algorithm>
#include <set>

#include "base/ids.h"

namespace evac {

/// The highest version that a replica of a shared volume has granted or offered at one epoch. It
/// exists only in memory; see docs/design/shared-volumes.md.
class VersionReservation {
 public:
  Epoch get_epoch() const { return epoch_; }

  /// `revision` is at least that of the process's start and that of `epoch`. It thus exceeds the
  /// revision of every version that a former process or a former member has granted.
  void start_epoch(Epoch epoch, Revision revision, Version highest_stored_version) {
    epoch_ = epoch;
    version_ = std::max({version_, Version::make_reserved(revision, 0), highest_stored_version});
  }

  /// Returns `proposal` or a higher counteroffer of `issuer`, and never one version twice.
  Version propose_version(Version proposal, uint64_t issuer) {
    EVAC_CHECK(issuer > 0 && issuer < Version::kIssuerCount);
    version_ = proposal > version_ ? proposal : version_.advance_counter(1, issuer);
    if (version_ == proposal) add_unused_version(proposal);
    return version_;
  }

  void confirm_version(Version version, Version replaced_proposal) {
    version_ = std::max(version_, version);
    unused_versions_.erase(replaced_proposal);
    add_unused_version(version);
  }

  /// Call it before any write with `version` is stored.
  void record_write(Version version) { unused_versions_.erase(version); }
  /// If true, no write with `version` has been admitted since the replica has granted it.
  bool is_unused(Version version) const { return unused_versions_.contains(version); }

 private:
  /// Above the blocks that one client has in flight.
  static constexpr size_t kMaximumUnusedVersions = 1024;

  void add_unused_version(Version version) {
    unused_versions_.insert(version);
    if (unused_versions_.size() > kMaximumUnusedVersions) {
      unused_versions_.erase(unused_versions_.begin());
    }
  }

  std::set<Version> unused_versions_;
  Epoch epoch_ = Epoch::none;
  Version version_;
};

}  // namespace evac
