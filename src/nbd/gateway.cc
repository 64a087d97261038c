#include "nbd/gateway.h"

#include "base/log.h"
#include "map/snapshots.h"
#include "mirror/mirror_worker.h"
#include "nbd/server.h"
#include "protocol/client_messages.h"
#include "protocol/snapshot_messages.h"
#include "runtime/event_loop_thread.h"

namespace evac {
namespace {

constexpr size_t kMaximumDefaultThreadCount = 16;

class ClusterCatalog final : public nbd::ExportCatalog {
 public:
  ClusterCatalog(Network& network, const VolumeClientOptions& options,
                 std::shared_ptr<ClusterBinding> binding)
      : client_(network, options, std::move(binding)) {}

  Task<Result<std::vector<std::string>>> list_names() override {
    auto response = EVAC_CO_TRY(co_await client_.get_controllers().call(ListVolumesRequest{}));
    std::vector<std::string> names;
    names.reserve(response.volumes.size());
    for (VolumeRecord& volume : response.volumes) names.push_back(std::move(volume.name));
    co_return names;
  }

  Task<Result<std::shared_ptr<Volume>>> open_volume(std::string name,
                                                    OpenOptions options) override {
    if (name.empty()) {
      co_return make_error(ErrorCode::not_found,
                           "there is no default export; use the name of a volume");
    }
    co_return co_await client_.open_volume(std::move(name), std::move(options));
  }

  Task<Result<std::vector<SnapshotRecord>>> list_base_snapshots(std::string path) override {
    const auto [volume_name, snapshot_name] = parse_snapshot_path(path);
    std::vector<SnapshotRecord> bases;
    const auto listing =
        EVAC_CO_TRY(co_await client_.get_controllers().call(ListSnapshotsRequest{volume_name}));
    for (const SnapshotRecord& snapshot : list_ready_snapshots(listing.volumes.at(0))) {
      if (snapshot.name == snapshot_name) co_return bases;
      bases.push_back(snapshot);
    }
    co_return make_error(ErrorCode::not_found, "snapshot '{}' does not exist", path);
  }

  bool is_volume_known(const std::string& name) const override {
    return client_.is_volume_known(name);
  }

 private:
  VolumeClient client_;
};

}  // namespace

Error run_gateway(const TransportSecurity& security, const GatewayOptions& options,
                  StateDirectory& state_directory) {
  ClusterNetwork network(security, options.client.controllers);
  const size_t thread_count =
      options.thread_count != 0 ? options.thread_count
                                : std::min(get_available_core_count(), kMaximumDefaultThreadCount);
  const auto binding = std::make_shared<ClusterBinding>();
  EventLoop loop;
  nbd::ConnectionRegistry registry(state_directory, options.listen_address);
  loop.run(registry.bind_former_connections());
  nbd::Server server(
      thread_count, options.negotiation_timeout,
      [&] { return std::make_unique<ClusterCatalog>(network, options.client, binding); },
      &registry);
  const Result<void> status = server.listen(options.listen_address, security);
  if (!status) return status.error();
  log_message(LogLevel::info, "gateway listening: address={} thread_count={}",
              options.listen_address, thread_count);
  // A pull then delays neither the NBD clients nor the registry.
  const std::jthread mirror_thread([&] {
    EventLoop mirror_loop;
    VolumeClient client(network, {.controllers = options.client.controllers, .io_timeout = 2min},
                        binding);
    mirror_loop.run(run_mirrors(client));
  });
  loop.run(registry.run());
  std::unreachable();
}

}  // namespace evac
