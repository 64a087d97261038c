#include "controller/recovery/map_writer.h"

#include "base/checksum.h"

namespace evac {
namespace {

/// Leaves room for kSequenceKey.
constexpr size_t kChangesPerTransaction = Transaction::kMaximumSize - 1;
constexpr size_t kConcurrentTransactions = 4;
constexpr size_t kBackupPartSize = kMiB;

struct BackupPart {
  /// Of the whole encoded backup.
  uint32_t checksum = 0;
  uint64_t size = 0;
  std::string bytes;
};

std::string make_backup_key(size_t offset) {
  return fmt::format("{}{:02x}", kBackupPrefix, offset / kBackupPartSize);
}

/// Divides `changes` into consecutive parts that each fit one transaction.
std::vector<std::span<const KeyValue>> divide_changes(std::span<const KeyValue> changes) {
  std::vector<std::span<const KeyValue>> parts;
  while (!changes.empty()) {
    size_t count = 1;
    for (size_t byte_count = changes[0].count_bytes();
         count < std::min(changes.size(), kChangesPerTransaction); ++count) {
      byte_count += changes[count].count_bytes();
      if (byte_count > Transaction::kBatchBytes) break;
    }
    parts.push_back(changes.first(count));
    changes = changes.subspan(count);
  }
  return parts;
}

Result<void> convert_conflict(const Result<Revision>& revision) {
  if (revision) return {};
  if (revision.error().code != ErrorCode::conflict) return std::unexpected(revision.error());
  return make_error(ErrorCode::retry, "the map has changed during the request");
}

/// Returns the keys that a rebuild deletes: all that describe disks, volumes or an earlier rebuild.
std::vector<KeyValue> list_deletions(const MapState& state) {
  std::vector<KeyValue> deletions;
  for (std::string& key : state.list_keys()) {
    if (key.starts_with(kPagePrefix) || key.starts_with(kVolumePrefix) ||
        key.starts_with(kDiskPrefix) || key.starts_with(kPurgePrefix) ||
        (key.starts_with(kEventPrefix) && state.get_events().at(key).kind == kRecoveryNoteKind)) {
      deletions.push_back({std::move(key)});
    }
  }
  // A controller that loads the map meanwhile needs consecutive disk ids for all its entries.
  const auto is_disk = [](const KeyValue& change) { return change.key.starts_with(kDiskPrefix); };
  const auto disks = std::ranges::partition(deletions, std::not_fn(is_disk));
  std::ranges::sort(disks, std::greater(), &KeyValue::key);
  return deletions;
}

/// Makes `transaction`, which stores a volume, conflict with every other one that takes a name.
Result<void> reserve_name_and_id(const MapState& state, Transaction& transaction) {
  const auto volume = EVAC_TRY(decode_record<VolumeRecord>(*transaction.changes.front().value));
  const VolumeRecord* namesake = state.find_volume(volume.name);
  if (volume.holds_name() && namesake != nullptr && namesake->id != volume.id) {
    return make_error(ErrorCode::retry, "volume '{}' was created during the request", volume.name);
  }
  add_guarded_change(
      transaction, state,
      encode_record(kVolumeCounterKey, std::max(volume.id, state.get_last_volume_id())));
  return {};
}

}  // namespace

Task<Result<void>> commit_rebuild(MapCache& cache, MapPlan plan, Revision cluster_revision) {
  // Rewriting the cluster record excludes the remaining transactions of any earlier attempt.
  Transaction::Condition lock{std::string(kClusterKey), cluster_revision};
  const ClusterRecord recovering = *cache.get_state().get_cluster();
  const auto make_transaction = [&](std::span<const KeyValue> changes) {
    Transaction transaction{{lock}, {changes.begin(), changes.end()}};
    transaction.changes.push_back(encode_record(kSequenceKey, get_random().draw_uuid()));
    return transaction;
  };
  const KeyValue lock_change = encode_record(kClusterKey, recovering);
  const auto renew_lock = [&]() -> Task<Result<void>> {
    const auto revision = co_await cache.commit_unchecked(make_transaction({&lock_change, 1}));
    if (revision) lock.revision = *revision;
    co_return convert_conflict(revision);
  };
  const auto commit_changes = [&](std::span<const KeyValue> changes, size_t concurrency) {
    const std::vector parts = divide_changes(changes);
    return run_concurrently(parts.size(), concurrency,
                            [&, parts](size_t index) -> Task<Result<void>> {
                              co_return convert_conflict(
                                  co_await cache.commit_unchecked(make_transaction(parts[index])));
                            });
  };

  EVAC_CO_TRY(co_await renew_lock());
  const std::vector<KeyValue> deletions = list_deletions(cache.get_state());
  EVAC_CO_TRY(co_await commit_changes(deletions, 1));
  // A delayed duplicate of a deletion must not follow the new records.
  EVAC_CO_TRY(co_await renew_lock());
  EVAC_CO_TRY(co_await commit_changes(plan.records, 1));
  EVAC_CO_TRY(co_await commit_changes(plan.pages, kConcurrentTransactions));
  EVAC_CO_TRY(co_await commit_changes(plan.volumes, kConcurrentTransactions));

  // The leader's cluster time can be that of another history than the locks on the disks.
  std::vector<KeyValue> last_changes = {encode_record(kClusterKey, plan.cluster),
                                        {std::string(kLeaderKey)},
                                        encode_timeline(get_random().draw_uuid())};
  for (size_t offset = 0; cache.get_state().find_stored_value(make_backup_key(offset)) != nullptr;
       offset += kBackupPartSize) {
    last_changes.push_back({make_backup_key(offset)});
  }
  co_return co_await commit_changes(last_changes, 1);
}

Task<Result<void>> commit_completion(MapCache& cache, MapPlan plan) {
  // Moves change pages all the time, so small transactions let each attempt make progress.
  constexpr size_t kPagesPerCompletion = 16;
  const MapState& state = cache.get_state();
  std::vector<Transaction> transactions;
  for (std::vector<KeyValue>* changes :
       {&plan.records, &plan.loss_events, &plan.pages, &plan.volumes, &plan.reconciled_disks}) {
    for (size_t index = 0; KeyValue & change : *changes) {
      if (changes != &plan.pages || index++ % kPagesPerCompletion == 0) transactions.emplace_back();
      // A page must not follow the purge of its volume.
      if (changes == &plan.pages) {
        transactions.back().conditions.push_back(
            state.make_condition(make_volume_key(parse_page_key(change.key)->volume)));
      }
      add_guarded_change(transactions.back(), state, std::move(change));
    }
  }
  for (Transaction& transaction : transactions) {
    if (transaction.changes.front().key.starts_with(kVolumePrefix)) {
      EVAC_CO_TRY(reserve_name_and_id(state, transaction));
    }
    EVAC_CO_TRY(convert_conflict(co_await cache.commit(std::move(transaction))));
  }
  if (plan.needs_repetition) co_return make_error(ErrorCode::retry, "the map is being completed");
  co_return {};
}

Task<Result<void>> store_backup(MapCache& cache, const MapBackup& backup) {
  const std::string bytes = encode_value(backup);
  const uint32_t checksum = compute_crc32c(to_bytes(bytes));
  const Transaction::Condition is_recovering = cache.get_state().make_condition(kClusterKey);
  for (size_t offset = 0; offset < bytes.size(); offset += kBackupPartSize) {
    const BackupPart part{checksum, bytes.size(), bytes.substr(offset, kBackupPartSize)};
    Transaction transaction{{is_recovering}, {encode_record(make_backup_key(offset), part)}};
    EVAC_CO_TRY(convert_conflict(co_await cache.commit_unchecked(std::move(transaction))));
  }
  co_return {};
}

std::optional<MapBackup> load_backup(const MapState& state) {
  std::string bytes;
  for (size_t offset = 0;; offset += kBackupPartSize) {
    const std::string* value = state.find_stored_value(make_backup_key(offset));
    if (value == nullptr) return std::nullopt;
    const BackupPart part = decode_record<BackupPart>(*value).value_or(BackupPart());
    bytes += part.bytes;
    if (bytes.size() < part.size) continue;
    if (compute_crc32c(to_bytes(bytes)) != part.checksum) return std::nullopt;
    Result<MapBackup> backup = decode_value<MapBackup>(bytes);
    if (backup) std::ranges::for_each(backup->volumes, migrate_volume_ownership);
    if (backup && backup->cluster.id == state.get_cluster()->id) return *backup;
    return std::nullopt;
  }
}

}  // namespace evac
