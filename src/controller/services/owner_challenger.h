#pragma once

#include <set>

#include "controller/controller_state.h"
#include "controller/services/session_table.h"

namespace evac {

/// Finds out whether any controller still receives the reports of a volume's writer or owner. One
/// controller stores a challenge in the record, and each that then receives a report withdraws it.
/// No safety property depends on the result.
class OwnerChallenger {
 public:
  OwnerChallenger(ControllerState& controller, const SessionTable& sessions, Duration timeout)
      : controller_(controller), sessions_(sessions), timeout_(timeout) {}

  /// Returns the challenge once it has expired, or the writer has disconnected. Returns
  /// Revision::none as soon as it has ended in another way.
  Task<Result<Revision>> run_challenge(VolumeId id);
  /// Withdraws the challenge of `volume` if its owner has reported since `time`.
  void answer_challenge(const VolumeRecord& volume, TimePoint time);

 private:
  Task<void> withdraw_challenge(VolumeId id, Revision challenge);

  ControllerState& controller_;
  const SessionTable& sessions_;
  Duration timeout_;
  int running_count_ = 0;
  std::set<VolumeId> withdrawing_volumes_;
  TaskScope withdrawals_;
};

}  // namespace evac
