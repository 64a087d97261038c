#pragma once

#include <algorithm>

#include "base/ids.h"

namespace evac {

/// The highest version that a replica of a shared volume has granted or offered at one epoch. It
/// exists only in memory; see docs/shared-volumes.md.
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
    return version_;
  }

  void confirm_version(Version version) { version_ = std::max(version_, version); }

 private:
  Epoch epoch_ = Epoch::none;
  Version version_;
};

}  // namespace evac
