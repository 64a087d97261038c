#include "server/storage_shard.h"

#include "base/log.h"
#include "net/rpc/rpc_server_group.h"
#include "protocol/request_limits.h"
#include "server/audit_forwarder.h"
#include "server/disks/disk_registrar.h"
#include "server/inventory_service.h"
#include "server/map_follower.h"
#include "server/replica/metadata_service.h"
#include "server/replica/replica_service.h"
#include "server/volume_space.h"
#include "server/witness_service.h"

namespace evac {
namespace {

constexpr Duration kRestartDelay = 500ms;
constexpr Duration kLateRingPollInterval = 1s;

/// Completes when a disk can replay a ring that was missing at its opening. Only an opening
/// replays, because a replica must not gain a write after it has reported its contents.
Task<void> wait_for_late_ring(const DiskSet& disks) {
  while (true) {
    co_await sleep_for(kLateRingPollInterval);
    for (const auto& disk : disks.get_hosted_disks()) {
      if (disk->store->has_failed() || !disk->store->get_log_statistics().has_late_ring) continue;
      log_message(LogLevel::warning, "a missing write log has appeared: disk={}", disk->id);
      co_return;
    }
  }
}

/// One registration of a shard's disks, from opening them until the map revokes one.
class ShardInstance {
 public:
  ShardInstance(Network& network, ServerContext& context, const ShardOptions& options,
                std::set<std::string>& added_paths)
      : network_(network),
        options_(options),
        has_write_log_(context.write_log != nullptr),
        shard_(network, options.controllers, context.process_id),
        service_(shard_, *server_),
        metadata_service_(shard_, *server_),
        registrar_(shard_, *server_, context, options, added_paths) {
    shard_.resolution_timing = options.resolution_timing;
    if (context.certificates != nullptr) {
      shard_.addresses.emplace();
      add_witness_service(*context.certificates, *server_);
    }
    if (context.server_group != nullptr)
      server_->join_group(*context.server_group, options.shard_index);
  }
  ShardInstance(const ShardInstance&) = delete;
  /// Cancels the requests in progress before the services that they use are destroyed.
  ~ShardInstance() { server_.reset(); }

  /// Succeeds when the shard has to register again.
  Task<Result<void>> run() {
    server_->set_body_limit(get_maximum_body_size);
    server_->set_memory_limit(get_client_memory_limit);
    add_inventory_service(shard_, *server_);
    add_volume_space_service(shard_, *server_);
    server_->start(EVAC_CO_TRY(network_.listen(options_.listen_address)));
    EVAC_CO_TRY(co_await registrar_.start());

    Signal revoked;
    const auto follow_until_revoked = [&](RpcClient* controller) -> Task<void> {
      co_await follow_controller(shard_, *controller);
      revoked.notify_all();
    };
    Result<void> status;
    const auto register_until_refused = [&]() -> Task<void> {
      status = std::unexpected(co_await registrar_.run_registrations());
      revoked.notify_all();
    };
    const auto reopen_for_late_ring = [&]() -> Task<void> {
      co_await wait_for_late_ring(shard_.disks);
      revoked.notify_all();
    };
    TaskScope followers;
    if (has_write_log_) followers.spawn(reopen_for_late_ring());
    followers.spawn(register_until_refused());
    for (RpcClient* controller : shard_.controllers.get_connections()) {
      followers.spawn(follow_until_revoked(controller));
    }
    co_await revoked.wait();
    co_return status;
  }

 private:
  Network& network_;
  const ShardOptions& options_;
  const bool has_write_log_;
  ShardState shard_;
  std::optional<RpcServer> server_{std::in_place};
  ReplicaService service_;
  MetadataService metadata_service_;
  DiskRegistrar registrar_;
  AuditForwarder audit_{shard_.controllers, *server_};
};

}  // namespace

Task<Error> run_storage_shard(Network& network, ServerContext& context, ShardOptions options) {
  std::set<std::string> added_paths;
  while (true) {
    const Result<void> result =
        co_await ShardInstance(network, context, options, added_paths).run();
    if (!result && result.error().code != ErrorCode::conflict) co_return result.error();
    log_message(LogLevel::warning,
                "the map has revoked a disk or needs a recovery, or a disk can replay its write "
                "log; registering again: shard={}",
                options.shard_index);
    co_await sleep_for(kRestartDelay);
  }
}

}  // namespace evac
