#pragma once

#include <map>

#include "controller/services/client_names.h"
#include "map/map_state.h"

namespace evac {

/// What the reports to one controller show about a volume's writer.
enum class WriterPresence : uint8_t {
  /// Only a later report can show that the writer's process still runs.
  unknown,
  /// Its process is polled, and has an open connection to the controller.
  connected,
  /// Its process has reported that the session has no connection.
  disconnected,
};

/// What one controller has heard from the clients of each volume. Its clock is the time for which
/// the controller has seen the cluster serve.
class SessionTable {
 public:
  explicit SessionTable(const ClientNames& names) : names_(names) {}

  /// Advances the clock, and forgets the reports that are outdated. Returns the volumes whose
  /// polled writer has sent one of those, each with that writer's instance.
  std::vector<std::pair<VolumeId, Uuid>> advance_time(const MapState& state, Duration elapsed);
  /// Fails if the reports of a restricted certificate would exceed `kMaximumReportedCount`.
  Result<void> record_report(const MapState& state, const RpcServer::Peer& peer,
                             const ReportSessionsRequest& request);
  /// Restarts the timeout of an owner that has just claimed, or whose challenge was withdrawn.
  void observe_owner(const VolumeRecord& volume);
  void forget_volume(VolumeId volume) { owners_.erase(volume); }

  /// Precondition: `volume` has a writer.
  WriterPresence get_writer_presence(const VolumeRecord& volume) const;
  /// The time since the owner last had a writable connection.
  Duration get_owner_absence(VolumeId volume) const;
  /// True if a report since `time` has listed a connection of the writer or, if the volume has
  /// none, a writable one of the owner.
  bool has_owner_report_since(VolumeId volume, TimePoint time) const;
  /// True if a connected client can send writes to `volume` under an outdated generation.
  bool has_fenced_writer(const VolumeRecord& volume) const;
  std::vector<ConnectionInfo> list_connections(VolumeId volume) const;

 private:
  /// Of the reports and the sessions in them, for each restricted certificate.
  static constexpr size_t kMaximumReportedCount = 131'072;

  /// A sender chooses its instance, and can learn that of a gateway, so the key has the
  /// certificate.
  struct ReportKey {
    auto operator<=>(const ReportKey&) const = default;

    Uuid instance;
    /// `ROLE/NAME` of a restricted certificate; empty for a sender that may use every volume.
    std::string certificate;
  };

  struct Report {
    size_t get_count() const { return 1 + sessions.size(); }

    Duration time{};
    /// Expires when the sender disconnects.
    RpcServer::Peer::weak_type peer;
    bool is_polled = false;
    uint64_t sequence_number = 0;
    std::vector<std::pair<SessionReport, ConnectionInfo>> sessions;
  };

  struct Owner {
    Uuid activation_id;
    bool is_challenged = false;
    Generation generation = Generation::none;
    Duration absence_start{};
    std::optional<TimePoint> report_time;
  };

  static bool is_renewed_by_connection(const Report& report);
  /// Makes `report` current, and ends the absence of the owners that it lists.
  void renew_report(const MapState& state, Report& report);
  /// Returns the report of the process that writes `volume`, or null. Of the restricted
  /// certificates, only the owner's can have sent it.
  const Report* find_writer_report(const VolumeRecord& volume) const;

  const ClientNames& names_;
  Duration time_{};
  std::map<ReportKey, Report> reports_;
  /// The sum of `Report::get_count` for each `ReportKey::certificate`.
  std::map<std::string, size_t> reported_counts_;
  std::map<VolumeId, Owner> owners_;
};

}  // namespace evac
