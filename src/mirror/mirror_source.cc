#include "mirror/mirror_source.h"

namespace evac {
namespace {

/// A pull that fails starts again, so it waits out a short outage.
constexpr Duration kSourceIoTimeout = 2min;

}  // namespace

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
