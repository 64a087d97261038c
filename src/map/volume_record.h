#pragma once

#include <tuple>

#include "base/disk_kind.h"
#include "base/time.h"
#include "map/format3_ownership.h"
#include "map/host_addresses.h"
#include "map/session_state.h"
#include "map/snapshot_records.h"
#include "map/volume_layers.h"

namespace evac {

enum class VolumeState : uint8_t { creating = 0, ready = 1, deleting = 2, trashed = 3 };

/// The writers that a volume has excluded.
struct VolumeFences {
  /// Evicted and displaced owners, which cannot write until an operator unfences them.
  std::vector<std::string> owners;
  /// Above the map's revision before the latest addition to `owners`, and before the latest
  /// removal.
  Revision addition_revision = Revision::none;
  Revision removal_revision = Revision::none;
  /// Servers that lag can still acknowledge the writes of a superseded or evicted writer. No other
  /// writer starts until a controller has ruled that out.
  bool is_unconfirmed = false;
};

/// The copy of a volume's record that a rebuild of the map has used.
struct VolumeOrigin {
  Revision revision = Revision::none;
  /// Of the rebuilt map.
  Revision revision_base = Revision::none;
  uint32_t access_digest = 0;
};

/// What map/volume_lineage.h needs to merge the changes that rebuilds of the map have missed.
struct VolumeRebuilds {
  /// Set if disks were missing in the latest rebuild.
  VolumeOrigin origin;
  /// The origins of the consecutive rebuilds with missing disks that precede `origin`.
  std::vector<VolumeOrigin> earlier_origins;
  /// The value of `sessions.last_claim` before the consecutive rebuilds that have raised it last.
  Generation preceding_claim = Generation::none;
};

/// The most requests and bytes a second that clients may send to a volume; 0 for no limit.
struct VolumeLimits {
  bool operator==(const VolumeLimits&) const = default;

  uint64_t iops = 0;
  uint64_t bytes_per_second = 0;
};

/// The attributes of a volume for which the latest change wins, also across rebuilds of the map.
struct VolumeSettings {
  static constexpr size_t kPositionalFieldCount = 3;

  /// The map's revision before the latest change.
  Revision revision = Revision::none;
  DiskClass disk_class;
  VolumeLimits limits;
  UnknownFields unknown_fields;
};

struct VolumeRecord {
  static constexpr size_t kPositionalFieldCount = 7;

  bool holds_name() const { return state <= VolumeState::ready; }
  /// Empty for a deleted volume. No certificate lists the empty name, so one for a reused name
  /// cannot reach that volume.
  std::string get_served_name() const { return holds_name() ? name : ""; }
  bool has_owner() const { return !owner.empty(); }
  /// Of an ordinary volume: false while a write of a lower generation than `generation` may be on
  /// only some replicas.
  bool is_settled() const { return settled_generation == generation; }

  VolumeId id = VolumeId::none;
  std::string name;
  uint64_t size_bytes = 0;
  bool is_shared = false;
  VolumeState state = VolumeState::creating;
  /// Identifies the request that created the volume, so that a retry of it succeeds.
  Uuid creation_id;
  /// For how much longer a leader must see the volume in the trash before it is purged.
  Duration trash_time_left{};
  /// The extents of a stripe group, and the consecutive blocks that each receives in turn. A volume
  /// with a width below 2 is not striped. Only VolumeLayout interprets them.
  uint32_t stripe_width = 0;
  uint32_t stripe_unit_blocks = 0;
  /// The volume's extents are 2^`extent_size_shift` times as large as ClusterRecord::extent_blocks.
  uint8_t extent_size_shift = 0;
  /// The bytes from offset 0 for which every disk of the volume holds space: 0 in a thin volume,
  /// and otherwise at least `size_bytes`.
  uint64_t reserved_bytes = 0;
  /// Raised by each rename, deletion and restore.
  Revision name_revision = Revision::none;
  /// A rebuild has found no record of the volume, so it is not served.
  bool is_layout_unknown = false;

  /// Replicas refuse the writes of lower generations.
  Generation generation = Generation::none;
  /// Every block whose version is below this generation is decided, and on its whole write set.
  Generation settled_generation = Generation::none;
  /// The only client that may write an ordinary volume, as "certificate name@host" or, without
  /// TLS, "host". Empty if there is none.
  std::string owner;
  /// Of the latest owner and the fenced ones, if they have several.
  std::vector<OwnerAddresses> owner_addresses;
  SessionState sessions;
  VolumeFences fences;
  VolumeLayers layers;
  SnapshotCatalog snapshots;
  std::optional<VolumeTransfer> transfer;
  MirrorState mirror;
  VolumeSettings settings;
  /// Identifies the announcement of a growth, or is Revision::none. The size rises only once every
  /// read quorum of the first extent knows of it.
  Revision growth_revision = Revision::none;

  VolumeRebuilds rebuilds;
  Format3Ownership format3;
  UnknownFields unknown_fields;

  /// The stored order. A new field, also of a member above, goes before `unknown_fields`.
  static auto tie_fields(auto& volume) {
    auto& old = volume.format3;
    return std::tie(
        volume.id, volume.name, volume.size_bytes, volume.is_shared, volume.state,
        volume.generation, volume.creation_id, volume.owner, volume.fences.owners, old.former_owner,
        volume.settled_generation, old.challenge_count, volume.trash_time_left, volume.stripe_width,
        volume.stripe_unit_blocks, volume.reserved_bytes, volume.name_revision,
        volume.is_layout_unknown, volume.rebuilds.origin, old.preceding_generation,
        volume.owner_addresses, old.unfinished_generation, old.earlier_unfinished_generation,
        volume.fences.is_unconfirmed, old.host_caches, old.withdrawn_claims,
        volume.rebuilds.earlier_origins, old.host_cache_history, volume.rebuilds.preceding_claim,
        volume.fences.addition_revision, volume.fences.removal_revision, volume.sessions,
        volume.layers, volume.extent_size_shift, volume.snapshots, volume.transfer, volume.mirror,
        volume.settings, volume.growth_revision, volume.unknown_fields);
  }
};

static_assert(
    std::tuple_size_v<decltype(VolumeRecord::tie_fields(std::declval<VolumeRecord&>()))> ==
        boost::pfr::tuple_size_v<VolumeRecord> + (boost::pfr::tuple_size_v<VolumeFences> - 1) +
            (boost::pfr::tuple_size_v<VolumeRebuilds> - 1) +
            (boost::pfr::tuple_size_v<Format3Ownership> - 1),
    "tie_fields must list every field");

/// Fails while `volume` is partial.
inline Result<void> check_complete(const VolumeRecord& volume) {
  if (!volume.transfer) return {};
  return make_error(ErrorCode::conflict,
                    "volume '{}' is partial: `{}` is running or was interrupted; let it finish, or "
                    "repeat it",
                    volume.name, volume.transfer->command);
}

/// Fails while `volume` is a secondary.
inline Result<void> check_not_secondary(const VolumeRecord& volume) {
  if (volume.mirror.role != MirrorRole::secondary) return {};
  return make_error(ErrorCode::conflict,
                    "volume '{}' is a secondary, which only its mirror changes; read its "
                    "snapshots, or run `evac mirror promote {}`",
                    volume.name, volume.mirror.target);
}

}  // namespace evac
