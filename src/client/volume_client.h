#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/cluster_binding.h"
#include "client/volume.h"
#include "protocol/controller_client.h"
#include "protocol/ownership_messages.h"
#include "protocol/resolution_timing.h"

namespace evac {

class DiskDirectory;

/// How long a session waits for controllers and replicas. No safety property depends on them.
struct ClientSessionTimeouts {
  /// For each request of an open. An activation can take kReportLifetime.
  Duration open = 10s;
  /// Before an open uses the cached record of its volume.
  Duration cached_open = 1s;
  /// The same if the open starts a writable session, which can then only read.
  Duration cached_writable_open = 5s;
  /// Before a close leaves its release to a background task.
  Duration release = 2s;
  /// Before a write that cannot succeed is refused without a controller's response.
  Duration refused_claim = 10s;
  /// For the replicas to discard a fenced write, whose outcome is otherwise unknown.
  Duration discard = 5s;
};

inline constexpr size_t kMaximumLibrarySessionCount = 8192;

struct VolumeClientOptions {
  std::vector<std::string> controllers;
  /// How long a request is retried while the cluster cannot serve it.
  Duration io_timeout = 30s;
  /// The event loop runs only within the application's calls.
  bool is_polled = false;
  /// `io_timeout` also limits each read and write as a whole; see RequestDeadlines.
  bool has_request_deadlines = false;
  ResolutionTiming resolution_timing;
  ClientSessionTimeouts session_timeouts;
  /// Keeps the report of all sessions within the request size of a restricted certificate.
  std::optional<size_t> maximum_session_count;
};

struct OpenOptions {
  auto operator<=>(const OpenOptions&) const = default;

  ClientIdentity client;
  bool is_read_only = false;
  /// Refuses every volume with another result of compute_volume_uuid, and every snapshot with
  /// another UUID.
  std::optional<Uuid> volume_uuid;
  /// With a token, the handle is the only connection of its session. Without one (TokenId::none),
  /// the handles of `client` share a session, which ends with the last of them.
  SessionToken token;
  /// No other process uses `token` while this one runs, so the handle is never disconnected.
  bool is_local_token = false;
  /// The handle only describes the volume, so its open disturbs no session.
  bool is_query = false;
};

/// One thread's connection to a cluster. It must outlive its volumes and their requests.
class VolumeClient {
 public:
  VolumeClient(Network& network, const VolumeClientOptions& options,
               std::shared_ptr<ClusterBinding> binding = std::make_shared<ClusterBinding>());
  ~VolumeClient();

  /// Works without controllers for a volume opened before, if its replicas confirm that it still
  /// has `name`, unless a token needs its activation. A handle reads only while its volume has that
  /// name. `VOLUME/SNAPSHOT` opens a snapshot, which is read-only.
  Task<Result<std::shared_ptr<Volume>>> open_volume(std::string name, OpenOptions options = {});

  /// Waits up to the I/O timeout for the releases that closed handles have started, which the
  /// destructor would cancel.
  Task<Result<void>> complete_releases();

  /// Returns the size that a controller last reported for an open volume; 0 if it was deleted.
  uint64_t get_latest_size(VolumeId id) const;

  /// True if the volume was opened under `name`, and has not been deleted or renamed since.
  bool is_volume_known(const std::string& name) const;

  /// For the requests of protocol/admin_messages.h and protocol/client_messages.h.
  ControllerClient& get_controllers();
  RpcClientPool& get_connections();
  DiskDirectory& get_directory();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace evac
