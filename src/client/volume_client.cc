#include "client/volume_client.h"

#include "client/volume_handle.h"

namespace evac {
namespace {

/// How long reopening a volume waits for the controllers before it uses what it knows.
constexpr Duration kReopenTimeout = 1s;
constexpr Duration kOpenTimeout = 10s;
/// Connections that come and go within this time share a report.
constexpr Duration kMinimumReportInterval = 10ms;

/// What the handles of one volume share. It outlives them, so that reopening needs no controller.
struct OpenedVolume {
  VolumeRecord record;
  /// The revision of `record`.
  Revision revision = Revision::none;
  std::shared_ptr<BlockRegister> blocks;
  std::map<OpenOptions, std::shared_ptr<VolumeSession>> sessions;
};

}  // namespace

struct VolumeClient::State {
  State(Network& network, const VolumeClientOptions& options) : context(network, options) {}

  /// The first opened volume decides the client's cluster.
  Result<void> bind_cluster(Uuid cluster_id) {
    if (const std::optional<Uuid>& bound_id = context.connections.get_cluster_id()) {
      if (*bound_id == cluster_id) return {};
      return make_error(ErrorCode::unavailable, "controllers answer for both cluster_id={} and {}",
                        *bound_id, cluster_id);
    }
    context.connections.bind_new_clients(cluster_id);
    instance = get_random().draw_uuid();
    for (size_t index = 0; RpcClient * controller : context.controllers.get_connections()) {
      controller->bind_cluster(cluster_id);
      reporters.spawn(report_sessions(*controller, index++));
    }
    return {};
  }

  void update_volume(const OpenVolumeRequest::Response& response) {
    context.is_cluster_upgraded |= response.cluster.is_upgraded();
    context.uses_format_3 |= response.cluster.uses_format_3();
    const VolumeRecord& record = response.volume;
    OpenedVolume& volume = volumes[record.id];
    if (!volume.blocks) {
      volume.blocks = std::make_shared<BlockRegister>(context, record.id,
                                                      VolumeLayout(response.cluster, record));
    }
    if (volume.record.name != record.name) forget_names(record.id);
    volume_ids[record.name] = record.id;
    if (response.revision < volume.revision) return;
    volume.record = record;
    volume.revision = response.revision;
  }

  /// Tells one controller that the owners are reachable, and learns of fences and deletions.
  Task<void> report_sessions(RpcClient& controller, size_t controller_index) {
    while (true) {
      const uint64_t change_count = context.reports.get_change_count();
      const ReportSessionsRequest request{instance, list_sessions(), context.is_polled};
      const TimePoint next_time = get_now() + kSessionReportInterval;
      const auto response = co_await controller.call(request);
      if (response && response->statuses.size() == request.sessions.size()) {
        for (size_t index = 0; index < request.sessions.size(); ++index) {
          apply_status(request.sessions[index].volume, response->statuses[index], *response);
        }
      }
      context.reports.record_report(controller_index, change_count);
      co_await sleep_for(kMinimumReportInterval);
      if (encode_value(list_sessions()) == encode_value(request.sessions)) {
        co_await context.reports.wait_for_change(change_count, next_time);
      }
    }
  }

  /// Also erases the sessions that have ended.
  std::vector<SessionReport> list_sessions() {
    std::vector<SessionReport> reports;
    for (auto& [id, volume] : volumes) {
      std::erase_if(volume.sessions, [](const auto& session) {
        return !session.second->is_active() && !session.second->is_releasing();
      });
      if (volume.sessions.empty()) reports.push_back({id});
      for (const auto& [options, session] : volume.sessions) {
        reports.push_back(session->make_report());
      }
    }
    return reports;
  }

  void apply_status(VolumeId id, const SessionStatus& status,
                    const ReportSessionsRequest::Response& response) {
    const auto found = volumes.find(id);
    if (found == volumes.end() || response.revision < found->second.revision) return;
    context.is_cluster_upgraded |= response.is_upgraded;
    context.uses_format_3 |= response.uses_format_3;
    OpenedVolume& volume = found->second;
    if (status.is_deleted) {
      // A volume can return from the trash, and must not get a second session for one client then.
      std::erase_if(volume.sessions,
                    [](const auto& session) { return !session.second->has_connections(); });
      forget_names(id);
      if (volume.sessions.empty()) volumes.erase(found);
      return;
    }
    if (std::exchange(volume.record.name, status.name) != status.name) forget_names(id);
    volume.revision = response.revision;
    volume.record.generation = status.generation;
    volume.record.settled_generation = status.settled_generation;
    volume.record.owner = status.owner;
    volume.record.size_bytes = status.size_bytes;
    for (const auto& [options, session] : volume.sessions) {
      session->observe_generation(status.generation);
      session->get_settler()->observe_settled(status.settled_generation);
      if (response.is_upgraded) session->observe_upgrade();
    }
  }

  void forget_names(VolumeId id) {
    std::erase_if(volume_ids, [&](const auto& name) { return name.second == id; });
  }

  ClientContext context;
  /// Identifies this client's reports.
  Uuid instance;
  std::map<VolumeId, OpenedVolume> volumes;
  /// The ids in `volumes` to which names last referred.
  std::map<std::string, VolumeId> volume_ids;
  TaskScope reporters;
};

VolumeClient::VolumeClient(Network& network, const VolumeClientOptions& options)
    : state_(std::make_unique<State>(network, options)) {}

VolumeClient::~VolumeClient() = default;

Task<Result<void>> VolumeClient::complete_releases() {
  const TimePoint deadline = get_now() + state_->context.io_timeout;
  std::vector<std::shared_ptr<VolumeSession>> sessions;
  for (const auto& [id, volume] : state_->volumes) {
    for (const auto& [options, session] : volume.sessions) sessions.push_back(session);
  }
  for (const std::shared_ptr<VolumeSession>& session : sessions) {
    EVAC_CO_TRY(co_await session->complete_release(deadline));
  }
  co_return {};
}

uint64_t VolumeClient::get_latest_size(VolumeId id) const {
  const auto found = state_->volumes.find(id);
  return found != state_->volumes.end() ? found->second.record.size_bytes : 0;
}

bool VolumeClient::is_volume_known(const std::string& name) const {
  return state_->volume_ids.contains(name);
}

ControllerClient& VolumeClient::get_controllers() { return state_->context.controllers; }

RpcClientPool& VolumeClient::get_connections() { return state_->context.connections; }

Task<Result<std::shared_ptr<Volume>>> VolumeClient::open_volume(std::string name,
                                                                OpenOptions options) {
  const bool is_known = is_volume_known(name);
  const auto request_volume = [&]() -> Task<Result<OpenVolumeRequest::Response>> {
    // A connection that saw the former owner would have to be opened again.
    if (const auto id = state_->volume_ids.find(name); id != state_->volume_ids.end()) {
      for (const auto& [key, session] : auto(state_->volumes.at(id->second).sessions)) {
        if (key.client != options.client) co_await session->wait_for_release();
      }
    }
    co_return co_await get_controllers().call(
        OpenVolumeRequest{name, options.is_read_only, options.client, true},
        is_known ? kReopenTimeout : kOpenTimeout);
  };
  auto response = co_await request_volume();
  if (!response && response.error().code == ErrorCode::no_space) {
    // A full etcd allocates no generation. Reads need none, and the first write asks again.
    response = co_await get_controllers().call(OpenVolumeRequest{name, true, options.client, true},
                                               kOpenTimeout);
    if (response) response->is_read_only = false;
  }
  if (response) {
    EVAC_CO_TRY(state_->bind_cluster(response->cluster.id));
    if (!VolumeLayout::is_valid(response->cluster, response->volume)) {
      co_return make_error(ErrorCode::corrupt,
                           "the stripes of volume '{}' do not fit extent_blocks={}", name,
                           response->cluster.extent_blocks);
    }
    state_->update_volume(*response);
    options.is_read_only |= response->is_read_only;
  } else if (!is_transient(response.error().code) || !state_->volume_ids.contains(name)) {
    if (response.error().code == ErrorCode::not_found) state_->volume_ids.erase(name);
    co_return std::unexpected(response.error());
  }

  OpenedVolume& volume = state_->volumes.at(state_->volume_ids.at(name));
  const std::shared_ptr<BlockRegister> blocks = volume.blocks;
  std::shared_ptr<VolumeSession>& session = volume.sessions[options];
  if (!session) {
    session = std::make_shared<VolumeSession>(state_->context, blocks, options, state_->instance);
  }
  if (response) session->set_client_name(response->client_name);
  auto handle =
      response ? std::make_shared<VolumeHandle>(session, response->volume, response->generation)
               : std::make_shared<VolumeHandle>(session, volume.record, Generation::none);
  if (response) {
    // Entries that fail to load here are looked up by the requests that need them.
    std::ignore = co_await blocks->preload_map(handle->get_size(), response->revision);
    // A controller without a report of this connection would release the volume at another's close.
    if (!handle->is_read_only() && !handle->is_shared()) {
      co_await state_->context.reports.wait_for_reports();
    }
  }
  co_return handle;
}

}  // namespace evac
