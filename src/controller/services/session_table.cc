#include "controller/services/session_table.h"

#include <ranges>

#include "map/owner_aliases.h"
#include "net/socket_owner.h"
#include "protocol/access.h"

namespace evac {
namespace {

/// Bounds what a sender can add to a volume's record.
constexpr size_t kMaximumHostLength = 300;

constexpr std::string_view kLocalHostPrefix = "localhost.";

std::string normalize_host(const std::string& host) { return host == "::1" ? "127.0.0.1" : host; }

bool is_loopback_host(std::string_view host) { return host.starts_with("127."); }

std::string format_client_name(const RpcPeer& peer, const std::string& peer_host,
                               const ClientIdentity& client) {
  std::string name = peer.identity ? peer.identity->name : "";
  std::string host = normalize_host(peer_host);
  if (!client.host.empty() && !is_restricted(peer.identity)) {
    name = client.certificate_name;
    // Every gateway has its own loopback network, whose clients run on the gateway's host.
    const std::string client_host = normalize_host(client.host);
    if (!is_loopback_host(client_host) || is_loopback_host(host)) host = client_host;
  }
  return name.empty() ? host : name + "@" + host;
}

}  // namespace

std::string resolve_client_name(const RpcPeer& peer, const ClientIdentity& client) {
  return format_client_name(peer, peer.host, client);
}

SessionTable::SessionTable(const ControllerOptions& options) : controller_name_(options.name) {
  if (!is_loopback_address(options.listen_address)) {
    local_host_ = fmt::format("{}{}", kLocalHostPrefix, options.name);
  }
}

std::string SessionTable::resolve_sender_host(const RpcPeer& peer) const {
  return !local_host_.empty() && is_loopback_host(normalize_host(peer.host)) ? local_host_
                                                                             : peer.host;
}

std::vector<ClientAlias> SessionTable::list_aliases(const RpcPeer& peer,
                                                    const ClientIdentity& client,
                                                    const SenderHosts& hosts) const {
  std::vector<ClientAlias> aliases;
  const auto add_alias = [&](const std::string& controller, const std::string& host,
                             bool is_source = false) {
    if (host.empty() || std::max(controller.size(), host.size()) > kMaximumHostLength) return;
    ClientAlias alias{controller, format_client_name(peer, host, client), is_source};
    if (std::ranges::count(aliases, alias) == 0) aliases.push_back(std::move(alias));
  };
  add_alias(controller_name_, resolve_sender_host(peer));
  const auto senders = hosts | std::views::take(kMaximumAliasCount);
  for (const SenderHost& sender : senders) {
    const auto is_translated = [&](const SenderHost& other) {
      return other.source_host == sender.source_host && !other.host.empty() &&
             other.host != other.source_host;
    };
    if (!sender.controller.empty()) {
      if (sender.controller != controller_name_) add_alias(sender.controller, sender.host);
    } else if (!is_loopback_host(normalize_host(sender.source_host)) &&
               std::ranges::none_of(senders, is_translated)) {
      add_alias("", sender.source_host);
    }
  }
  if (std::ranges::any_of(senders, &std::string::empty, &SenderHost::controller)) {
    for (const SenderHost& sender : senders) add_alias("", sender.source_host, true);
  }
  return aliases;
}

std::string SessionTable::resolve_owner_name(const VolumeRecord& volume, const RpcPeer& peer,
                                             const ClientIdentity& client,
                                             const SenderHosts& hosts) const {
  const std::vector<ClientAlias> aliases = list_aliases(peer, client, hosts);
  const auto count_observers = [&](const std::string& name) {
    return std::ranges::count_if(aliases, [&](const ClientAlias& alias) {
      return alias.name == name && !alias.is_predicted();
    });
  };
  std::vector<std::string> names = {format_client_name(peer, resolve_sender_host(peer), client)};
  for (const ClientAlias& alias : aliases) {
    if (!alias.is_predicted()) names.push_back(alias.name);
  }
  const auto add_if_alias = [&](const std::string& owner) {
    if (is_alias_of(volume, owner, aliases)) names.push_back(owner);
  };
  add_if_alias(volume.has_owner() ? volume.owner : volume.former_owner);
  std::ranges::for_each(volume.fenced_owners, add_if_alias);
  const auto get_rank = [&](const std::string& name) {
    const bool is_fenced = std::ranges::count(volume.fenced_owners, name) > 0;
    const bool is_owner = name == volume.owner || name == volume.former_owner;
    const auto observer_count = count_observers(name);
    const bool is_observed = observer_count > 0;
    return std::tuple(is_observed && is_fenced, is_observed && is_owner, is_fenced, is_owner,
                      !name.substr(name.rfind('@') + 1).starts_with(kLocalHostPrefix),
                      observer_count);
  };
  return *std::ranges::max_element(names, {}, get_rank);
}

void SessionTable::advance_time(const MapState& state, Duration elapsed) {
  time_ += elapsed;
  for (auto& [instance, report] : reports_) {
    const RpcServer::Peer peer = report.peer.lock();
    if (report.is_polled && peer && peer->is_connected) renew_report(state, report);
  }
  std::erase_if(reports_,
                [&](const auto& report) { return time_ - report.second.time > kReportLifetime; });
}

void SessionTable::record_report(const MapState& state, const RpcServer::Peer& peer,
                                 const ReportSessionsRequest& request) {
  Report& report = reports_[request.instance] = {time_, peer, request.is_polled};
  for (const SessionReport& session : request.sessions) {
    const VolumeRecord* volume = state.find_volume(session.volume);
    // This controller's map can lack a new volume, and the next report can follow a fence.
    const VolumeRecord unknown_volume;
    if (session.volume > state.get_last_volume_id() && volume == nullptr) volume = &unknown_volume;
    if (volume == nullptr || (session.connection_count == 0 && !session.is_interrupted) ||
        !check_volume_access(peer->identity, volume->name)) {
      continue;
    }
    ConnectionInfo connection{
        .client = resolve_owner_name(*volume, *peer, session.client, request.hosts),
        .gateway = session.client.host.empty() ? "" : resolve_client_name(*peer),
        .is_read_only = session.is_read_only || is_read_only(peer->identity),
        .connection_count = session.connection_count};
    report.sessions.emplace_back(session, std::move(connection));
  }
  renew_report(state, report);
}

void SessionTable::renew_report(const MapState& state, Report& report) {
  report.time = time_;
  for (const auto& [session, connection] : report.sessions) {
    const VolumeRecord* volume = state.find_volume(session.volume);
    if (volume == nullptr || !volume->has_owner()) continue;
    // Controllers can see a host with several interfaces under different addresses.
    if (!connection.is_read_only && session.connection_count > 0 &&
        (connection.client == volume->owner || session.generation == volume->generation)) {
      Owner& owner = owners_[volume->id];
      owner.report_time = owner.silence_start = time_;
      record_completed_writer(volume->id, session.completed_generation);
    }
  }
}

void SessionTable::observe_owner(const VolumeRecord& volume) {
  Owner& owner = owners_[volume.id];
  const bool is_challenged = volume.challenge_count > 0;
  if (owner.generation != volume.generation || (owner.is_challenged && !is_challenged)) {
    owner.silence_start = time_;
  }
  owner.generation = volume.generation;
  owner.is_challenged = is_challenged;
}

Duration SessionTable::get_owner_silence(VolumeId volume) const {
  const auto owner = owners_.find(volume);
  return owner != owners_.end() ? time_ - owner->second.silence_start : Duration(0);
}

void SessionTable::record_completed_writer(VolumeId volume, Generation generation) {
  Generation& completed = owners_[volume].completed_generation;
  completed = std::max(completed, generation);
}

Generation SessionTable::get_completed_generation(VolumeId volume) const {
  const auto owner = owners_.find(volume);
  return owner != owners_.end() ? owner->second.completed_generation : Generation::none;
}

bool SessionTable::has_owner_report(VolumeId volume) const {
  const auto owner = owners_.find(volume);
  return owner != owners_.end() && owner->second.report_time >= time_ - kReportLifetime;
}

bool SessionTable::has_fenced_writer(const VolumeRecord& volume) const {
  for (const auto& [instance, report] : reports_) {
    if (report.peer.expired()) continue;
    for (const auto& [session, connection] : report.sessions) {
      if (session.volume != volume.id) continue;
      if (session.has_writer && session.generation < volume.generation) return true;
      // The writer can have started since the report.
      if (!connection.is_read_only && session.connection_count > 0 &&
          session.known_generation.value_or(volume.generation) < volume.generation &&
          std::ranges::count(volume.fenced_owners, connection.client) > 0) {
        return true;
      }
    }
  }
  return false;
}

std::vector<ConnectionInfo> SessionTable::list_connections(VolumeId volume) const {
  std::vector<ConnectionInfo> connections;
  for (const auto& [instance, report] : reports_) {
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

std::set<Uuid> SessionTable::find_owner_instances(const VolumeRecord& volume,
                                                  const ReleaseVolumeRequest& closed) const {
  std::set<Uuid> instances;
  for (const auto& [instance, report] : reports_) {
    if (report.peer.expired()) continue;
    for (const auto& [session, connection] : report.sessions) {
      if (session.volume != volume.id || connection.client != volume.owner) continue;
      const bool is_closed = session.connection_count == 0 ||
                             session.generation == volume.generation ||
                             (instance == closed.instance && session.client == closed.client &&
                              session.latest_claim <= closed.latest_claim);
      if (!is_closed && !connection.is_read_only) instances.insert(instance);
    }
  }
  return instances;
}

bool SessionTable::is_owner_interrupted(const VolumeRecord& volume, Uuid instance) const {
  const auto report = reports_.find(instance);
  return report != reports_.end() &&
         std::ranges::any_of(report->second.sessions, [&](const auto& entry) {
           const auto& [session, connection] = entry;
           return session.volume == volume.id && session.is_interrupted &&
                  connection.client == volume.owner;
         });
}

}  // namespace evac
