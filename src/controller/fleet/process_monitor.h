#pragma once

#include <map>

#include "controller/map/map_cache.h"
#include "net/rpc/rpc_server.h"
#include "protocol/monitoring_messages.h"

namespace evac {

inline constexpr const char* kEtcdMemberRole = "etcd";

/// Knows which controllers, etcd members and gateways run, and whether a controller leads.
///
/// Time is counted in ticks of this process, so its own pause makes nobody look silent.
class ProcessMonitor {
 public:
  /// A process is down once it has failed for this long, which a restart does not reach.
  static constexpr Duration kOutageTimeout = 5 * kProcessReportInterval;

  explicit ProcessMonitor(MapCache& cache) : cache_(cache) {}

  /// Counts ticks, probes etcd and records new gateways in the map.
  Task<void> run();
  void record_report(const RpcPeer& peer, const ReportProcessRequest& report);
  /// Briefly probes etcd again if a member has failed, so that no outage is reported after its end.
  Task<void> refresh_members();
  Task<Result<void>> forget_gateway(std::string name);

  /// Includes failures below kOutageTimeout only for etcd members.
  std::vector<ProcessSummary> list_processes() const;
  /// Those that most storage servers have failed to reach have an error. Sorted by address.
  std::vector<ControllerContact> list_controllers() const;
  /// The storage servers that report to this controller, but have no contact with
  /// `controller_name`.
  std::set<std::string> list_servers_without_contact(const std::string& controller_name) const;
  const std::set<std::string>& get_store_alarms() const { return store_alarms_; }
  /// The time since a leader last renewed its record or completed a move.
  Duration get_leader_silence() const;

 private:
  struct ServerReport {
    Duration time{};
    std::vector<ControllerContact> controllers;
    std::string name;
  };

  struct Gateway {
    Duration report_time{};
    std::string host;
  };

  struct Member {
    StoreMember state;
    Duration answer_time{};
  };

  Task<void> poll_members();
  void record_members(std::vector<StoreMember> members, bool includes_failures);
  Task<void> register_gateways();
  Result<void> add_new_gateways(const MapState& state, Transaction& transaction) const;
  Duration get_gateway_silence(const std::string& name) const;

  MapCache& cache_;
  Duration time_{};
  /// By connection number.
  std::map<uint64_t, ServerReport> servers_;
  /// By name.
  std::map<std::string, Gateway> gateways_;
  std::vector<Member> members_;
  std::set<std::string> store_alarms_;
  Revision leader_activity_ = Revision::none;
  Duration leader_activity_time_{};
};

}  // namespace evac
