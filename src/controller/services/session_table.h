#pragma once

#include <map>

#include "map/map_state.h"
#include "net/rpc/rpc_server.h"
#include "protocol/ownership_messages.h"

namespace evac {

/// Returns the name under which `client`, for which `peer` acts, owns volumes.
std::string resolve_client_name(const RpcPeer& peer, const ClientIdentity& client = {});

/// What one controller has heard from the clients of each volume. Its clock is the time for which
/// the controller has seen the cluster serve.
class SessionTable {
 public:
  /// Advances the clock, and forgets the reports that are outdated.
  void advance_time(Duration elapsed);
  void record_report(const MapState& state, const RpcPeer& peer,
                     const ReportSessionsRequest& request);
  /// Restarts the silence of an owner that has just attached, or whose challenge was withdrawn.
  void observe_owner(const VolumeRecord& volume);
  void forget_volume(VolumeId volume) { owners_.erase(volume); }

  Duration get_owner_silence(VolumeId volume) const;
  /// True if this controller has a current report of the owner.
  bool has_owner_report(VolumeId volume) const;
  std::vector<ConnectionInfo> list_connections(VolumeId volume) const;

 private:
  struct Report {
    Duration time{};
    std::vector<std::pair<VolumeId, ConnectionInfo>> connections;
  };

  struct Owner {
    Generation generation = Generation::none;
    bool is_challenged = false;
    Duration silence_start{};
    std::optional<Duration> report_time;
  };

  Duration time_{};
  std::map<Uuid, Report> reports_;
  std::map<VolumeId, Owner> owners_;
};

}  // namespace evac
