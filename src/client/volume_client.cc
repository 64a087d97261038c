#include "client/volume_client.h"

#include "client/volume_handle.h"
#include "map/host_caches.h"
#include "map/volume_reference.h"
#include "net/tls/certificate_registry.h"

namespace evac {
namespace {

/// How long reopening a volume waits for the controllers before it uses what it knows.
constexpr Duration kReopenTimeout = 1s;
constexpr Duration kOpenTimeout = 10s;
/// Connections that come and go within this time share a report.
constexpr Duration kMinimumReportInterval = 10ms;

/// One creation of a volume, under one name.
struct VolumeKey {
  auto operator<=>(const VolumeKey&) const = default;

  VolumeId id = VolumeId::none;
  Uuid creation_id;
  std::string name;
};

/// What the handles with one key share. It outlives them, so that reopening needs no controller.
struct OpenedVolume {
  VolumeRecord record;
  /// The revision of `record`.
  Revision revision = Revision::none;
  std::shared_ptr<BlockRegister> blocks;
  std::map<OpenOptions, std::shared_ptr<VolumeSession>> sessions;
};

/// True if a later open with `cache_id` could write without regard to the reads of this one.
bool needs_host_cache_record(const VolumeRecord& volume, Generation generation_limit,
                             HostCacheId cache_id, Generation held_generation) {
  if (volume.is_shared || cache_id == HostCacheId::none) return false;
  OwnershipClaim claim{.generation_limit = generation_limit};
  apply_generation_limit(claim, volume);
  return !claim.was_fenced &&
         must_record_host_open(volume, cache_id, held_generation == volume.generation);
}

}  // namespace

struct VolumeClient::State {
  State(Network& network, const VolumeClientOptions& options,
        std::shared_ptr<ClusterBinding> shared_binding)
      : network(network),
        context(network, options),
        binding(std::move(shared_binding)),
        certificates(network.get_client_registry()) {}

  std::optional<uint64_t> get_revocation_digest() const {
    if (certificates == nullptr) return std::nullopt;
    return certificates->get_revocation_digest();
  }

  /// Ends the connections to revoked servers, which would otherwise still receive blocks.
  void revoke_serials(const std::vector<std::string>& serials) const {
    if (certificates != nullptr) certificates->revoke_serials(serials);
  }

  /// The first opened volume decides the client's cluster.
  Result<void> bind_cluster(Uuid cluster_id) {
    if (const Uuid bound_id = binding->bind_cluster(cluster_id); bound_id != cluster_id) {
      return make_error(ErrorCode::unavailable, "controllers answer for both cluster_id={} and {}",
                        bound_id, cluster_id);
    }
    if (context.connections.get_cluster_id()) return {};
    context.connections.bind_new_clients(cluster_id);
    instance = get_random().draw_uuid();
    for (size_t index = 0; RpcClient * controller : context.controllers.get_connections()) {
      controller->bind_cluster(cluster_id);
      reporters.spawn(report_sessions(*controller, index++));
    }
    return {};
  }

  void update_volume(const OpenVolumeRequest::Response& response) {
    const VolumeRecord& record = response.volume;
    const VolumeKey key{record.id, record.creation_id, record.name};
    OpenedVolume& volume = volumes[key];
    if (!volume.blocks) {
      volume.blocks = std::make_shared<BlockRegister>(context, record.id,
                                                      VolumeLayout(response.cluster, record));
    }
    volume_keys[record.name] = key;
    if (response.revision < volume.revision) return;
    volume.blocks->get_retrier().set_volume_name({record.name, response.revision});
    volume.blocks->get_retrier().set_name_lost(false);
    volume.record = record;
    volume.revision = response.revision;
  }

  /// Asks a read quorum of the first extent whether the volume cached for `name` still has it. No
  /// other volume gets the name while such a quorum can be unaware of its release. Also learns of
  /// growth. Returns a revision that the map has reached.
  Task<Result<Revision>> confirm_name(const std::string& name) {
    const VolumeKey key = volume_keys.at(name);
    const std::shared_ptr<BlockRegister> blocks = volumes.at(key).blocks;
    const Result<ObservedSize> observed = co_await run_with_timeout(
        kOpenTimeout, blocks->query_volume_size(volumes.at(key).record.size_bytes));
    if (observed && volume_keys.contains(name) && volume_keys.at(name) == key) {
      VolumeRecord& record = volumes.at(key).record;
      record.size_bytes = std::max(record.size_bytes, observed->size_bytes);
      co_return std::max(observed->revision, volumes.at(key).revision);
    }
    co_return make_error(ErrorCode::unavailable, "opening volume '{}' needs a controller: {}", name,
                         (observed ? make_lost_name_error(name) : observed.error()).message);
  }

  Generation find_held_generation(const std::string& name, const OpenOptions& options) const {
    const auto key = volume_keys.find(name);
    if (key == volume_keys.end()) return Generation::none;
    const auto& sessions = volumes.at(key->second).sessions;
    const auto session = sessions.find(options);
    return session != sessions.end() ? session->second->get_held_generation() : Generation::none;
  }

  /// Tells one controller that the owners are reachable, and learns of fences and deletions.
  Task<void> report_sessions(RpcClient& controller, size_t controller_index) {
    SenderHost& sender = context.hosts[controller_index];
    while (true) {
      if (sender.controller.empty()) {
        sender.source_host = co_await network.find_source_host(controller.get_address());
      }
      const uint64_t change_count = context.reports.get_change_count();
      const ReportSessionsRequest request{instance, list_sessions(), context.is_polled,
                                          context.hosts, get_revocation_digest()};
      const TimePoint send_time = get_now();
      const auto response = co_await controller.call(request);
      if (response) {
        revoke_serials(response->revoked_serials);
        sender.controller = response->controller_name;
        sender.host = response->sender_host;
      }
      if (response && response->statuses.size() == request.sessions.size()) {
        for (size_t index = 0; index < request.sessions.size(); ++index) {
          apply_status(request.sessions[index].volume, response->statuses[index], *response);
        }
      }
      context.reports.record_report(controller_index, change_count,
                                    response ? std::optional(send_time) : std::nullopt);
      co_await sleep_for(kMinimumReportInterval);
      if (encode_value(list_sessions()) == encode_value(request.sessions)) {
        co_await context.reports.wait_for_change(change_count, send_time + kSessionReportInterval);
      }
    }
  }

  /// Also erases the sessions that have ended.
  std::vector<SessionReport> list_sessions() {
    std::vector<SessionReport> reports;
    for (auto& [key, volume] : volumes) {
      std::erase_if(volume.sessions, [](const auto& session) {
        return !session.second->is_active() && !session.second->is_releasing();
      });
      if (volume.sessions.empty()) reports.push_back({key.id});
      for (const auto& [options, session] : volume.sessions) {
        reports.push_back(session->make_report());
      }
    }
    return reports;
  }

  void apply_status(VolumeId id, const SessionStatus& status,
                    const ReportSessionsRequest::Response& response) {
    for (auto next = volumes.lower_bound({id}); next != volumes.end() && next->first.id == id;) {
      apply_status(next++, status, response);
    }
  }

  void apply_status(std::map<VolumeKey, OpenedVolume>::iterator found, const SessionStatus& status,
                    const ReportSessionsRequest::Response& response) {
    if (response.revision < found->second.revision) return;
    OpenedVolume& volume = found->second;
    volume.revision = response.revision;
    const bool is_name_lost = status.is_deleted || status.name != volume.record.name;
    volume.blocks->get_retrier().set_name_lost(is_name_lost);
    if (is_name_lost) {
      // A volume can return from the trash, and must not get a second session for one client then.
      std::erase_if(volume.sessions,
                    [](const auto& session) { return !session.second->has_connections(); });
      for (const auto& [options, session] : volume.sessions) {
        session->observe_generation(status.generation);
      }
      std::erase_if(volume_keys, [&](const auto& name) { return name.second == found->first; });
      if (volume.sessions.empty()) volumes.erase(found);
      return;
    }
    volume.blocks->get_retrier().set_volume_name({status.name, response.revision});
    volume.record.generation = status.generation;
    volume.record.settled_generation = status.settled_generation;
    volume.record.owner = status.owner;
    volume.record.former_owner = status.former_owner;
    volume.record.fenced_owners = status.fenced_owners;
    volume.record.preceding_generation =
        std::max(volume.record.preceding_generation, status.preceding_generation);
    volume.record.unfinished_generation =
        std::max(volume.record.unfinished_generation, status.unfinished_generation);
    volume.record.host_caches = status.host_caches;
    volume.record.host_cache_history = status.host_cache_history;
    if (std::exchange(volume.record.size_bytes, status.size_bytes) != status.size_bytes) {
      volume.blocks->get_cache().require_revision(response.revision);
    }
    for (const auto& [options, session] : volume.sessions) {
      session->observe_generation(status.generation);
      session->observe_owner(status.owner);
      session->observe_completed_writer(status.completed_generation);
      session->observe_settled(status.settled_generation);
      session->get_settler()->observe_size(status.size_bytes);
    }
  }

  Network& network;
  ClientContext context;
  std::shared_ptr<ClusterBinding> binding;
  CertificateRegistry* certificates;
  /// Identifies this client's reports.
  Uuid instance;
  std::map<VolumeKey, OpenedVolume> volumes;
  /// The keys in `volumes` to which names last referred.
  std::map<std::string, VolumeKey> volume_keys;
  TaskScope reporters;
};

VolumeClient::VolumeClient(Network& network, const VolumeClientOptions& options,
                           std::shared_ptr<ClusterBinding> binding)
    : state_(std::make_unique<State>(network, options, std::move(binding))) {}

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
  uint64_t size_bytes = 0;
  for (const auto& [key, volume] : state_->volumes) {
    if (key.id == id) size_bytes = std::max(size_bytes, volume.record.size_bytes);
  }
  return size_bytes;
}

bool VolumeClient::is_volume_known(const std::string& name) const {
  return state_->volume_keys.contains(name);
}

ControllerClient& VolumeClient::get_controllers() {
  // Another thread can have opened the first volume.
  if (const auto cluster_id = state_->binding->get_cluster_id()) {
    EVAC_CHECK(state_->bind_cluster(*cluster_id).has_value());
  }
  return state_->context.controllers;
}

RpcClientPool& VolumeClient::get_connections() { return state_->context.connections; }

Task<Result<std::shared_ptr<Volume>>> VolumeClient::open_volume(std::string name,
                                                                OpenOptions options) {
  // The session is the same with and without a UUID and a generation limit.
  const std::optional<Uuid> expected_uuid = std::exchange(options.volume_uuid, {});
  const Generation generation_limit = std::exchange(options.generation_limit, Generation::none);
  HostCacheId cache_id = std::exchange(options.cache_id, HostCacheId::none);
  if (cache_id == HostCacheId::none) cache_id = HostCacheId{std::to_underlying(generation_limit)};
  const Uuid open_id = generation_limit != Generation::none ? get_random().draw_uuid() : Uuid();
  const auto needs_commit = [&] {
    return !options.is_read_only &&
           needs_host_cache_record(state_->volumes.at(state_->volume_keys.at(name)).record,
                                   generation_limit, cache_id,
                                   state_->find_held_generation(name, options));
  };
  const Duration timeout = is_volume_known(name) && !needs_commit() ? kReopenTimeout : kOpenTimeout;
  const auto request_volume = [&]() -> Task<Result<OpenVolumeRequest::Response>> {
    // A connection that saw the former owner would have to be opened again.
    if (is_volume_known(name)) {
      for (const auto& [key, session] :
           auto(state_->volumes.at(state_->volume_keys.at(name)).sessions)) {
        if (key.client != options.client) co_await session->wait_for_release();
      }
    }
    co_return co_await get_controllers().call(
        OpenVolumeRequest{name, options.is_read_only, options.client,
                          state_->get_revocation_digest(),
                          state_->find_held_generation(name, options), cache_id, open_id},
        timeout);
  };
  auto response = co_await request_volume();
  const std::optional<Error> commit_error =
      response ? std::nullopt : std::optional(response.error());
  if (!response && response.error().code == ErrorCode::no_space) {
    // A full etcd allocates no generation. Reads need none, and the first write asks again.
    response = co_await get_controllers().call(
        OpenVolumeRequest{name, true, options.client, state_->get_revocation_digest()},
        kOpenTimeout);
    if (response) response->is_read_only = false;
  }
  Revision revision = response ? response->revision : Revision::none;
  if (response) {
    EVAC_CO_TRY(state_->bind_cluster(response->cluster.id));
    if (!VolumeLayout::is_valid(response->cluster, response->volume)) {
      co_return make_error(ErrorCode::corrupt,
                           "the stripes of volume '{}' do not fit extent_blocks={}", name,
                           response->cluster.extent_blocks);
    }
    state_->revoke_serials(response->revoked_serials);
    state_->update_volume(*response);
    options.is_read_only |= response->is_read_only;
  } else if (!is_transient(response.error().code) || !is_volume_known(name)) {
    if (response.error().code == ErrorCode::not_found) state_->volume_keys.erase(name);
    co_return std::unexpected(response.error());
  } else {
    revision = EVAC_CO_TRY(co_await state_->confirm_name(name));
  }

  OpenedVolume& volume = state_->volumes.at(state_->volume_keys.at(name));
  const Uuid uuid = compute_volume_uuid(*state_->binding->get_cluster_id(), volume.record);
  if (expected_uuid && expected_uuid != uuid) {
    co_return make_error(ErrorCode::not_found,
                         "the name '{}' now belongs to another volume: uuid={} instead of {}", name,
                         uuid, *expected_uuid);
  }
  if (commit_error && needs_commit()) {
    co_return make_error(
        ErrorCode::unavailable,
        "a controller must record the first writable open of volume '{}' by a "
        "run of qemu or an attachment, and a later one until a takeover is settled: {}",
        name, commit_error->message);
  }
  const std::shared_ptr<BlockRegister> blocks = volume.blocks;
  std::shared_ptr<VolumeSession>& session = volume.sessions[options];
  if (!session) {
    session = std::make_shared<VolumeSession>(state_->context, blocks, options, state_->instance);
  }
  if (response) session->set_client_name(response->client_name);
  auto handle =
      response ? std::make_shared<VolumeHandle>(session, response->volume, response->generation,
                                                revision)
               : std::make_shared<VolumeHandle>(session, volume.record, Generation::none, revision);
  handle->set_generation_limit(generation_limit, cache_id, open_id);
  if (response && std::ranges::count(response->volume.host_caches, std::optional(open_id),
                                     &HostCache::provisional_open_id) > 0) {
    session->add_provisional_open(cache_id, open_id);
  }
  if (!response && cache_id != HostCacheId::none) {
    // A clean close can have erased the record since the latest report. Without an open id, every
    // open counts as a reconnection, whichever of their records arrives first.
    session->start_host_cache_addition(
        make_host_cache(volume.record, cache_id, Uuid(),
                        session->get_held_generation() == volume.record.generation));
  }
  if (response) {
    // Entries that fail to load here are looked up by the requests that need them.
    std::ignore = co_await blocks->preload_map(handle->get_size(), response->revision);
    // A controller without a report of this connection would release the volume at another's close,
    // and its fence would not wait for this client.
    if (!handle->is_read_only()) {
      co_await state_->context.reports.wait_for_reports();
    }
  }
  co_return handle;
}

}  // namespace evac
