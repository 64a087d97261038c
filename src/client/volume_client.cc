#include "client/volume_client.h"

#include "client/volume_handle.h"

namespace evac {
namespace {

/// How long reopening a volume waits for the controllers before it uses what it knows.
constexpr Duration kReopenTimeout = 1s;
constexpr Duration kOpenTimeout = 10s;

/// What the handles of one volume share. It outlives them, so that I/O needs no controller.
struct OpenedVolume {
  VolumeRecord record;
  /// The generation allocated by the latest open.
  Generation generation = Generation::none;
  std::shared_ptr<BlockRegister> blocks;
  std::shared_ptr<VolumeWriter> writer;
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
    for (RpcClient* controller : context.controllers.get_connections()) {
      controller->bind_cluster(cluster_id);
    }
    return {};
  }

  void update_volume(const OpenVolumeRequest::Response& response) {
    const VolumeRecord& record = response.volume;
    OpenedVolume& volume = volumes[record.name];
    if (volume.record.id > record.id) return;
    if (volume.record.id < record.id) {
      volume = {.blocks = std::make_shared<BlockRegister>(context, record.id,
                                                          response.cluster.extent_blocks)};
    }
    // The earlier handles stay fenced if a later opener has attached.
    if (!volume.writer || record.generation > volume.generation) {
      volume.writer =
          std::make_shared<VolumeWriter>(context, volume.blocks, record.id, record.is_shared);
    }
    if (record.size_bytes >= volume.record.size_bytes) volume.record = record;
    volume.generation = std::max(volume.generation, response.generation);
  }

  ClientContext context;
  std::map<std::string, OpenedVolume> volumes;
};

VolumeClient::VolumeClient(Network& network, const VolumeClientOptions& options)
    : state_(std::make_unique<State>(network, options)) {}

VolumeClient::~VolumeClient() = default;

ControllerClient& VolumeClient::get_controllers() { return state_->context.controllers; }

RpcClientPool& VolumeClient::get_connections() { return state_->context.connections; }

Task<Result<std::shared_ptr<Volume>>> VolumeClient::open_volume(std::string name) {
  const auto response = co_await get_controllers().call(
      OpenVolumeRequest{name}, state_->volumes.contains(name) ? kReopenTimeout : kOpenTimeout);
  if (response) {
    EVAC_CO_TRY(state_->bind_cluster(response->cluster.id));
    state_->update_volume(*response);
  } else if (!is_transient(response.error().code) || !state_->volumes.contains(name)) {
    if (response.error().code == ErrorCode::not_found) state_->volumes.erase(name);
    co_return std::unexpected(response.error());
  }
  const OpenedVolume volume = state_->volumes.at(name);
  if (response) {
    // Entries that fail to load here are looked up by the requests that need them.
    std::ignore = co_await volume.blocks->preload_map(volume.record.size_bytes, response->revision);
  }
  co_return std::make_shared<VolumeHandle>(volume.record, volume.generation, volume.blocks,
                                           volume.writer);
}

}  // namespace evac
