#include "controller/controller.h"

#include "controller/leadership.h"
#include "controller/services/admin_service.h"
#include "controller/services/audit_service.h"
#include "controller/services/client_service.h"
#include "controller/services/connection_threads.h"
#include "controller/services/fence_service.h"
#include "controller/services/floor_service.h"
#include "controller/services/incarnation_service.h"
#include "controller/services/key_service.h"
#include "controller/services/loss_service.h"
#include "controller/services/maintenance_service.h"
#include "controller/services/ownership_service.h"
#include "controller/services/recovery_service.h"
#include "controller/services/registration_service.h"
#include "controller/services/relay_service.h"
#include "controller/services/revocation_service.h"
#include "controller/services/shard_service.h"
#include "controller/services/status_service.h"
#include "controller/services/trash_service.h"
#include "controller/services/upgrade_service.h"
#include "controller/services/volume_usage_service.h"
#include "controller/snapshots/layer_service.h"
#include "controller/snapshots/mirror_service.h"
#include "controller/snapshots/policy_service.h"
#include "controller/snapshots/snapshot_service.h"
#include "controller/snapshots/transfer_service.h"
#include "protocol/access.h"

namespace evac {
namespace {

constexpr Duration kRetryDelay = 100ms;

/// Returns once the map has a cluster record, which the first controller creates.
Task<void> ensure_cluster(MapCache& cache, const ControllerOptions& options) {
  while (!cache.is_loaded()) co_await cache.get_change_signal().wait();
  while (!cache.get_state().get_cluster()) {
    Transaction transaction;
    add_guarded_change(
        transaction, cache.get_state(),
        encode_record(kClusterKey, ClusterRecord{.id = get_random().draw_uuid(),
                                                 .extent_blocks = options.extent_blocks,
                                                 .format_version = kMapFormatVersion,
                                                 .required_features = kMapFeatures,
                                                 .is_created_after_0_4 = true}));
    transaction.changes.push_back(encode_record(kSettingsKey, options.initial_settings));
    if (!co_await cache.commit(std::move(transaction))) co_await sleep_for(kRetryDelay);
  }
}

/// What a Controller passes to its successor in the same process.
struct StartParameters {
  Revision revision_base = Revision::none;
  bool has_observed_rebuild = false;
};

class Controller {
 public:
  Controller(Network& network, MapStore& store, const ControllerOptions& options,
             const ConnectionThreadOptions* thread_options, StartParameters start,
             std::shared_ptr<AuditQueues> audit_queues)
      : options_(options),
        network_(network),
        thread_options_(thread_options),
        state_(network, store, start.revision_base, start.has_observed_rebuild,
               thread_options != nullptr ? create_threaded_shard_caller(network)
                                         : create_shard_caller(network)),
        registration_service_(state_, *server_),
        incarnation_service_(state_, *server_),
        floor_service_(state_, *server_),
        relay_service_(state_, *server_),
        shard_service_(state_, *server_, options.snapshot_page_size),
        client_service_(state_, *server_),
        ownership_service_(state_, *server_, options),
        fence_service_(state_, ownership_service_.get_sessions(), *server_),
        volume_service_(state_, *server_, options.volume_id_source),
        trash_service_(state_, *server_),
        snapshot_service_(state_, *server_),
        layer_service_(state_, *server_),
        policy_service_(state_, *server_),
        mirror_service_(state_, ownership_service_.get_sessions(), *server_),
        admin_service_(state_, *server_),
        loss_service_(state_, *server_),
        recovery_service_(state_, *server_),
        maintenance_service_(state_, *server_),
        upgrade_service_(state_, *server_),
        volume_usage_service_(state_, *server_),
        status_service_(state_, *server_, options, volume_usage_service_, upgrade_service_),
        revocation_service_(state_, *server_, options, status_service_.get_processes()),
        key_service_(state_, *server_, revocation_service_, options.state_directory, options.name),
        audit_service_(state_, *server_, std::move(audit_queues)) {
    state_.record_page_bytes = options.record_page_bytes;
    state_.name = options.name;
    add_transfer_methods(state_, *server_);
  }
  /// The handlers' tasks refer to the services, so they end first.
  ~Controller() {
    threads_.reset();
    server_.reset();
  }

  /// Returns when the controller has to start again.
  Task<Result<StartParameters>> run() {
    server_->set_authorizer(std::bind_front(&Controller::authorize_request, this));
    EVAC_CO_TRY(start_listening());
    TaskScope tasks;
    tasks.spawn(state_.fleet.run(), TaskPriority::high);
    tasks.spawn(state_.recovery.run());
    tasks.spawn(ownership_service_.count_serving_time());
    tasks.spawn(run_election(), TaskPriority::high);
    const Revision revision_base = EVAC_CO_TRY(co_await state_.cache.run());
    co_return StartParameters{revision_base, state_.cache.has_observed_rebuild()};
  }

 private:
  Result<void> authorize_request(const RpcPeer& peer, uint16_t method) {
    EVAC_TRY(check_controller_access(peer, method, options_.certificate_name));
    EVAC_TRY(upgrade_service_.check_method(Method{method}));
    EVAC_TRY(revocation_service_.check_operator(peer, method));
    return rate_limiter_.admit_request(peer, method);
  }

  Task<Result<HeartbeatAnswer>> answer_heartbeat(const HeartbeatRequest& request,
                                                 const RpcServer::Peer& peer) {
    EVAC_CO_TRY(authorize_request(*peer, std::to_underlying(Method::heartbeat)));
    co_return co_await shard_service_.answer_heartbeat(request, peer);
  }

  Result<void> start_listening() {
    if (thread_options_ == nullptr) {
      server_->start(EVAC_TRY(network_.listen(options_.listen_address)));
      return {};
    }
    threads_.emplace(*server_, std::bind_front(&Controller::answer_heartbeat, this),
                     *thread_options_);
    state_.cache.set_view_listener(
        [this](const auto& update) { threads_->publish_update(update); });
    return threads_->listen(options_.listen_address);
  }

  Task<void> run_election() {
    co_await ensure_cluster(state_.cache, options_);
    co_await compete_for_leadership(state_, volume_service_, options_.name);
  }

  const ControllerOptions& options_;
  Network& network_;
  const ConnectionThreadOptions* thread_options_;
  ControllerState state_;
  CommitRateLimiter rate_limiter_;
  std::optional<RpcServer> server_{std::in_place};
  RegistrationService registration_service_;
  IncarnationService incarnation_service_;
  FloorService floor_service_;
  RelayService relay_service_;
  ShardService shard_service_;
  ClientService client_service_;
  OwnershipService ownership_service_;
  FenceService fence_service_;
  VolumeService volume_service_;
  TrashService trash_service_;
  SnapshotService snapshot_service_;
  LayerService layer_service_;
  PolicyService policy_service_;
  MirrorService mirror_service_;
  AdminService admin_service_;
  LossService loss_service_;
  RecoveryService recovery_service_;
  MaintenanceService maintenance_service_;
  UpgradeService upgrade_service_;
  VolumeUsageService volume_usage_service_;
  StatusService status_service_;
  RevocationService revocation_service_;
  KeyService key_service_;
  AuditService audit_service_;
  std::optional<ConnectionThreads> threads_;
};

}  // namespace

Task<Error> run_controller(Network& network, MapStore& store, ControllerOptions options,
                           const ConnectionThreadOptions* threads) {
  const auto audit_queues = std::make_shared<AuditQueues>();
  for (Result<StartParameters> start;;) {
    start = co_await Controller(network, store, options, threads, *start, audit_queues).run();
    if (!start) co_return start.error();
  }
}

}  // namespace evac
