#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/volume.h"
#include "protocol/controller_client.h"

namespace evac {

struct VolumeClientOptions {
  std::vector<std::string> controllers;
  /// How long a request is retried while the cluster cannot serve it.
  Duration io_timeout = 30s;
};

/// One thread's connection to a cluster. It must outlive its volumes and their requests.
class VolumeClient {
 public:
  VolumeClient(Network& network, const VolumeClientOptions& options);
  ~VolumeClient();

  /// Handles of one volume that are opened through one VolumeClient are one writer, unless another
  /// writer that opened it in between has attached. Works without controllers for a volume opened
  /// before.
  Task<Result<std::shared_ptr<Volume>>> open_volume(std::string name);

  /// For the requests of protocol/admin_messages.h and protocol/client_messages.h.
  ControllerClient& get_controllers();
  RpcClientPool& get_connections();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace evac
