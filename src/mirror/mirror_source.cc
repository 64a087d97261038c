#include "mirror/mirror_source.h"

#include <ranges>

#include "map/snapshots.h"

namespace evac {
namespace {

/// A pull that fails starts again, so it waits out a short outage.
constexpr Duration kSourceIoTimeout = 2min;

}  // namespace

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
    if (set.size() == volumes.size() && (!is_accepted || is_accepted(set))) return set;
  }
  return std::nullopt;
}

std::optional<SnapshotSet> find_common_set(std::span<const VolumeRecord> sources,
                                           std::span<const VolumeRecord> copies) {
  return find_newest_set(sources, [&](const SnapshotSet& set) {
    return std::ranges::equal(copies, set,
                              [](const VolumeRecord& copy, const SnapshotRecord& snapshot) {
                                return find_ready_snapshot(copy, snapshot.uuid).has_value();
                              });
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
  auto listing = co_await client_.get_controllers().call(ListSnapshotsRequest{target});
  if (!listing) {
    co_return make_error(listing.error().code, "the source {}: {}", path_, listing.error().message);
  }
  if (!listing->volumes.empty() &&
      (copies.empty() || std::ranges::equal(listing->volumes, copies, {}, &VolumeRecord::name,
                                            &VolumeRecord::name))) {
    co_return listing;
  }
  co_return make_error(ErrorCode::invalid_argument, "'{}' has other volumes in the source {}",
                       target, path_);
}

std::string make_mirror_hold(const ListSnapshotsRequest::Response& source, Uuid secondary_id) {
  return source.required_hold.empty() ? fmt::format("mirror-{:016x}", secondary_id.high)
                                      : source.required_hold;
}

}  // namespace evac
