#include "map/volume_lineage.h"

#include "base/checksum.h"
#include "map/snapshot_lineage.h"

namespace evac {
namespace {

bool has_missed_revision(const VolumeOrigin& origin, Revision revision) {
  return revision > origin.revision && revision < origin.revision_base;
}

/// Returns the origin of the rebuild that has missed `revision`, or else that of the latest one.
auto& select_origin(auto& volume, Revision revision) {
  for (auto& origin : volume.rebuilds.earlier_origins) {
    if (has_missed_revision(origin, revision)) return origin;
  }
  return volume.rebuilds.origin;
}

bool has_other_access(const VolumeRecord& volume, const VolumeOrigin& origin,
                      const VolumeRecord& copy) {
  return compute_access_digest(copy) != origin.access_digest &&
         compute_access_digest(copy) != compute_access_digest(volume);
}

bool has_later_owner(const VolumeRecord& volume, const VolumeRecord& copy) {
  const Generation generation = get_owner_generation(copy);
  if (generation != get_owner_generation(volume)) return generation > get_owner_generation(volume);
  // A rebuilt copy can have missed the release of its owner, which keeps `last_claim`.
  return generation == copy.sessions.last_claim || !copy.has_owner();
}

}  // namespace

Generation get_owner_generation(const VolumeRecord& volume) {
  const Generation base{std::to_underlying(volume.rebuilds.origin.revision_base)};
  // The `last_claim` of a migrated record exceeds its generation.
  return base != Generation::none &&
                 (volume.sessions.last_claim == base || volume.generation == base)
             ? volume.rebuilds.preceding_claim
             : volume.sessions.last_claim;
}

uint32_t compute_access_digest(const VolumeRecord& volume) {
  Encoder encoder;
  encoder.encode(volume.name);
  encoder.encode(volume.holds_name());
  encoder.encode(volume.fences.owners);
  return compute_crc32c(to_bytes(encoder.body));
}

bool has_missed_change(const VolumeRecord& volume, const VolumeRecord& copy, Revision revision) {
  return copy.creation_id == volume.creation_id &&
         has_missed_revision(select_origin(volume, revision), revision);
}

void merge_missed_change(VolumeRecord& volume, const VolumeRecord& copy, Revision revision) {
  VolumeOrigin& origin = select_origin(volume, revision);
  // The rebuilt record has had all fences of `copy`, and an operator has lifted some since.
  const bool has_later_fences = volume.fences.removal_revision > origin.revision_base &&
                                copy.fences.addition_revision <= origin.revision;
  origin.revision = revision;
  merge_missed_snapshots(volume, copy, origin.revision_base);
  if (copy.reserved_bytes > 0 && volume.reserved_bytes == 0)
    volume.reserved_bytes = volume.size_bytes;
  if (copy.settings.revision > volume.settings.revision) volume.settings = copy.settings;
  if (has_later_owner(volume, copy)) {
    volume.rebuilds.preceding_claim = get_owner_generation(copy);
    volume.owner = copy.owner;
  }
  if (!has_other_access(volume, origin, copy)) return;
  const bool is_unchanged = compute_access_digest(volume) == origin.access_digest;
  // A fence that was lifted and repeated leaves the same digest, but a higher `last_claim`.
  const bool has_later_claim =
      Revision{std::to_underlying(volume.sessions.last_claim)} > origin.revision_base;
  if (is_unchanged && !has_later_claim && !has_later_fences) volume.fences.owners.clear();
  const bool has_later_name = is_unchanged || copy.name_revision > volume.name_revision;
  if (volume.name_revision < origin.revision_base && (has_later_name || copy.holds_name())) {
    if (has_later_name) volume.name = copy.name;
    volume.name_revision = std::max(volume.name_revision, copy.name_revision);
    volume.state = copy.holds_name() ? VolumeState::ready : VolumeState::trashed;
    volume.trash_time_left = copy.trash_time_left;
  }
  for (const std::string& owner : copy.fences.owners) {
    if (has_later_fences || std::ranges::count(volume.fences.owners, owner) > 0) continue;
    volume.fences.owners.push_back(owner);
  }
  if (!volume.holds_name() || std::ranges::count(volume.fences.owners, volume.owner) > 0) {
    volume.owner.clear();
  }
  origin.access_digest = compute_access_digest(copy);
}

void set_temporary_name(VolumeRecord& volume, std::string name) {
  const uint32_t digest = compute_access_digest(volume);
  volume.name = std::move(name);
  const auto update_origin = [&](VolumeOrigin& origin) {
    if (origin.access_digest == digest) origin.access_digest = compute_access_digest(volume);
  };
  update_origin(volume.rebuilds.origin);
  std::ranges::for_each(volume.rebuilds.earlier_origins, update_origin);
}

}  // namespace evac
