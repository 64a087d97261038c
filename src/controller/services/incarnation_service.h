#pragma once

#include <map>

#include "controller/controller_state.h"
#include "protocol/incarnation_messages.h"

namespace evac {

/// Returns the incarnation that the map records for the disk, or an empty one.
Incarnation find_incarnation(const MapState& state, DiskId disk, Uuid disk_uuid);

/// Commits the renewals of the disks' incarnations, in one round at a time. A round writes each
/// page once, and starts at once only for an urgent renewal.
class IncarnationService {
 public:
  IncarnationService(ControllerState& controller, RpcServer& server);

 private:
  /// Only the latest request of each disk is kept.
  using Renewals = std::map<DiskId, RenewIncarnationRequest>;

  struct Round {
    Renewals renewals;
    bool is_urgent = false;
    std::optional<Result<void>> result;
    Signal ended;
  };

  Task<Result<RenewIncarnationRequest::Response>> renew_incarnation(
      const RenewIncarnationRequest& request);
  Task<void> run_rounds();
  Task<Result<void>> commit_renewals(const Renewals& renewals);

  ControllerState& controller_;
  std::shared_ptr<Round> next_round_ = std::make_shared<Round>();
  Signal requested_;
  TaskScope rounds_;
};

}  // namespace evac
