#include "server/disks/disk_opener.h"

#include "disk/engine/erasure.h"
#include "disk/engine/log/write_log.h"
#include "keys/cipher.h"
#include "server/disks/controller_call.h"
#include "server/disks/device_inspector.h"
#include "server/disks/drive_claim.h"
#include "server/migration/disk_checker.h"
#include "server/relocation_mark.h"

namespace evac {
namespace {

/// Lists the paths at which the server has had a disk. The map forgets a path when its disk moves.
constexpr const char* kPathFileName = "disk-paths";

bool has_path(const std::vector<DiskRecord>& records, const std::string& path) {
  return std::ranges::count(records, path, &DiskRecord::path) > 0;
}

/// True if the latest disk on the drive was plaintext, and its removal has not erased it. The path
/// identifies a drive whose serial number is unknown.
bool may_hold_plaintext(const GetClusterRequest::Response& records, const std::string& path,
                        const std::string& serial) {
  const DiskRecord* latest = nullptr;
  for (const std::vector<DiskRecord>* disks : {&records.disks, &records.removed_disks}) {
    for (const DiskRecord& disk : *disks) {
      const bool is_same_drive =
          serial.empty() || disk.serial.empty() ? disk.path == path : disk.serial == serial;
      if (is_same_drive && (latest == nullptr || disk.id > latest->id)) latest = &disk;
    }
  }
  return latest != nullptr && !latest->is_encrypted() &&
         (latest->presence != DiskPresence::removed || !latest->is_drain_recorded);
}

Result<void> check_device_role(const DiskSpecification& specification,
                               const store::Superblock& superblock) {
  if (superblock.is_log_device() == specification.is_log_device) return {};
  return make_error(ErrorCode::invalid_argument, "the device is formatted as {}",
                    superblock.is_log_device() ? "a flash device, not as a data disk"
                                               : "a data disk, not as a flash device");
}

}  // namespace

bool is_disk_absent(const Error& error) {
  return error.code == ErrorCode::not_found || error.code == ErrorCode::io_error ||
         error.code == ErrorCode::corrupt || error.code == ErrorCode::already_exists;
}

ShardIdentity DiskOpener::get_identity() const {
  return {options_.server, options_.shard_index, options_.advertised_address, shard_.instance};
}

bool DiskOpener::is_awaited_host(Uuid device) const {
  const ClusterRecord& cluster = shard_.view.get_cluster();
  return cluster.is_recovering && context_.write_log != nullptr &&
         std::ranges::any_of(cluster.list_ids(), [&](Uuid cluster_id) {
           return context_.write_log->is_host_missing(device, cluster_id);
         });
}

const DiskRecord* DiskOpener::find_record(Uuid uuid) const {
  const auto found = std::ranges::find(records_.disks, uuid, &DiskRecord::uuid);
  return found != records_.disks.end() ? &*found : nullptr;
}

Task<Result<void>> DiskOpener::load_records() {
  records_ = EVAC_CO_TRY(
      co_await call_until_answered(shard_.controllers, GetClusterRequest{options_.server}));
  if (context_.write_log == nullptr) co_return {};
  // A removed disk never opens again, so no ring needs to keep its frames.
  for (const DiskRecord& record : records_.removed_disks) {
    context_.write_log->set_streams(record.uuid, {});
  }
  std::vector<Uuid> logging_disks;
  for (const DiskRecord& record : records_.disks) {
    if (record.can_log_writes()) logging_disks.push_back(record.uuid);
  }
  context_.write_log->add_disks(logging_disks);
  co_return {};
}

Task<Result<void>> DiskOpener::join_cluster() {
  while (true) {
    EVAC_CO_TRY(co_await load_records());
    shard_.view.join_cluster(records_.cluster);
    if (!records_.cluster.is_upgrade_pending()) break;
    co_await check_disks_until_upgrade(shard_, context_, options_, records_.disks);
  }
  // The connections to the controllers stay unbound, since heartbeats carry the id themselves.
  shard_.connections.bind_new_clients(shard_.view.get_cluster().id);
  EVAC_CO_TRY(
      co_await call_until_answered(shard_.controllers, CheckIdentityRequest{get_identity()}));
  keys_.start(records_.disks);
  co_return {};
}

Task<Result<void>> DiskOpener::verify_server_name() {
  std::vector<DiskRecord> records = records_.disks;
  std::erase_if(records, std::mem_fn(&DiskRecord::is_lost));
  const auto is_own = [&](const DiskRecord& record) {
    return get_identity().has_server_address(record) || context_.survey.has_found_disk(record.uuid);
  };
  const auto is_other_server = [&] {
    return !records.empty() && !shard_.view.get_cluster().is_recovering &&
           std::ranges::none_of(records, is_own);
  };
  if (is_other_server()) co_await context_.survey.wait_for_all_paths();
  if (is_other_server()) {
    co_return make_error(
        ErrorCode::already_exists,
        "another server with name={} is registered at address={}, and none of its disks is here; "
        "give each server its own name, or confirm their loss with `evac disk fail`",
        options_.server, records.front().address);
  }
  is_name_verified_ = true;
  name_verified_.notify_all();
  co_return {};
}

Task<Result<std::unique_ptr<BlockStore>>> DiskOpener::open_disk(DiskSpecification specification,
                                                                bool is_added) {
  const std::string& path = specification.path;
  IdentifiedDevice disk = EVAC_CO_TRY(co_await survey_path(specification));
  int32_t unlocking_count = disk.superblock ? 1 : 0;
  context_.survey.add_unlocking_disks(unlocking_count);
  const auto end_unlocking = [&] {
    context_.survey.add_unlocking_disks(-std::exchange(unlocking_count, 0));
  };
  const ScopeExit end_on_error(end_unlocking);
  while (!is_name_verified_) co_await name_verified_.wait();
  bool is_relocated = false;
  if (disk.superblock) {
    // Device names can change between boots, so only an addition is refused.
    if (const Result<void> role = check_device_role(specification, *disk.superblock); !role) {
      if (is_added) co_return std::unexpected(role.error());
      log_message(LogLevel::warning, "{}, and keeps that role: path={}", role.error().message,
                  path);
    }
    // A drive that was reset or plugged in again can have another path.
    if (const DiskRecord* record = find_record(disk.superblock->uuid);
        is_added && record != nullptr && record->is_lost()) {
      context_.survey.release_closed_disk(record->uuid);
    }
    is_relocated =
        EVAC_CO_TRY(co_await check_disk_identity(path, *disk.superblock, disk.is_awaited));
  } else {
    if (!is_added) EVAC_CO_TRY(co_await check_first_use(specification, disk.device != nullptr));
    EVAC_CO_TRY(co_await format_device(specification, is_added, disk));
  }
  if (const auto paths = co_await update_used_paths(path); !paths) {
    log_message(LogLevel::warning, "cannot record the path of a disk: cause={}",
                paths.error().message);
  }
  StoreOptions options{disk.superblock->cluster_id, shard_.view.get_cluster().extent_blocks};
  options.write_log = context_.write_log;
  if (disk.superblock->is_encrypted())
    options.disk_key = EVAC_CO_TRY(co_await keys_.unlock_disk(*disk.superblock));
  end_unlocking();
  auto store = EVAC_CO_TRY(co_await context_.open_store(path, std::move(disk.device), options));
  // The device can be an outdated copy, so its blocks prove nothing until a peer confirms them.
  if (is_relocated && !store->is_relocated()) {
    // The empty mark proves no snapshot.
    EVAC_CO_TRY(store->get_records().put_record(std::string(kRelocatedKey),
                                                encode_relocation_mark(*store).value_or("")));
    EVAC_CO_TRY(co_await store->get_records().commit_records());
  }
  co_return store;
}

Task<Result<DiskOpener::IdentifiedDevice>> DiskOpener::identify_device(
    DiskSpecification specification) {
  const auto detect_hang = [&]() -> Task<void> {
    co_await sleep_for(kIdentificationTimeout);
    hung_paths_.insert(specification.path);
    log_message(
        LogLevel::error,
        "disk hangs while opening, and stays offline until it answers: path={} timeout={:.0f}s",
        specification.path, to_seconds(kIdentificationTimeout));
  };
  const ScopeExit end_hang([&] { hung_paths_.erase(specification.path); });
  TaskScope detection;
  // A new file takes as long as it takes to write it.
  if (specification.size_bytes == 0) detection.spawn(detect_hang());
  IdentifiedDevice disk{EVAC_CO_TRY(co_await context_.open_device(specification))};
  disk.superblock = EVAC_CO_TRY(co_await store::read_superblock(*disk.device));
  co_return disk;
}

Task<Result<DiskOpener::IdentifiedDevice>> DiskOpener::survey_path(
    DiskSpecification specification) {
  const std::string& path = specification.path;
  const bool can_create = std::exchange(specification.size_bytes, 0) > 0;
  Result<IdentifiedDevice> disk = co_await identify_device(specification);
  if (!disk && !is_disk_absent(disk.error())) {
    context_.survey.record_unknown_contents(path);
    co_return disk;
  }
  std::optional<Uuid> uuid;
  foreign_disks_.erase(path);
  if (disk && disk->superblock) {
    const store::Superblock& superblock = *disk->superblock;
    uuid = superblock.uuid;
    const DiskRecord* record = find_record(*uuid);
    // The map can be lost, or record the disk at another server.
    if (record == nullptr && context_.write_log != nullptr && !superblock.is_log_device()) {
      context_.write_log->add_disks({*uuid});
    }
    // Of two copies of a disk, the one at the recorded path is the original.
    if (record != nullptr && record->path == path) context_.survey.claim_disk(*uuid, path);
    disk->is_awaited = is_awaited_host(*uuid);
    if (!shard_.view.get_cluster().has_id(superblock.cluster_id) && !disk->is_awaited) {
      foreign_disks_[path] = superblock;
    }
  }
  context_.survey.record_contents(path, uuid);
  if (!disk && disk.error().code == ErrorCode::not_found && can_create)
    co_return IdentifiedDevice{};
  co_return disk;
}

Task<Result<bool>> DiskOpener::check_disk_identity(std::string path, store::Superblock superblock,
                                                   bool is_awaited) {
  if (!shard_.view.get_cluster().has_id(superblock.cluster_id) && !is_awaited) {
    co_return make_error(ErrorCode::not_found, "the disk belongs to cluster_id={}, not to {}",
                         superblock.cluster_id, shard_.view.get_cluster().id);
  }
  const DiskRecord* record = find_record(superblock.uuid);
  if (record != nullptr && record->path != path) co_await context_.survey.wait_for_all_paths();
  CheckIdentityRequest::Response identity;
  if (record == nullptr) {
    CheckIdentityRequest request{get_identity(), superblock.uuid};
    if (context_.inspector != nullptr)
      request.serial = (co_await context_.inspector->read_label(path)).serial;
    identity = EVAC_CO_TRY(co_await call_until_answered(shard_.controllers, request));
  }
  if (!identity.claiming_server.empty()) {
    co_return make_error(ErrorCode::retry, "server={} has just formatted the device",
                         identity.claiming_server);
  }
  if (identity.is_disk_removed) {
    co_return make_error(ErrorCode::already_exists,
                         "the device holds a removed disk; overwrite its first and last MiB with "
                         "zeros to add it again");
  }
  if (const std::string other = context_.survey.claim_disk(superblock.uuid, path); other != path) {
    co_return make_error(ErrorCode::already_exists,
                         "the device is a copy of the disk at path={} of the same server", other);
  }
  co_return identity.is_disk_relocated;
}

/// A missing file is nobody else's, so it is created again unless its disk was removed.
Task<Result<void>> DiskOpener::check_first_use(DiskSpecification specification, bool has_device) {
  const std::string& path = specification.path;
  const bool is_recorded = has_path(records_.disks, path);
  bool is_first_use = is_recorded ? !has_device : !has_path(records_.removed_disks, path);
  if (is_first_use && has_device) {
    is_first_use = std::ranges::count(EVAC_CO_TRY(co_await update_used_paths({})), path) == 0;
  }
  if (is_first_use) co_return {};
  co_return make_error(ErrorCode::not_found,
                       "the path held a disk and is now {}; only `evac {} add` formats it again",
                       has_device ? "blank" : "missing",
                       specification.is_log_device ? "flash" : "disk");
}

Task<Result<void>> DiskOpener::format_device(DiskSpecification specification, bool is_added,
                                             IdentifiedDevice& disk) {
  std::optional<ClusterKey> cluster_key;
  if (options_.encrypts_new_disks) cluster_key = EVAC_CO_TRY(co_await keys_.wait_for_current_key());
  std::optional<std::string> locked_key;
  std::optional<CheckIdentityRequest> claim;
  const ScopeExit unlock([&] {
    if (locked_key) context_.survey.end_formatting(*locked_key);
  });
  DriveLabel label;
  TaskScope claim_renewal;
  if (disk.device) {
    // Since it was found blank, the drive can have been formatted through another path.
    if (context_.inspector != nullptr)
      label = co_await context_.inspector->read_label(specification.path);
    const std::string key = fmt::format("serial='{}' size_bytes={}", label.serial,
                                        disk.device->get_properties().size_bytes);
    for (const TimePoint deadline = get_now() + kIdentificationTimeout;; co_await sleep_for(10ms)) {
      const std::optional<std::string> other =
          context_.survey.start_formatting(key, specification.path);
      if (!other) break;
      if (get_now() < deadline) continue;
      co_return make_error(ErrorCode::retry,
                           "path={} is still being formatted, and can be the same drive, because "
                           "it also has {}; detach it if it hangs",
                           *other, key);
    }
    locked_key = key;
    // Drives without a serial number can all have one key. They would delay the start of a large
    // cluster, and a hung one must not keep its claim.
    if (is_added || !label.serial.empty()) {
      claim = {get_identity(), get_random().draw_uuid(), label.serial, DriveClaim{key}};
      EVAC_CO_TRY(co_await claim_drive(shard_.controllers, *claim, kIdentificationTimeout));
      if (!label.serial.empty()) claim_renewal.spawn(renew_drive_claim(shard_.controllers, *claim));
    }
    disk.superblock = EVAC_CO_TRY(co_await store::read_superblock(*disk.device));
  } else {
    disk = EVAC_CO_TRY(co_await identify_device(specification));
  }
  const DeviceProperties& properties = disk.device->get_properties();
  if (claim && (disk.superblock || properties.is_host_managed))
    co_await release_drive_claim(shard_.controllers, *claim);
  if (disk.superblock)
    co_return make_error(ErrorCode::retry, "a disk has just appeared at the path");
  if (properties.is_host_managed) {
    co_return make_error(ErrorCode::not_found,
                         "the device has host-managed zones, which accept no random writes");
  }
  store::Superblock& superblock = disk.superblock.emplace(
      store::make_superblock(shard_.view.get_cluster().id, shard_.view.get_cluster().extent_blocks,
                             properties.size_bytes));
  if (claim) superblock.uuid = *claim->disk;
  if (specification.is_log_device) superblock.required_features |= store::kLogDeviceFeature;
  if (cluster_key && !properties.is_compact) {
    if (locked_key && may_hold_plaintext(records_, specification.path, label.serial)) {
      log_message(LogLevel::info, "erasing the plaintext of a former disk: path={} size_bytes={}",
                  specification.path, properties.size_bytes);
      EVAC_CO_TRY(co_await store::erase_blank_device(*disk.device));
    }
    const std::string disk_key = Runtime::get_current().draw_secret(kDiskKeySize);
    superblock.required_features |= store::kEncryptionFeature;
    superblock.key_slots = {{cluster_key->description.id, wrap_key(cluster_key->secret, disk_key)}};
  }
  context_.survey.record_contents(specification.path, superblock.uuid);
  context_.survey.claim_disk(superblock.uuid, specification.path);
  log_message(LogLevel::info, "formatting disk: path={} is_encrypted={}", specification.path,
              superblock.is_encrypted());
  co_return co_await format_disk(*disk.device, superblock);
}

Task<Result<std::vector<std::string>>> DiskOpener::update_used_paths(
    std::optional<std::string> added_path) {
  using Paths = std::vector<std::string>;
  const auto update = [added_path](const std::string& content) -> Result<std::string> {
    Paths paths = content.empty() ? Paths() : EVAC_TRY(decode_value<Paths>(content));
    if (added_path && std::ranges::count(paths, *added_path) == 0) paths.push_back(*added_path);
    return encode_value(paths);
  };
  const auto content = co_await context_.state_directory.update_file(kPathFileName, update);
  // A fault of the state directory is none of the drive, so the opening is repeated.
  if (!content) co_return make_error(ErrorCode::unavailable, "{}", content.error().message);
  co_return decode_value<Paths>(*content);
}

Task<std::vector<DiskRecord>> DiskOpener::list_possibly_moved_disks(std::string path,
                                                                    std::optional<Uuid> uuid) {
  std::vector<DiskRecord> records;
  for (const DiskRecord& record : std::vector(records_.disks)) {
    if (record.path != path || record.is_lost() || record.uuid == uuid) continue;
    co_await context_.survey.wait_for_all_paths();
    if (context_.survey.may_hold_disk(record.uuid, path)) records.push_back(record);
  }
  co_return records;
}

std::optional<DiskId> DiskOpener::find_served_disk(const DiskSpecification& specification) const {
  for (const DiskRecord& record : records_.disks) {
    if (record.is_online() && !record.is_slow && record.path == specification.path &&
        record.is_log_device == specification.is_log_device &&
        context_.survey.is_open(record.uuid, record.path)) {
      return record.id;
    }
  }
  return std::nullopt;
}

bool DiskOpener::is_path_vacated(const std::string& path) const {
  return has_path(records_.removed_disks, path) && !has_path(records_.disks, path) &&
         !foreign_disks_.contains(path);
}

std::optional<ForeignDisk> DiskOpener::find_foreign_disk(const std::string& path) const {
  const auto found = foreign_disks_.find(path);
  if (found == foreign_disks_.end()) return std::nullopt;
  return ForeignDisk{found->second.cluster_id, found->second.extent_blocks};
}

bool DiskOpener::has_awaited_foreign_disk() const {
  return std::ranges::any_of(foreign_disks_,
                             [&](const auto& disk) { return is_awaited_host(disk.second.uuid); });
}

}  // namespace evac
