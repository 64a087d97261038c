#include "tools/backup/backup_base.h"

#include <ranges>

#include "tools/backup/backup_reader.h"

namespace evac {
namespace {

Result<std::vector<BackupManifest>> list_full_backups(const std::filesystem::path& directory) {
  std::vector<BackupManifest> manifests;
  for (const std::filesystem::path& path : EVAC_TRY(list_backup_paths(directory))) {
    Result<BackupManifest> manifest = load_manifest(path);
    if (!manifest || manifest->base_uuid) continue;
    manifest->checksums = {};
    manifests.push_back(*std::move(manifest));
  }
  return manifests;
}

}  // namespace

bool may_belong_to_mirror(const BackupManifest& backup, const VolumeRecord& volume) {
  return (backup.has_mirror_role || !volume.mirror.target.empty()) && backup.volume == volume.name;
}

Result<uint64_t> find_chain_generation(const std::filesystem::path& directory,
                                       const std::function<bool(const BackupManifest&)>& filter) {
  uint64_t generation = 0;
  for (const BackupManifest& full : EVAC_TRY(list_full_backups(directory))) {
    if (!filter || filter(full))
      generation = std::max(generation, full.chain_generation.value_or(0));
  }
  return generation;
}

Result<BackupBase> choose_backup_base(const std::filesystem::path& directory,
                                      const VolumeRecord& volume,
                                      std::span<const SnapshotRecord> snapshots,
                                      std::span<const SnapshotRecord> candidates) {
  const auto find_limit = [&](const BackupManifest& manifest) {
    const auto found = std::ranges::find(snapshots, manifest.uuid, &SnapshotRecord::uuid);
    return found != snapshots.end() ? std::optional(found->limit) : std::nullopt;
  };
  // The operator deletes the files that precede a full backup.
  const auto ends_chain = [&](const BackupManifest& full, const BackupManifest& root) {
    const std::optional<Layer> limit = find_limit(full);
    const Uuid id = full.volume_creation_id;
    const bool has_same_volume = id != Uuid()
                                     ? id == volume.creation_id || id == root.volume_creation_id
                                     : full.volume == volume.name || full.volume == root.volume;
    const bool is_relevant = limit ? *limit <= candidates.back().limit
                                   : has_same_volume || may_belong_to_mirror(full, volume);
    if (!is_relevant || full.uuid == root.uuid) return false;
    const uint64_t root_generation = root.chain_generation.value_or(0);
    if (full.chain_generation && *full.chain_generation != root_generation)
      return *full.chain_generation > root_generation;
    const std::optional<Layer> root_limit = find_limit(root);
    return limit && root_limit ? *limit > *root_limit : full.creation_time >= root.creation_time;
  };
  BackupBase base;
  std::optional<std::vector<BackupManifest>> full_backups;
  for (const SnapshotRecord& snapshot : std::views::reverse(candidates)) {
    const std::filesystem::path path = directory / make_backup_name(snapshot.uuid);
    if (std::error_code absence; !std::filesystem::exists(path, absence)) continue;
    const Result<std::vector<BackupFile>> chain = load_backup_chain(path);
    if (!chain) {
      base.warnings.push_back(
          fmt::format("not using {} as the base: {}", path.string(), chain.error().message));
      continue;
    }
    if (!full_backups) full_backups = EVAC_TRY(list_full_backups(directory));
    if (std::ranges::any_of(*full_backups, [&](const BackupManifest& full) {
          return ends_chain(full, chain->back().manifest);
        })) {
      continue;
    }
    if (chain->size() < kMaximumBackupChainLength) {
      base.uuid = snapshot.uuid;
    } else {
      base.warnings.push_back(fmt::format("the chain of {} has reached the maximum of {} files",
                                          path.string(), kMaximumBackupChainLength));
    }
    break;
  }
  return base;
}

}  // namespace evac
