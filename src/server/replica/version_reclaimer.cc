#include "server/replica/version_reclaimer.h"

namespace evac {
namespace {

constexpr Duration kReclamationInterval = 1s;
/// A write erases the unneeded records of its own block, so only a late copy or a replay leaves one
/// while the layers stay the same. Every this many passes look for those.
constexpr uint64_t kPassesPerDigestCheck = 10;

/// The state of an extent before its latest reclamation.
struct ReclaimedState {
  Revision layers_revision = Revision::none;
  uint64_t retained_digest = 0;
};

}  // namespace

Task<void> reclaim_retained_versions(const ShardState& shard, HostedDisk& disk) {
  std::map<ExtentId, ReclaimedState> states;
  for (uint64_t pass = 0; !disk.store->has_failed(); ++pass) {
    co_await sleep_for(kReclamationInterval);
    const bool checks_digests = pass % kPassesPerDigestCheck == 0;
    std::map<ExtentId, ReclaimedState> previous_states = std::exchange(states, {});
    for (const ExtentId extent : disk.store->list_layered_extents()) {
      // The view need not follow the volume of a copy that the disk only keeps.
      if (!disk.is_loaded || !disk.replicas.contains(extent)) continue;
      const Revision revision = shard.view.get_layers_revision(extent.volume);
      const auto get_digest = [&] { return disk.store->get_summary(extent).retained.digest; };
      auto previous = previous_states.extract(extent);
      if (previous && previous.mapped().layers_revision == revision &&
          (!checks_digests || previous.mapped().retained_digest == get_digest())) {
        states.insert(states.end(), std::move(previous));
        continue;
      }
      const ReclaimedState state{revision, get_digest()};
      if (co_await disk.store->reclaim_versions(extent)) states.emplace(extent, state);
      co_await yield_round();
    }
  }
}

}  // namespace evac
