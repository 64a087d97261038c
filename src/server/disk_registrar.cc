#include "server/disk_registrar.h"

#include "base/log.h"
#include "server/replica/disk_maintenance.h"

namespace evac {
namespace {

constexpr Duration kControllerTimeout = 5s;

}  // namespace

DiskRegistrar::DiskRegistrar(ShardState& shard, RpcServer& server, const StoreOpener& open_store,
                             const ShardOptions& options, std::set<std::string>& added_paths)
    : shard_(shard), open_store_(open_store), options_(options), added_paths_(added_paths) {
  server.add_method(*this, &DiskRegistrar::add_disk);
  server.add_method(*this, &DiskRegistrar::probe_shard);
}

Task<Result<void>> DiskRegistrar::register_shard() {
  const auto known = EVAC_CO_TRY(co_await call_until_answered(GetClusterRequest{options_.server}));
  shard_.cluster = known.cluster;
  // The connections to the controllers stay unbound, since heartbeats carry the id themselves.
  shard_.connections.bind_new_clients(known.cluster.id);

  std::vector<Task<OpenedDisk>> openings;
  for (const DiskSpecification& specification : list_own_disks(known.disks)) {
    openings.push_back(open_disk(specification));
  }
  EVAC_CO_TRY(co_await register_disks(co_await wait_for_all(std::move(openings))));
  is_registered_ = true;
  co_return {};
}

template <typename Request>
Task<Result<typename Request::Response>> DiskRegistrar::call_until_answered(Request request) {
  while (true) {
    auto response = co_await shard_.controllers.call(request, kControllerTimeout);
    if (response || !is_transient(response.error().code)) co_return response;
    log_message(LogLevel::warning, "waiting for a controller: cause={}", response.error().message);
  }
}

std::vector<DiskSpecification> DiskRegistrar::list_own_disks(
    const std::vector<DiskRecord>& recorded) const {
  std::vector<DiskSpecification> disks;
  std::set<std::string> paths;
  for (size_t index = 0; index < options_.disks.size(); ++index) {
    paths.insert(options_.disks[index].path);
    if (index % options_.shard_count == options_.shard_index) {
      disks.push_back(options_.disks[index]);
    }
  }
  for (const DiskRecord& record : recorded) {
    if (record.shard_index % options_.shard_count == options_.shard_index &&
        paths.insert(record.path).second) {
      disks.push_back({.path = record.path});
    }
  }
  for (const std::string& path : added_paths_) {
    if (paths.insert(path).second) disks.push_back({.path = path});
  }
  return disks;
}

Task<DiskRegistrar::OpenedDisk> DiskRegistrar::open_disk(DiskSpecification specification) {
  OpenedDisk disk{
      {.path = specification.path},
      co_await open_store_(specification, {shard_.cluster.id, shard_.cluster.extent_blocks})};
  if (!disk.store) {
    log_message(LogLevel::error, "cannot open disk: path={} cause={}", specification.path,
                disk.store.error().message);
    co_return disk;
  }
  BlockStore& store = **disk.store;
  const HealthSample health = store.get_device().get_health_sample();
  disk.registration.uuid = store.get_uuid();
  disk.registration.model = health.model;
  disk.registration.firmware =
      specification.firmware.empty() ? health.firmware : specification.firmware;
  disk.registration.capacity_bytes = store.get_usage().capacity_bytes;
  disk.registration.map_revision = store.get_map_revision();
  co_return disk;
}

/// Returns the id of each disk, or DiskId::none if it is not served.
Task<Result<std::vector<DiskId>>> DiskRegistrar::register_disks(std::vector<OpenedDisk> disks) {
  RegisterDisksRequest request{options_.server,      options_.rack,
                               options_.shard_index, options_.advertised_address,
                               shard_.instance,      shard_.cluster.id};
  for (const OpenedDisk& disk : disks) request.disks.push_back(disk.registration);
  const auto response = EVAC_CO_TRY(co_await call_until_answered(request));
  for (size_t index = 0; index < disks.size(); ++index) {
    const DiskId id = response.disks.at(index);
    if (!disks[index].store) continue;
    if (id == DiskId::none) {
      log_message(LogLevel::warning,
                  "disk was removed, or was absent when the map was reconciled; erase it to use "
                  "it again: path={}",
                  disks[index].registration.path);
      continue;
    }
    log_message(LogLevel::info, "serving disk: disk={} path={}", id,
                disks[index].registration.path);
    shard_.directory.add_locations({{id, options_.advertised_address}});
    shard_.disks.push_back(
        std::make_shared<HostedDisk>(id, std::move(*disks[index].store), response.start_revision));
    shard_.disks.back()->maintenance.spawn(maintain_disk(shard_, *shard_.disks.back()));
  }
  shard_.report_changed.notify_all();
  co_return response.disks;
}

/// True if the map records a disk of this server at `path` as offline.
Task<Result<bool>> DiskRegistrar::is_offline_path(std::string path) {
  const auto known = EVAC_CO_TRY(co_await call_until_answered(GetClusterRequest{options_.server}));
  co_return std::ranges::any_of(known.disks, [&](const DiskRecord& record) {
    return record.path == path && record.presence == DiskPresence::offline;
  });
}

Task<Result<AddDiskRequest::Response>> DiskRegistrar::add_disk(const AddDiskRequest& request) {
  if (!is_registered_) co_return make_error(ErrorCode::retry, "the server is still starting");
  std::vector<OpenedDisk> disks;
  disks.push_back(co_await open_disk({request.path, request.size_bytes}));
  if (!disks[0].store) {
    const Error error = disks[0].store.error();
    // An interrupted addition can have registered the path after this process listed its disks.
    // Registering the dead device marks that disk as failed, as it would at a start.
    if (error.code == ErrorCode::io_error && EVAC_CO_TRY(co_await is_offline_path(request.path))) {
      EVAC_CO_TRY(co_await register_disks(std::move(disks)));
    }
    co_return std::unexpected(error);
  }
  // If this instance ends before the answer arrives, the next one registers the disk.
  added_paths_.insert(request.path);
  const Result<std::vector<DiskId>> ids = co_await register_disks(std::move(disks));
  if (!ids || ids->at(0) == DiskId::none) added_paths_.erase(request.path);
  const DiskId id = EVAC_CO_TRY(ids).at(0);
  if (id == DiskId::none) {
    co_return make_error(ErrorCode::conflict,
                         "path={} holds a removed disk; erase it to add it again", request.path);
  }
  const std::shared_ptr<HostedDisk> disk = shard_.find_disk(id);
  co_await shard_.revision_advanced.wait_until(get_now() + kControllerTimeout,
                                               [&] { return disk->is_loaded; });
  co_return AddDiskRequest::Response{id};
}

Task<Result<EmptyResponse>> DiskRegistrar::probe_shard(const ProbeShardRequest& /*request*/) {
  const auto is_loaded = [](const auto& disk) { return disk->is_loaded; };
  if (is_registered_ && std::ranges::all_of(shard_.disks, is_loaded)) co_return EmptyResponse{};
  co_return make_error(ErrorCode::retry, "the server is still starting");
}

}  // namespace evac
