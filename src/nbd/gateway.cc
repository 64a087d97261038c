#include "nbd/gateway.h"

#include "base/log.h"
#include "map/snapshots.h"
#include "mirror/mirror_worker.h"
#include "nbd/server.h"
#include "protocol/client_messages.h"
#include "protocol/monitoring_messages.h"
#include "protocol/snapshot_messages.h"
#include "runtime/event_loop_thread.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr size_t kMaximumDefaultThreadCount = 16;
constexpr size_t kMaximumPendingRefusalCount = 1024;
constexpr Duration kRefusalDeliveryTimeout = 1min;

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
    for (const VolumeRecord& volume : listing.volumes) {
      // The name can be that of a group, whose volumes the client's certificate need not cover.
      if (volume.name != volume_name) continue;
      for (const SnapshotRecord& snapshot : list_ready_snapshots(volume)) {
        if (snapshot.name == snapshot_name) co_return bases;
        bases.push_back(snapshot);
      }
    }
    co_return make_error(ErrorCode::not_found, "snapshot '{}' does not exist", path);
  }

  void record_refusal(const std::string& name, const OpenOptions& options,
                      const Error& error) override {
    if (pending_refusal_count_ == kMaximumPendingRefusalCount) return;
    const OpenVolumeRequest request{.name = name, .is_read_only = options.is_read_only};
    refusals_.spawn(send_refusal({options.client, std::to_underlying(OpenVolumeRequest::kMethod),
                                  encode_value(request), error.message}));
  }

  bool is_volume_known(const std::string& name) const override {
    return client_.is_volume_known(name);
  }

 private:
  Task<void> send_refusal(AppendAuditRequest request) {
    ++pending_refusal_count_;
    const Result<EmptyResponse> result =
        co_await client_.get_controllers().call(request, kRefusalDeliveryTimeout);
    --pending_refusal_count_;
    if (result) co_return;
    log_message(LogLevel::warning, "cannot record a refused open: name={} host={} cause={}",
                request.client.certificate_name, request.client.host, result.error().message);
  }

  VolumeClient client_;
  size_t pending_refusal_count_ = 0;
  TaskScope refusals_;
};

}  // namespace

Error run_gateway(const TransportSecurity& security, const GatewayOptions& options,
                  StateDirectory& state_directory, nbd::ResetSender reset_sender) {
  ClusterNetwork network(security, options.client.controllers);
  const size_t thread_count =
      options.thread_count != 0 ? options.thread_count
                                : std::min(get_available_core_count(), kMaximumDefaultThreadCount);
  const auto binding = std::make_shared<ClusterBinding>();
  EventLoop loop;
  nbd::ConnectionRegistry registry(state_directory, options.listen_address,
                                   std::move(reset_sender));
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
