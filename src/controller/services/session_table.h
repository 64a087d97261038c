#pragma once

#include <map>
#include <set>

#include "controller/controller.h"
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
  explicit SessionTable(const ControllerOptions& options);

  /// The address of `peer`. A loopback address identifies no host, so this controller's name
  /// replaces it, unless the controller listens only on loopback.
  std::string resolve_sender_host(const RpcPeer& peer) const;
  const std::string& get_controller_name() const { return controller_name_; }
  /// The names of `client` at this controller, which is the first, and at the others.
  std::vector<ClientAlias> list_aliases(const RpcPeer& peer, const ClientIdentity& client,
                                        const SenderHosts& hosts) const;
  /// Like resolve_client_name, but prefers the name under which `volume` records the client as
  /// fenced, or else as its owner or former owner, or else the name that most controllers see.
  std::string resolve_owner_name(const VolumeRecord& volume, const RpcPeer& peer,
                                 const ClientIdentity& client, const SenderHosts& hosts) const;

  /// Advances the clock, and forgets the reports that are outdated.
  void advance_time(const MapState& state, Duration elapsed);
  void record_report(const MapState& state, const RpcServer::Peer& peer,
                     const ReportSessionsRequest& request);
  /// Restarts the silence of an owner that has just attached, or whose challenge was withdrawn.
  void observe_owner(const VolumeRecord& volume);
  void forget_volume(VolumeId volume) { owners_.erase(volume); }

  Duration get_time() const { return time_; }
  Duration get_owner_silence(VolumeId volume) const;
  void record_completed_writer(VolumeId volume, Generation generation);
  /// See SessionStatus::completed_generation.
  Generation get_completed_generation(VolumeId volume) const;
  /// True if this controller has a current report of the owner.
  bool has_owner_report(VolumeId volume) const;
  /// True if a connected client can have a writer of `volume` whose generation is outdated.
  bool has_fenced_writer(const VolumeRecord& volume) const;
  std::vector<ConnectionInfo> list_connections(VolumeId volume) const;
  /// Returns the instances that report a writable connection of the owner of `volume`, whose
  /// release is pending. Ignores the connections of the closed writer, and those that `closed`
  /// covers.
  std::set<Uuid> find_owner_instances(const VolumeRecord& volume,
                                      const ReleaseVolumeRequest& closed) const;
  /// True if the owner's last connection through `instance` has ended without a clean close.
  bool is_owner_interrupted(const VolumeRecord& volume, Uuid instance) const;

 private:
  struct Report {
    Duration time{};
    /// Expires when the sender disconnects.
    RpcServer::Peer::weak_type peer;
    bool is_polled = false;
    std::vector<std::pair<SessionReport, ConnectionInfo>> sessions;
  };

  struct Owner {
    Generation generation = Generation::none;
    bool is_challenged = false;
    Duration silence_start{};
    std::optional<Duration> report_time;
    Generation completed_generation = Generation::none;
  };

  /// Makes `report` current, and ends the silence of the owners that it lists.
  void renew_report(const MapState& state, Report& report);

  std::string controller_name_;
  /// Empty if the controller listens only on loopback.
  std::string local_host_;
  Duration time_{};
  std::map<Uuid, Report> reports_;
  std::map<VolumeId, Owner> owners_;
};

}  // namespace evac
