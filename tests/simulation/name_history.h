#pragma once

#include "map/map_state.h"

namespace evac::simulation {

/// The name and state that each volume had at each revision.
class NameHistory {
 public:
  struct Period {
    std::string name;
    VolumeState state = VolumeState::creating;
    Revision start = Revision::none;
    Revision end{UINT64_MAX};
    /// Lagging servers may serve `name` until its command succeeds or another volume has it.
    Revision access_end{UINT64_MAX};
  };

  /// Returns the period that the commit of `volume` at `revision` has ended, if any.
  std::optional<Period> record_volume(const VolumeRecord& volume, Revision revision) {
    std::vector<Period>& periods = periods_[volume.id];
    std::optional<Period> previous;
    if (!periods.empty()) {
      if (periods.back().name == volume.name && periods.back().state == volume.state) return {};
      periods.back().end = revision;
      previous = periods.back();
    }
    for (const auto& [id, other_periods] : periods_) {
      if (id != volume.id && volume.holds_name()) end_access(id, volume.name, revision, revision);
    }
    periods.push_back({volume.name, volume.state, revision});
    return previous;
  }

  /// Ends the access of the periods with `name` that began up to `latest_start` and have ended.
  void end_access(VolumeId id, const std::string& name, Revision latest_start, Revision now) {
    for (Period& period : periods_.at(id)) {
      if (period.name != name || period.start > latest_start || period.end > now) continue;
      period.access_end = std::min(period.access_end, now);
    }
  }

  bool is_accessible_since(Revision revision, VolumeId id, const std::string& name) const {
    return std::ranges::any_of(periods_.at(id), [&](const Period& period) {
      return period.access_end >= revision && period.name == name &&
             period.state == VolumeState::ready;
    });
  }

  /// True if the volume had `name` and `state` at `revision` or later.
  bool has_state_since(Revision revision, VolumeId id, const std::string& name,
                       VolumeState state = VolumeState::ready) const {
    return std::ranges::any_of(periods_.at(id), [&](const Period& period) {
      return period.end > revision && period.name == name && period.state == state;
    });
  }

  VolumeState get_state(VolumeId id) const { return periods_.at(id).back().state; }

 private:
  std::map<VolumeId, std::vector<Period>> periods_;
};

}  // namespace evac::simulation
