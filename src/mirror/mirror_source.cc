#include "mirror/mirror_source.h"

#include <ranges>

#include "map/snapshots.h"

namespace evac {
namespace {

/// A pull that fails starts again, so it waits out a short outage.
constexpr Duration kSourceIoTimeout = 2min;

/// Returns the newest set that is ready on all of `volumes`, and for which `is_accepted` holds.
std::optional<SnapshotSet> find_newest_set(
    std::span<const VolumeRecord> volumes,
    const std::function<bool(const SnapshotSet&)>& is_accepted) {
  const SnapshotSet candidates = list_ready_snapshots(volumes.front());
  for (const SnapshotRecord& candidate : std::views::reverse(candidates)) {
    SnapshotSet set;
    for (const VolumeRecord& volume : volumes) {
      // See compute_snapshot_uuid.
      const Result<SnapshotRecord> snapshot = find_ready_snapshot(volume, candidate.name);
      if (snapshot && snapshot->uuid.high == candidate.uuid.high) set.push_back(*snapshot);
    }
    if (set.size() == volumes.size() && is_accepted(set)) return set;
  }
  return std::nullopt;
}

}  // namespace

std::optional<SnapshotSet> find_current_set(std::span<const VolumeRecord> sources) {
  SnapshotSet set;
  for (const VolumeRecord& volume : sources) {
    if (volume.mirror.role == MirrorRole::primary) break;
    const Result<SnapshotRecord> snapshot =
        find_ready_snapshot(volume, volume.mirror.last_snapshot);
    // Such a secondary has at most the writes that it has given up.
    if (!snapshot && volume.transfer) return std::nullopt;
    if (snapshot) set.push_back(*snapshot);
  }
  if (set.size() == sources.size()) return set;
  return find_newest_set(sources, [](const SnapshotSet&) { return true; });
}

std::optional<SnapshotSet> find_common_set(std::span<const VolumeRecord> sources,
                                           std::span<const VolumeRecord> copies) {
  const std::optional<SnapshotSet> current = find_current_set(sources);
  return find_newest_set(sources, [&](const SnapshotSet& set) {
    for (size_t index = 0; current && index < set.size(); ++index) {
      if (set[index].limit > (*current)[index].limit ||
          !find_ready_snapshot(copies[index], set[index].uuid)) {
        return false;
      }
    }
    return current.has_value();
  });
}

Result<std::shared_ptr<MirrorSource>> MirrorSource::open_cluster(const std::string& path) {
  return std::make_shared<MirrorSource>(path, EVAC_TRY(load_client_config(path)));
}

MirrorSource::MirrorSource(std::string path, const ClientConfig& config)
    : path_(std::move(path)),
      network_(config.security, config.controllers),
      client_(network_, {.controllers = config.controllers, .io_timeout = kSourceIoTimeout}) {}

Task<Result<ListSnapshotsRequest::Response>> MirrorSource::fetch_volumes(
    std::string target, std::span<const VolumeRecord> copies) {
  const ListSnapshotsRequest request{.target = target, .requires_confirmed_map = true};
  auto listing = co_await client_.get_controllers().call(request);
  if (!listing) {
    co_return make_error(listing.error().code, "the source {}: {}", path_, listing.error().message);
  }
  const auto is_source = [&](const VolumeRecord& volume, const VolumeRecord& copy) {
    return volume.name == copy.name &&
           compute_volume_uuid(listing->cluster_id, volume) == copy.mirror.source_uuid;
  };
  if (!listing->volumes.empty() &&
      (copies.empty() || std::ranges::equal(listing->volumes, copies, is_source))) {
    co_return listing;
  }
  co_return make_error(ErrorCode::invalid_argument,
                       "'{}' now names other volumes in the source {}; to follow those, demote it "
                       "and start the mirror again",
                       target, path_);
}

std::string make_mirror_hold(const ListSnapshotsRequest::Response& source, Uuid secondary_id) {
  return source.required_hold.empty() ? fmt::format("mirror-{:016x}", secondary_id.high)
                                      : source.required_hold;
}

}  // namespace evac
