#include "controller/services/session_table.h"

#include "protocol/access.h"

namespace evac {
namespace {

/// True if `session` has a connection that writes `volume` as its last writer.
bool is_writing_session(const VolumeRecord& volume, const SessionReport& session) {
  return session.volume == volume.id && session.token == volume.sessions.last_writer &&
         session.connection_count > 0 && session.write_generation;
}

std::string format_certificate_key(std::string_view role, std::string_view name) {
  return fmt::format("{}/{}", role, name);
}

}  // namespace

bool SessionTable::is_renewed_by_connection(const Report& report) {
  const RpcServer::Peer peer = report.peer.lock();
  return report.is_polled && peer && peer->is_connected;
}

std::vector<std::pair<VolumeId, Uuid>> SessionTable::advance_time(const MapState& state,
                                                                  Duration elapsed) {
  time_ += elapsed;
  const auto is_outdated = [&](const Report& report) {
    return time_ - report.time > kReportLifetime;
  };
  std::vector<std::pair<VolumeId, Uuid>> disconnected_writers;
  for (auto& [key, report] : reports_) {
    if (is_renewed_by_connection(report)) renew_report(state, report);
    if (!report.is_polled || !is_outdated(report)) continue;
    for (const auto& [session, connection] : report.sessions) {
      const VolumeRecord* volume = state.find_volume(session.volume);
      if (volume != nullptr && find_writer_report(*volume) == &report)
        disconnected_writers.emplace_back(volume->id, key.instance);
    }
  }
  std::erase_if(reports_, [&](const auto& report) { return is_outdated(report.second); });
  reported_counts_.clear();
  for (const auto& [key, report] : reports_)
    reported_counts_[key.certificate] += report.get_count();
  return disconnected_writers;
}

Result<void> SessionTable::record_report(const MapState& state, const RpcServer::Peer& peer,
                                         const ReportSessionsRequest& request) {
  ReportKey key{request.instance};
  if (is_restricted(peer->identity)) {
    key.certificate = format_certificate_key(peer->identity->role, peer->identity->name);
  }
  size_t& reported_count = reported_counts_[key.certificate];
  size_t other_count = reported_count;
  if (const auto previous = reports_.find(key); previous != reports_.end()) {
    // A report on a former connection can arrive late.
    if (request.sequence_number < previous->second.sequence_number) return {};
    other_count -= previous->second.get_count();
  }
  if (!key.certificate.empty() && other_count + request.sessions.size() >= kMaximumReportedCount) {
    return make_error(ErrorCode::retry, "client name={} reports more than {} sessions",
                      peer->identity->name, kMaximumReportedCount);
  }
  Report& report = reports_[key] = {time_, peer, request.is_polled, request.sequence_number};
  for (const SessionReport& session : request.sessions) {
    const VolumeRecord* volume = state.find_volume(session.volume);
    // This controller's map can lack a new volume, and the next report can follow a fence.
    const VolumeRecord unknown_volume;
    if (session.volume > state.get_last_volume_id() && volume == nullptr) volume = &unknown_volume;
    if (volume == nullptr || (session.connection_count == 0 && !session.write_generation) ||
        !check_volume_access(peer->identity, volume->name)) {
      continue;
    }
    ConnectionInfo connection{
        .client = names_.resolve_owner_name(*volume, *peer, session.client, request.hosts),
        .gateway = session.client.host.empty() ? "" : resolve_client_name(*peer),
        .is_read_only = session.is_read_only || is_read_only(peer->identity),
        .connection_count = session.connection_count};
    report.sessions.emplace_back(session, std::move(connection));
  }
  reported_count = other_count + report.get_count();
  renew_report(state, report);
  return {};
}

const SessionTable::Report* SessionTable::find_writer_report(const VolumeRecord& volume) const {
  if (!volume.sessions.writer) return nullptr;
  const std::string_view owner_name =
      std::string_view(volume.owner).substr(0, volume.owner.find('@'));
  for (std::string certificate : {std::string(), format_certificate_key(kClientRole, owner_name)}) {
    const auto found = reports_.find({volume.sessions.writer->instance, std::move(certificate)});
    if (found != reports_.end()) return &found->second;
  }
  return nullptr;
}

void SessionTable::renew_report(const MapState& state, Report& report) {
  report.time = time_;
  for (const auto& [session, connection] : report.sessions) {
    const VolumeRecord* volume = state.find_volume(session.volume);
    if (volume == nullptr || !volume->has_owner() || connection.is_read_only ||
        session.connection_count == 0) {
      continue;
    }
    const bool is_writer =
        is_writing_session(*volume, session) && find_writer_report(*volume) == &report;
    if (!is_writer && connection.client != volume->owner) continue;
    Owner& owner = owners_[volume->id];
    owner.absence_start = time_;
    // The last report of a dead process can arrive late.
    const bool is_current =
        session.challenge == volume->sessions.challenge || is_renewed_by_connection(report);
    if ((is_writer || !volume->sessions.writer) && is_current) owner.report_time = get_now();
  }
}

void SessionTable::observe_owner(const VolumeRecord& volume) {
  const auto [entry, is_new] = owners_.try_emplace(volume.id);
  Owner& owner = entry->second;
  const SessionState& state = volume.sessions;
  const bool is_challenged = state.challenge != Revision::none;
  const bool is_withdrawn =
      owner.is_challenged && !is_challenged && owner.generation == volume.generation;
  if (is_new || is_withdrawn || owner.activation_id != state.last_writer_activation) {
    owner.absence_start = time_;
  }
  owner.activation_id = state.last_writer_activation;
  owner.is_challenged = is_challenged;
  owner.generation = volume.generation;
}

WriterPresence SessionTable::get_writer_presence(const VolumeRecord& volume) const {
  const std::optional<WriterProcess>& writer = volume.sessions.writer;
  EVAC_CHECK(writer.has_value());
  const Report* report = find_writer_report(volume);
  if (report == nullptr) return WriterPresence::unknown;
  const bool has_connection = std::ranges::any_of(report->sessions, [&](const auto& element) {
    return is_writing_session(volume, element.first);
  });
  if (!has_connection && report->sequence_number > writer->report_sequence_number) {
    return WriterPresence::disconnected;
  }
  return is_renewed_by_connection(*report) ? WriterPresence::connected : WriterPresence::unknown;
}

Duration SessionTable::get_owner_absence(VolumeId volume) const {
  const auto owner = owners_.find(volume);
  return owner != owners_.end() ? time_ - owner->second.absence_start : Duration(0);
}

bool SessionTable::has_owner_report_since(VolumeId volume, TimePoint time) const {
  const auto owner = owners_.find(volume);
  return owner != owners_.end() && owner->second.report_time >= time;
}

bool SessionTable::has_fenced_writer(const VolumeRecord& volume) const {
  for (const auto& [key, report] : reports_) {
    if (report.peer.expired()) continue;
    for (const auto& [session, connection] : report.sessions) {
      if (session.volume == volume.id &&
          session.write_generation.value_or(volume.generation) < volume.generation) {
        return true;
      }
    }
  }
  return false;
}

std::vector<ConnectionInfo> SessionTable::list_connections(VolumeId volume) const {
  std::vector<ConnectionInfo> connections;
  for (const auto& [key, report] : reports_) {
    for (const auto& [session, connection] : report.sessions) {
      if (session.volume == volume && session.connection_count > 0) {
        connections.push_back(connection);
      }
    }
  }
  std::ranges::sort(connections, {}, [](const ConnectionInfo& connection) {
    return std::tie(connection.client, connection.gateway, connection.is_read_only);
  });
  return connections;
}

}  // namespace evac
