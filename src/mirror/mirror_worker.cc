#include "mirror/mirror_worker.h"

#include <set>

#include "base/log.h"
#include "mirror/mirror_pull.h"
#include "protocol/mirror_messages.h"

namespace evac {
namespace {

constexpr Duration kMirrorPollInterval = 2s;
constexpr Duration kFailedPullDelay = 5s;

class MirrorWorker {
 public:
  explicit MirrorWorker(VolumeClient& client) : client_(client) {}

  Task<void> run() {
    while (true) {
      // The random part spreads the pulls over the gateways.
      co_await sleep_for(kMirrorPollInterval / 2 +
                         Duration(get_random().draw_below(kMirrorPollInterval.count())));
      const auto listing =
          co_await client_.get_controllers().call(ListSnapshotsRequest{.is_for_secondaries = true});
      if (!listing) continue;
      std::map<std::string, std::vector<VolumeRecord>> mirrors;
      for (const VolumeRecord& volume : listing->volumes)
        mirrors[volume.mirror.target].push_back(volume);
      for (auto& [target, volumes] : mirrors) {
        if (busy_targets_.insert(target).second)
          pulls_.spawn(update_mirror(target, std::move(volumes)));
      }
      if (mirrors.empty()) sources_.clear();
    }
  }

 private:
  Task<void> update_mirror(std::string target, std::vector<VolumeRecord> volumes) {
    const std::string path = volumes.front().mirror.source;
    const Result<void> result = co_await pull_from(path, target);
    if (!result && result.error().code != ErrorCode::conflict &&
        result.error().code != ErrorCode::fenced) {
      // The next attempt loads the configuration and the certificates again.
      sources_.erase(path);
      for (const VolumeRecord& volume : volumes) co_await report_failure(volume, result.error());
      co_await sleep_for(kFailedPullDelay);
    }
    busy_targets_.erase(target);
  }

  Task<Result<void>> pull_from(const std::string& path, const std::string& target) {
    if (!sources_.contains(path))
      sources_.emplace(path, EVAC_CO_TRY(MirrorSource::open_cluster(path)));
    const std::shared_ptr<MirrorSource> source = sources_.at(path);
    co_return co_await pull_snapshots(client_, *source, slots_, target);
  }

  Task<void> report_failure(const VolumeRecord& volume, const Error& error) {
    MirrorProgress progress = volume.mirror.progress;
    if (std::exchange(progress.last_error, error.message) == error.message) co_return;
    log_message(LogLevel::warning, "cannot pull volume '{}': {}", volume.name, error.message);
    std::ignore = co_await client_.get_controllers().call(ReportMirrorRequest{volume.id, progress});
  }

  VolumeClient& client_;
  /// By path.
  std::map<std::string, std::shared_ptr<MirrorSource>> sources_;
  std::set<std::string> busy_targets_;
  PullSlots slots_;
  TaskScope pulls_;
};

}  // namespace

Task<void> run_mirrors(VolumeClient& client) {
  MirrorWorker worker(client);
  co_await worker.run();
}

}  // namespace evac
