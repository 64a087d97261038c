#include "controller/services/volume_sweeper.h"

#include <set>

#include "controller/map/volume_update.h"
#include "controller/moves/extent_condition.h"
#include "protocol/resolution_messages.h"

namespace evac {
namespace {

constexpr Duration kSweepInterval = 500ms;
constexpr Duration kMaximumSweepRetryDelay = 8s;
/// The retry delay of a sweep that a snapshot or transfer waits for, plus a time for each extent.
constexpr Duration kAwaitedRetryDelay = 100ms;
constexpr Duration kAwaitedRetryDelayPerExtent = 5us;
constexpr Duration kExtentResolutionTimeout = 10s;
constexpr size_t kResolutionsPerVolume = 16;
constexpr size_t kResolutionsPerLeader = 128;

bool has_had_writer(const VolumeRecord& initial, const VolumeRecord& volume) {
  return initial.sessions.writer || volume.sessions.last_claim != initial.sessions.last_claim;
}

class VolumeSweeper {
 public:
  explicit VolumeSweeper(ControllerState& controller) : controller_(controller) {}

  Task<void> run() {
    while (true) {
      co_await sleep_for(kSweepInterval);
      for (const auto& [id, volume] : controller_.get_map().get_volumes()) start_sweep(volume);
    }
  }

 private:
  void start_sweep(const VolumeRecord& volume) {
    if (needs_sweep(&volume, volume.generation) && swept_volumes_.insert(volume.id).second) {
      sweeps_.spawn(sweep_volume(volume));
    }
  }

  bool needs_sweep(const VolumeRecord* volume, Generation generation) const {
    return volume != nullptr && volume->settled_generation < generation && !volume->is_shared &&
           volume->state == VolumeState::ready && controller_.check_reconciled() &&
           controller_.cache.is_confirmed();
  }

  /// A rebuild of the map ends the sweep, because it can give the settled extents other members.
  Task<void> sweep_volume(VolumeRecord initial) {
    const VolumeId id = initial.id;
    const Generation generation = initial.generation;
    const Revision revision_base = get_revision_base();
    std::vector<bool> is_extent_settled;
    for (Duration delay = kSweepInterval;
         needs_sweep(controller_.get_map().find_volume(id), generation) &&
         get_revision_base() == revision_base && !is_superseded(initial);
         delay = std::min(2 * delay, kMaximumSweepRetryDelay)) {
      is_extent_settled.resize(controller_.get_map().get_extent_count(id));
      std::ignore = co_await run_concurrently(
          is_extent_settled.size(), kResolutionsPerVolume, [&](size_t index) -> Task<Result<void>> {
            if (is_extent_settled[index] || is_superseded(initial)) co_return {};
            if (co_await resolve_extent({id, static_cast<uint32_t>(index)}, generation)) {
              is_extent_settled[index] = true;
            }
            co_return {};
          });
      const auto settle_volume = [&](VolumeRecord& volume, Transaction&) -> Result<void> {
        if (get_revision_base() != revision_base ||
            controller_.get_map().get_extent_count(id) != is_extent_settled.size()) {
          return make_error(ErrorCode::conflict, "the extents of volume={} have changed", id);
        }
        // Frequent opens would otherwise overtake every sweep.
        volume.settled_generation =
            std::max(volume.settled_generation,
                     has_had_writer(initial, volume) ? generation : volume.generation);
        return {};
      };
      if (std::ranges::count(is_extent_settled, false) == 0 &&
          co_await update_volume(controller_.volume_committer, id, settle_volume)) {
        break;
      }
      const TimePoint retry_time = get_now() + delay;
      do {
        co_await sleep_for(std::min(delay, kAwaitedRetryDelay + kAwaitedRetryDelayPerExtent *
                                                                    std::ssize(is_extent_settled)));
      } while (get_now() < retry_time && !awaits_sweep(controller_.get_map(), id));
    }
    swept_volumes_.erase(id);
    if (awaits_sweep(controller_.get_map(), id))
      start_sweep(*controller_.get_map().find_volume(id));
  }

  /// True if a snapshot or transfer waits, and a sweep from `initial` cannot settle the volume.
  bool is_superseded(const VolumeRecord& initial) const {
    if (!awaits_sweep(controller_.get_map(), initial.id)) return false;
    const VolumeRecord& volume = *controller_.get_map().find_volume(initial.id);
    return volume.generation > initial.generation && has_had_writer(initial, volume);
  }

  Revision get_revision_base() const {
    const std::optional<ClusterRecord>& cluster = controller_.get_map().get_cluster();
    return cluster ? cluster->revision_base : Revision::none;
  }

  Task<Result<void>> resolve_extent(ExtentId extent, Generation generation) {
    const Semaphore::Permit permit = co_await resolutions_.acquire();
    const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(extent));
    const Fleet& fleet = controller_.fleet;
    const auto is_online = [&](DiskId id) { return fleet.get_disk(id).record.is_online(); };
    if (observed.entry.is_moving() || !std::ranges::all_of(observed.entry.current, is_online)) {
      co_return make_error(ErrorCode::unavailable, "extent={} is moving or degraded", extent);
    }
    const DiskId disk = observed.entry.current[get_random().draw_below(kReplicaCount)];
    EVAC_CO_TRY(co_await run_with_timeout(
        kExtentResolutionTimeout,
        controller_.replicas.call_replica(disk, extent, observed,
                                          ResolveExtentRequest{{.generation = generation}})));
    co_return {};
  }

  ControllerState& controller_;
  std::set<VolumeId> swept_volumes_;
  Semaphore resolutions_{kResolutionsPerLeader};
  TaskScope sweeps_;
};

}  // namespace

Task<void> sweep_unsettled_volumes(ControllerState& controller) {
  VolumeSweeper sweeper(controller);
  co_await sweeper.run();
}

}  // namespace evac
