#include "client/volume_client.h"

#include <ranges>

#include "base/encoded_size.h"
#include "client/exclusive_session.h"
#include "client/shared_session.h"
#include "client/volume_handle.h"
#include "map/ownership.h"
#include "map/snapshots.h"
#include "map/volume_reference.h"
#include "net/tls/certificate_registry.h"
#include "protocol/request_limits.h"
#include "protocol/snapshot_messages.h"

namespace evac {
namespace {

/// Connections that come and go within this time share a report.
constexpr Duration kMinimumReportInterval = 10ms;
constexpr Duration kWatchRetryDelay = 200ms;
/// Of the volumes without a session, each report has the next this many.
constexpr size_t kCachedVolumesPerReport = 1024;

// A report that the controllers refuse for its size would end the ownership of all its writers.
// The library's sessions have no client names.
static_assert((kMaximumLibrarySessionCount + kCachedVolumesPerReport) *
                      get_fixed_size_bound<SessionReport>() +
                  64 * kKiB <=
              kMaximumReportSize);

/// One creation of a volume, under one name.
struct VolumeKey {
  auto operator<=>(const VolumeKey&) const = default;

  VolumeId id = VolumeId::none;
  Uuid creation_id;
  std::string name;
};

struct OpenedVolume {
  /// Returns the session to which an open with `options` adds its connection, or null.
  std::shared_ptr<VolumeSession> find_session(const OpenOptions& options) const {
    const auto found = std::ranges::find_if(sessions, [&](const auto& session) {
      return session->accepts_connections() && session->get_options() == options;
    });
    return found != sessions.end() ? *found : nullptr;
  }

  std::shared_ptr<CachedVolume> cached;
  std::vector<std::shared_ptr<VolumeSession>> sessions;
  /// The ready snapshots as of the latest open. Other responses omit their details.
  std::vector<SnapshotRecord> snapshots;
};

bool has_session_ended(const std::shared_ptr<VolumeSession>& session) {
  return !session->has_connections() && !session->is_closing();
}

bool needs_activation(const VolumeRecord& volume, const OpenOptions& options) {
  return !volume.is_shared && !options.is_read_only && !options.is_query;
}

/// A name can have passed to another snapshot since the latest open that a controller has answered.
Result<SnapshotRecord> select_snapshot(const OpenedVolume& volume, const std::string& name,
                                       const std::optional<Uuid>& expected_uuid, bool is_current) {
  const std::string& volume_name = volume.cached->get_record().name;
  const auto snapshot = std::ranges::find(volume.snapshots, name, &SnapshotRecord::name);
  const bool is_found = snapshot != volume.snapshots.end();
  if (is_found && (expected_uuid ? *expected_uuid == snapshot->uuid : is_current)) return *snapshot;
  if (!is_current) {
    return make_error(ErrorCode::unavailable, "opening snapshot '{}/{}' needs a controller",
                      volume_name, name);
  }
  if (!is_found) {
    return make_error(ErrorCode::not_found, "snapshot '{}/{}' does not exist", volume_name, name);
  }
  return make_error(ErrorCode::not_found,
                    "the name '{}/{}' now belongs to another snapshot: uuid={} instead of {}",
                    volume_name, name, snapshot->uuid, *expected_uuid);
}

/// Fails unless a handle with `options` may use the present contents of `volume`.
Result<void> check_head_access(const VolumeRecord& volume, const OpenOptions& options) {
  // The record is later than the controller's answer to this open, or there is no answer.
  if (volume.is_shared && !options.is_read_only && !options.is_query &&
      find_pending_deletion(volume)) {
    return make_error(ErrorCode::unavailable,
                      "the deletion of volume '{}' has begun; a writable open needs a controller "
                      "to cancel it",
                      volume.name);
  }
  const bool is_own_transfer = volume.transfer && options.token.id != TokenId::none &&
                               volume.transfer->token == options.token.id;
  if (is_own_transfer) return {};
  EVAC_TRY(check_not_secondary(volume));
  return check_complete(volume);
}

/// Fails a writable open of a shared volume if a replica or the token is later than the `cached`
/// record. A session from that record would be fenced, although its connections may write.
Result<void> check_no_missed_fence(const VolumeRecord& cached, const OpenOptions& options,
                                   Generation replica_generation) {
  if (!cached.is_shared || options.is_read_only || options.is_query) return {};
  if (replica_generation <= cached.generation && options.token.limit <= cached.sessions.last_claim)
    return {};
  return make_error(ErrorCode::unavailable,
                    "a writable open of shared volume '{}' needs a controller: it has been fenced "
                    "since the cached generation={}",
                    cached.name, std::to_underlying(cached.generation));
}

}  // namespace

struct VolumeClient::State {
  State(Network& network, const VolumeClientOptions& options,
        std::shared_ptr<ClusterBinding> shared_binding)
      : network(network),
        context(network, options),
        maximum_session_count(options.maximum_session_count),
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
    context.instance = get_random().draw_uuid();
    for (size_t index = 0; RpcClient * controller : context.controllers.get_connections()) {
      controller->bind_cluster(cluster_id);
      reporters.spawn(report_sessions(*controller, index++));
    }
    reporters.spawn(watch_layers());
    return {};
  }

  void update_volume(const OpenVolumeRequest::Response& response) {
    const VolumeRecord& record = response.volume;
    const VolumeKey key{record.id, record.creation_id, record.name};
    OpenedVolume& volume = volumes[key];
    if (!volume.cached) {
      volume.cached = std::make_shared<CachedVolume>(context, response.cluster, record);
    }
    volume_keys[record.name] = key;
    volume.snapshots = list_ready_snapshots(record);
    apply_record(volumes.find(key), record, response.revision);
  }

  OpenedVolume& get_volume(const std::string& name) { return volumes.at(volume_keys.at(name)); }

  /// Asks a read quorum of the first extent whether the volume cached for `name` still has it. No
  /// other volume gets the name while such a quorum can be unaware of its release. Also learns of
  /// growth. With `needs_head`, it fails if the volume has become partial since its record was
  /// cached, or can have grown further; both begin only once every such quorum knows of them.
  /// Returns the highest generation that the quorum knows.
  Task<Result<Generation>> confirm_name(const std::string& name, bool needs_head) {
    const VolumeKey key = volume_keys.at(name);
    const std::shared_ptr<CachedVolume> volume = volumes.at(key).cached;
    const Result<ObservedSize> observed = co_await run_with_timeout(
        context.session_timeouts.open,
        volume->get_blocks().query_volume_size(volume->get_record().size_bytes));
    if (observed && volume_keys.contains(name) && volume_keys.at(name) == key) {
      volume->raise_size(observed->size_bytes);
      const VolumeRecord& record = volume->get_record();
      const bool is_partial =
          !record.transfer && observed->partial_revision >= volume->get_revision();
      const bool is_growing = observed->revision >= volume->get_revision()
                                  ? observed->is_growing
                                  : record.growth_revision != Revision::none;
      if (!needs_head || (!is_partial && !is_growing)) co_return observed->generation;
      co_return make_error(ErrorCode::unavailable,
                           "opening volume '{}' needs a controller: its replicas have it as {}",
                           name, is_partial ? "partial" : "growing");
    }
    co_return make_error(ErrorCode::unavailable, "opening volume '{}' needs a controller: {}", name,
                         (observed ? make_lost_name_error(name) : observed.error()).message);
  }

  Duration choose_lookup_timeout(const std::string& name, const OpenOptions& options) {
    const ClientSessionTimeouts& timeouts = context.session_timeouts;
    if (!volume_keys.contains(name)) return timeouts.open;
    const OpenedVolume& volume = get_volume(name);
    if (!needs_activation(volume.cached->get_record(), options) || volume.find_session(options)) {
      return timeouts.cached_open;
    }
    return options.token.id == TokenId::none ? timeouts.cached_writable_open : timeouts.open;
  }

  std::shared_ptr<VolumeSession> find_or_create_session(OpenedVolume& volume,
                                                        const OpenOptions& options) {
    std::shared_ptr<VolumeSession> session = volume.find_session(options);
    if (session) return session;
    if (needs_activation(volume.cached->get_record(), options)) {
      session = std::make_shared<ExclusiveSession>(context, volume.cached, options,
                                                   client_names[options.client]);
    } else if (options.is_read_only || options.is_query) {
      session = std::make_shared<VolumeSession>(context, volume.cached, options);
    } else {
      session = std::make_shared<SharedSession>(context, volume.cached, options);
    }
    return volume.sessions.emplace_back(std::move(session));
  }

  /// `lookup` is the result of the open's first request to a controller.
  Task<Result<void>> open_session(ExclusiveSession& session,
                                  std::vector<std::shared_ptr<VolumeSession>> volume_sessions,
                                  Result<void> lookup) const {
    Result<void> result = std::move(lookup);
    if (result) {
      // The activation would otherwise end that writer uncleanly, or be refused beside it.
      for (const std::shared_ptr<VolumeSession>& other : volume_sessions) {
        if (other->is_releasing()) co_await other->wait_for_release();
      }
      result = co_await session.open_session(context.session_timeouts.open);
    }
    if (result) co_return {};
    const Error& error = result.error();
    if (!is_transient(error.code) && error.code != ErrorCode::no_space) co_return result;
    if (session.get_options().token.id == TokenId::none) {
      session.open_without_controllers();
      co_return {};
    }
    co_return make_error(ErrorCode::unavailable,
                         "a controller must record each writable open of volume '{}' by qemu or "
                         "an attachment: {}",
                         session.get_record().name, error.message);
  }

  /// Tells one controller that the owners are reachable, and learns of fences and deletions.
  Task<void> report_sessions(RpcClient& controller, size_t controller_index) {
    SenderHost& sender = context.hosts[controller_index];
    sender.machine_id = network.get_machine_id();
    for (VolumeId first_cached = VolumeId::none;;) {
      if (sender.controller.empty()) {
        sender.source_host = co_await network.find_source_host(controller.get_address());
      }
      const uint64_t change_count = context.reports.get_change_count();
      const auto [sessions, next_cached] = list_sessions(first_cached);
      const ReportSessionsRequest request{
          context.instance,        sessions,
          context.is_polled,       context.hosts,
          get_revocation_digest(), ++context.report_sequence_number};
      const TimePoint send_time = get_now();
      const auto response = co_await controller.call(request);
      if (response) {
        revoke_serials(response->revoked_serials);
        sender.controller = response->controller_name;
        sender.host = response->sender_host;
      }
      if (response && response->volumes.size() == request.sessions.size()) {
        for (size_t index = 0; index < request.sessions.size(); ++index) {
          const VolumeId id = request.sessions[index].volume;
          if (index > 0 && request.sessions[index - 1].volume == id) continue;
          apply_record(id, response->volumes[index], response->revision);
        }
      }
      context.reports.record_report(controller_index, change_count, send_time, response);
      co_await sleep_for(kMinimumReportInterval);
      if (encode_value(list_sessions(first_cached).first) == encode_value(sessions)) {
        co_await context.reports.wait_for_change(change_count, send_time + kSessionReportInterval);
      }
      first_cached = next_cached;
    }
  }

  /// Learns of a snapshot of a written volume at once, instead of with the next report.
  Task<void> watch_layers() {
    const std::vector<RpcClient*>& controllers = context.controllers.get_connections();
    WatchLayersRequest request{context.instance};
    for (uint64_t index = context.instance.low;;) {
      if (!has_exclusive_writer()) {
        co_await context.reports.wait_for_change(context.reports.get_change_count(),
                                                 TimePoint::max());
        continue;
      }
      const auto update = co_await controllers[index % controllers.size()]->call(request);
      if (!update) {
        ++index;
        co_await sleep_for(kWatchRetryDelay);
        continue;
      }
      request.revision = std::max(request.revision, update->revision);
      for (const VolumeRecord& record : update->volumes) {
        apply_record(record.id, record, update->revision);
      }
    }
  }

  bool has_exclusive_writer() const {
    return std::ranges::any_of(std::views::values(volumes), [](const OpenedVolume& volume) {
      return !volume.cached->get_record().is_shared &&
             std::ranges::any_of(volume.sessions, [](const auto& session) {
               return session->make_report().write_generation.has_value();
             });
    });
  }

  /// Returns all sessions and some volumes without one from `first_cached` on, and the next value
  /// of `first_cached`. Also erases the sessions that have ended.
  std::pair<std::vector<SessionReport>, VolumeId> list_sessions(VolumeId first_cached) {
    std::vector<SessionReport> reports;
    VolumeId next_cached = VolumeId::none;
    for (size_t cached_count = 0; auto& [key, volume] : volumes) {
      std::erase_if(volume.sessions, has_session_ended);
      for (const auto& session : volume.sessions) reports.push_back(session->make_report());
      if (!volume.sessions.empty() || key.id < first_cached) continue;
      if (cached_count < kCachedVolumesPerReport) reports.push_back({key.id});
      if (cached_count++ == kCachedVolumesPerReport) next_cached = key.id;
    }
    return {std::move(reports), next_cached};
  }

  Result<void> check_session_count() const {
    if (!maximum_session_count) return {};
    size_t count = 0;
    for (const auto& [key, volume] : volumes) {
      count += std::ranges::count_if(volume.sessions, std::not_fn(has_session_ended));
    }
    if (count < *maximum_session_count) return {};
    return make_error(ErrorCode::invalid_argument,
                      "the client has the maximum of {} open volumes; close one, or "
                      "open another client",
                      count);
  }

  void apply_record(VolumeId id, const std::optional<VolumeRecord>& record, Revision revision) {
    for (auto next = volumes.lower_bound({id}); next != volumes.end() && next->first.id == id;) {
      apply_record(next++, record, revision);
    }
  }

  /// `record` is absent if the volume was deleted.
  void apply_record(std::map<VolumeKey, OpenedVolume>::iterator found,
                    const std::optional<VolumeRecord>& record, Revision revision) {
    const auto& [key, volume] = *found;
    if (revision < volume.cached->get_revision()) return;
    volume.cached->update_record(record.value_or(volume.cached->get_record()), revision);
    const bool is_name_lost = !record || record->name != key.name;
    OperationRetrier& retrier = volume.cached->get_blocks().get_retrier();
    retrier.set_name_lost(is_name_lost);
    if (!is_name_lost) return retrier.set_volume_name({key.name, revision});
    std::erase_if(volume_keys, [&](const auto& name) { return name.second == key; });
    // A volume can return from the trash, and its sessions must still be reported then.
    if (volume.sessions.empty()) volumes.erase(found);
  }

  Network& network;
  ClientContext context;
  std::optional<size_t> maximum_session_count;
  std::shared_ptr<ClusterBinding> binding;
  CertificateRegistry* certificates;
  /// The names under which clients own volumes. Empty until a controller has told them.
  std::map<ClientIdentity, std::string> client_names;
  /// The clients whose writable open a controller has made read-only, for their role.
  std::set<ClientIdentity> readers;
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
    sessions.insert(sessions.end(), volume.sessions.begin(), volume.sessions.end());
  }
  for (const std::shared_ptr<VolumeSession>& session : sessions) {
    EVAC_CO_TRY(co_await session->complete_release(deadline));
  }
  co_return {};
}

uint64_t VolumeClient::get_latest_size(VolumeId id) const {
  uint64_t size_bytes = 0;
  for (const auto& [key, volume] : state_->volumes) {
    if (key.id == id) size_bytes = std::max(size_bytes, volume.cached->get_record().size_bytes);
  }
  return size_bytes;
}

bool VolumeClient::is_volume_known(const std::string& name) const {
  return state_->volume_keys.contains(parse_snapshot_path(name).volume_name);
}

ControllerClient& VolumeClient::get_controllers() {
  // Another thread can have opened the first volume.
  if (const auto cluster_id = state_->binding->get_cluster_id()) {
    EVAC_CHECK(state_->bind_cluster(*cluster_id).has_value());
  }
  return state_->context.controllers;
}

RpcClientPool& VolumeClient::get_connections() { return state_->context.connections; }

DiskDirectory& VolumeClient::get_directory() { return state_->context.directory; }

Task<Result<std::shared_ptr<Volume>>> VolumeClient::open_volume(std::string name,
                                                                OpenOptions options) {
  const SnapshotPath path = parse_snapshot_path(name);
  name = path.volume_name;
  options.is_read_only |= !path.snapshot_name.empty();
  // The session is the same with and without a UUID.
  const std::optional<Uuid> expected_uuid = std::exchange(options.volume_uuid, {});
  const auto response =
      co_await get_controllers().call(OpenVolumeRequest{name, options.is_read_only, options.client,
                                                        state_->get_revocation_digest()},
                                      state_->choose_lookup_timeout(name, options));
  if (response) {
    EVAC_CO_TRY(state_->bind_cluster(response->cluster.id));
    if (!VolumeLayout::is_valid(response->cluster, response->volume)) {
      co_return make_error(ErrorCode::corrupt,
                           "the stripes of volume '{}' do not fit extent_blocks={}", name,
                           response->cluster.extent_blocks);
    }
    state_->revoke_serials(response->revoked_serials);
    state_->update_volume(*response);
    state_->client_names[options.client] = response->client_name;
    if (response->is_read_only && !options.is_read_only) state_->readers.insert(options.client);
    options.is_read_only |= response->is_read_only;
  } else if (!is_transient(response.error().code) || !is_volume_known(name)) {
    if (response.error().code == ErrorCode::not_found) state_->volume_keys.erase(name);
    co_return std::unexpected(response.error());
  } else {
    const Generation replica_generation =
        EVAC_CO_TRY(co_await state_->confirm_name(name, path.snapshot_name.empty()));
    options.is_read_only |= state_->readers.contains(options.client);
    EVAC_CO_TRY(check_no_missed_fence(state_->get_volume(name).cached->get_record(), options,
                                      replica_generation));
  }

  OpenedVolume& volume = state_->get_volume(name);
  const Uuid uuid =
      compute_volume_uuid(*state_->binding->get_cluster_id(), volume.cached->get_record());
  std::optional<SnapshotRecord> snapshot;
  if (!path.snapshot_name.empty()) {
    snapshot = EVAC_CO_TRY(
        select_snapshot(volume, path.snapshot_name, expected_uuid, response.has_value()));
  } else if (expected_uuid && expected_uuid != uuid) {
    co_return make_error(ErrorCode::not_found,
                         "the name '{}' now belongs to another volume: uuid={} instead of {}", name,
                         uuid, *expected_uuid);
  } else {
    EVAC_CO_TRY(check_head_access(volume.cached->get_record(), options));
  }
  if (!volume.find_session(options)) EVAC_CO_TRY(state_->check_session_count());
  const std::shared_ptr<VolumeSession> session = state_->find_or_create_session(volume, options);
  auto handle = std::make_shared<VolumeHandle>(session, snapshot, volume.snapshots);
  if (auto* exclusive = dynamic_cast<ExclusiveSession*>(session.get())) {
    EVAC_CO_TRY(co_await state_->open_session(
        *exclusive, volume.sessions,
        response ? Result<void>() : std::unexpected(response.error())));
  }
  if (response) {
    ExtentCache& cache = session->get_blocks().get_cache();
    cache.require_revision(response->revision);
    // A later open without controllers needs the first extent. A request repeats a failed lookup.
    if (!cache.find_entry(0)) std::ignore = co_await cache.refresh_entry(0);
    cache.load_in_background(session->get_blocks().get_layout().count_extents(handle->get_size()));
    // The fence of a controller without a report of this connection would not wait for it.
    if (!options.is_read_only && !options.is_query)
      co_await state_->context.reports.wait_for_reports();
  }
  co_return handle;
}

}  // namespace evac
