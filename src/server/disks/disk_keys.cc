#include "server/disks/disk_keys.h"

#include "base/log.h"
#include "keys/cipher.h"

namespace evac {
namespace {

/// An emptied controller has the keys again after this long.
constexpr Duration kExchangeInterval = 2s;
constexpr Duration kUrgentExchangeInterval = 50ms;
constexpr Duration kKeyTimeout = 3s;

}  // namespace

Uuid get_key_id(const store::Superblock& superblock) {
  return superblock.key_slots.empty() ? Uuid() : superblock.key_slots.back().key_id;
}

void DiskKeys::start(const std::vector<DiskRecord>& records) {
  for (const DiskRecord& record : records) recorded_key_ids_[record.id] = record.key_id;
  for (RpcClient* controller : shard_.controllers.get_connections())
    tasks_.spawn(exchange_keys(*controller));
  tasks_.spawn(maintain_key_slots());
}

Task<std::optional<ClusterKey>> DiskKeys::wait_for_key(
    std::function<std::optional<ClusterKey>()> find_key) {
  co_await ring_.merge_keys({});
  ++waiter_count_;
  const ScopeExit stop_waiting([&] { --waiter_count_; });
  if (!find_key()) exchange_requested_.notify_all();
  co_await exchange_ended_.wait_until(get_now() + kKeyTimeout,
                                      [&] { return find_key().has_value(); });
  co_return find_key();
}

Task<Result<ClusterKey>> DiskKeys::wait_for_current_key() {
  needs_first_key_ = true;
  if (auto key = co_await wait_for_key(
          [&] { return ring_.find_current_key(shard_.view.get_cluster().id); }))
    co_return *key;
  co_return make_error(ErrorCode::retry,
                       "a new disk needs a cluster key that three controllers or three storage "
                       "servers have stored; start or upgrade them");
}

Task<Result<std::string>> DiskKeys::unlock_disk(store::Superblock superblock) {
  const auto find_key = [&]() -> std::optional<ClusterKey> {
    for (const store::KeySlot& slot : superblock.key_slots) {
      if (auto key = ring_.find_key(slot.key_id)) return key;
    }
    return std::nullopt;
  };
  const std::optional<ClusterKey> key = co_await wait_for_key(find_key);
  if (!key) {
    co_return make_error(ErrorCode::permission_denied,
                         "the disk is encrypted with the cluster key key_id={}, which neither this "
                         "server nor a controller has; put a backup of the file {} into the data "
                         "directory of one of them, and restart it",
                         get_key_id(superblock), kKeyFileName);
  }
  const auto slot =
      std::ranges::find(superblock.key_slots, key->description.id, &store::KeySlot::key_id);
  co_return unwrap_key(key->secret, slot->wrapped_key);
}

/// Shards ask the first controller that answers, and only after all have been asked for an existing
/// key. A second key, after a partition, is harmless.
bool DiskKeys::should_create_key(const RpcClient& controller) const {
  if (!needs_first_key_ || exchange_results_.size() < shard_.controllers.get_connections().size())
    return false;
  const auto first =
      std::ranges::find_if(exchange_results_, [](const auto& result) { return result.second; });
  return first != exchange_results_.end() && first->first == controller.get_address();
}

Task<void> DiskKeys::exchange_keys(RpcClient& controller) {
  co_await ring_.merge_keys({});
  while (true) {
    const std::vector<Uuid> cluster_ids = shard_.view.get_cluster().list_ids();
    const KeyFileReport file = ring_.describe_file();
    ExchangeKeysRequest request{cluster_ids, ring_.list_keys(cluster_ids),
                                should_create_key(controller), file};
    if (certificates_ != nullptr) {
      request.revocation_digest = certificates_->get_revocation_digest();
      request.position = shard_.view.get_position();
    }
    const auto response = co_await controller.call(request);
    if (response) co_await ring_.merge_keys(response->keys);
    exchange_results_[controller.get_address()] = response.has_value();
    exchange_ended_.notify_all();
    const bool is_urgent = waiter_count_ > 0 || ring_.describe_file().key_ids != file.key_ids;
    co_await exchange_requested_.wait_for(is_urgent ? kUrgentExchangeInterval : kExchangeInterval);
  }
}

Task<void> DiskKeys::maintain_key_slots() {
  std::set<DiskId> updating_disks;
  const auto update_disk = [&](std::shared_ptr<HostedDisk> disk) -> Task<void> {
    if (const Result<void> result = co_await update_key_slots(*disk); !result) {
      log_message(LogLevel::warning, "cannot change or record the cluster key: disk={} cause={}",
                  disk->id, result.error().message);
    }
    updating_disks.erase(disk->id);
  };
  for (TaskScope updates;;) {
    co_await sleep_for(kExchangeInterval);
    for (const std::shared_ptr<HostedDisk>& disk : shard_.disks.get_hosted_disks()) {
      if (disk->is_serving() && disk->store->get_superblock().is_encrypted() &&
          updating_disks.insert(disk->id).second) {
        updates.spawn(update_disk(disk));
      }
    }
  }
}

Task<Result<void>> DiskKeys::update_key_slots(HostedDisk& disk) {
  const store::Superblock superblock = disk.store->get_superblock();
  const std::optional<ClusterKey> current = ring_.find_current_key(shard_.view.get_cluster().id);
  store::KeySlot slot = superblock.key_slots.back();
  if (current && current->description.id != slot.key_id) {
    slot = {current->description.id,
            wrap_key(current->secret, EVAC_CO_TRY(co_await unlock_disk(superblock)))};
    EVAC_CO_TRY(co_await disk.store->write_key_slots({superblock.key_slots.back(), slot}));
  }
  if (disk.store->get_superblock().key_slots.size() > 1) {
    EVAC_CO_TRY(co_await disk.store->write_key_slots({slot}));
  }
  if (recorded_key_ids_[disk.id] != slot.key_id) {
    EVAC_CO_TRY(co_await shard_.controllers.call(
        RecordDiskKeyRequest{disk.id, shard_.instance, slot.key_id}));
    recorded_key_ids_[disk.id] = slot.key_id;
  }
  co_return {};
}

}  // namespace evac
