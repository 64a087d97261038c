#include "nbd/gateway.h"

#include "base/log.h"
#include "nbd/server.h"
#include "protocol/client_messages.h"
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
  loop.run(registry.run());
  std::unreachable();
}

}  // namespace evac
