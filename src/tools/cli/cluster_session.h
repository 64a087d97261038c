#pragma once

#include <functional>

#include "client/volume_client.h"
#include "protocol/admin_messages.h"
#include "protocol/controller_client.h"
#include "tools/cli/command.h"

namespace evac {

/// One command's connections to a cluster, with a blocking interface.
class ClusterSession {
 public:
  /// With TLS, it first learns the revoked certificates, so that no request reaches their holders.
  explicit ClusterSession(ClientConfig config);

  template <typename Request>
  Result<typename Request::Response> call_controller(Request request, Duration timeout = 10s) {
    return loop_.run(controllers_.call(std::move(request), timeout));
  }

  /// Repeats the request for at most 10 s while the shard gives a retry hint.
  template <typename Request>
  Task<Result<typename Request::Response>> call_shard(std::string address, Request request) {
    const TimePoint deadline = get_now() + 10s;
    while (true) {
      auto response = co_await connections_.get_client(address).call(request);
      if (response || response.error().code != ErrorCode::retry || get_now() > deadline) {
        co_return response;
      }
      co_await sleep_for(100ms);
    }
  }

  /// Runs `function` with a client of its own, which waits out an outage of up to five minutes.
  Result<void> run_client(const std::function<Task<Result<void>>(VolumeClient&)>& function);

  /// Keeps the connections serviced while it waits.
  void wait_for(Duration duration);
  /// Returns the cause and the remedy if the status reports a lost or rolled back map.
  std::optional<std::string> describe_map_loss(Duration timeout = 10s);
  Result<std::vector<DiskSummary>> list_disks();
  Result<std::vector<DiskSummary>> list_flash_devices();
  /// Returns the named disks and flash devices in the given order, without repetitions.
  Result<std::vector<DiskSummary>> find_disks(const std::vector<std::string>& ids,
                                              ListDisksRequest request = {});

  const ClientConfig& get_config() const { return config_; }
  EventLoop& get_loop() { return loop_; }
  RpcClientPool& get_connections() { return connections_; }
  ControllerClient& get_controllers() { return controllers_; }

 private:
  ClientConfig config_;
  EventLoop loop_;
  ClusterNetwork network_;
  RpcClientPool connections_;
  ControllerClient controllers_;
};

/// Returns an action that connects to the selected cluster and calls `function`.
Action make_cluster_action(std::function<Result<void>(Invocation&, ClusterSession&)> function);

/// Like the above, for a function that also takes the command's options.
template <typename Options, typename Function>
Action make_cluster_action(Function function, const std::shared_ptr<Options>& options) {
  return make_cluster_action([=](Invocation& invocation, ClusterSession& session) {
    return function(invocation, session, *options);
  });
}

/// The argument that ClusterSession::find_disks resolves.
inline OptionSpecification make_disk_list_option() {
  return {"ID", "", "Disk ids from `evac disk list`", Presence::required};
}

}  // namespace evac
