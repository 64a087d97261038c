#include "fake/fake_shard.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "disk/engine/space_account.h"
#include "disk/health/synthetic_telemetry.h"
#include "fake/fake_records.h"
#include "net/rpc/rpc_server.h"
#include "protocol/controller_client.h"
#include "protocol/resolution_messages.h"
#include "protocol/space_messages.h"

namespace evac::fake {
namespace {

constexpr Duration kStartTimeout = 10min;
constexpr Duration kHealthInterval = 500ms;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kRevisionTimeout = 250ms;
constexpr const char* kModel = "fake";

class Shard {
 public:
  Shard(Network& network, DiskBackend& backend, ShardCounters& counters, ShardOptions options)
      : backend_(backend),
        counters_(counters),
        options_(std::move(options)),
        connections_(network),
        controllers_(connections_, options_.controllers) {
    server_.add_method(*this, &Shard::get_table);
    server_.add_method(*this, &Shard::synchronize);
    server_.add_method(*this, &Shard::resolve_extent);
    server_.add_method(*this, &Shard::read_inventory);
    server_.add_method(*this, &Shard::measure_volumes);
  }

  Task<Result<void>> run(std::unique_ptr<Listener> listener) {
    if (listener) server_.start(std::move(listener));
    while (true) {
      const Result<void> result = co_await serve_disks();
      if (result || result.error().code != ErrorCode::conflict) co_return result;
      counters_.started_count -= std::exchange(is_loaded_, false) ? 1 : 0;
    }
  }

 private:
  uint32_t get_extent_blocks() const {
    return options_.extent_blocks.value_or(cluster_.extent_blocks);
  }

  /// Like get_table, this request has an epoch that a real shard knows.
  Task<Result<ResolveExtentRequest::Response>> resolve_extent(
      const ResolveExtentRequest& /*request*/) {
    co_return ResolveExtentRequest::Response{};
  }

  Task<Result<DiskInventory>> read_inventory(const ReadInventoryRequest& request) {
    co_return records_.read_inventory(request.disk);
  }

  /// The answer has the size of a real shard's, but counts one extent for each volume.
  Task<Result<std::vector<VolumeTally>>> measure_volumes(const MeasureVolumesRequest& /*request*/) {
    std::vector<VolumeTally> tallies;
    tallies.reserve(counted_volumes_.size());
    for (const VolumeId id : counted_volumes_) tallies.push_back({id, get_extent_blocks(), 1});
    co_return tallies;
  }

  Task<Result<void>> serve_disks() {
    EVAC_CO_TRY(co_await register_disks());
    std::vector<Task<Result<void>>> followers;
    for (RpcClient* controller : controllers_.get_connections()) {
      followers.push_back(follow_controller(*controller));
    }
    co_return co_await wait_for_first(std::move(followers));
  }

  Task<Result<void>> register_disks() {
    cluster_ =
        EVAC_CO_TRY(co_await controllers_.call(GetClusterRequest{options_.server}, kStartTimeout))
            .cluster;
    RegisterDisksRequest request{options_.server,  options_.rack, options_.shard_index,
                                 options_.address, instance_,     cluster_.id};
    for (const std::string& firmware : options_.firmwares) {
      const std::string path = fmt::format("{}-{}", options_.shard_index, request.disks.size());
      const uint64_t seed = std::hash<std::string>()(options_.server + '/' + path);
      request.disks.push_back(
          {path, Random(seed).draw_uuid(), kModel, firmware, options_.capacity_bytes});
      HealthSample& sample = health_.emplace_back(generate_health_sample(seed, 0, {}));
      sample.model = kModel;
      sample.firmware = firmware;
    }
    const auto response = EVAC_CO_TRY(co_await controllers_.call(request, kStartTimeout));
    disks_ = response.disks;
    for (size_t index = 0; index < disks_.size(); ++index) {
      records_.add_disk(*request.disks[index].uuid, disks_[index]);
    }
    revision_ = response.start_revision;
    co_return {};
  }

  HeartbeatRequest make_heartbeat(bool includes_health) const {
    HeartbeatRequest request{cluster_.id, instance_, revision_, !is_loaded_, awaited_revision_};
    request.history.extent_blocks = cluster_.extent_blocks;
    request.disks.reserve(disks_.size());
    for (size_t index = 0; index < disks_.size(); ++index) {
      DiskReport& report = request.disks.emplace_back(disks_[index]);
      report.statistics.service_time = 8ms;
      backend_.complete_report(report);
      if (!includes_health) continue;
      report.health = health_[index];
      report.health->time = get_wall_time();
    }
    return request;
  }

  using Outcome = std::optional<Result<HeartbeatRequest::Response>>;

  static Task<Outcome> call_controller(RpcClient& controller, const HeartbeatRequest& request) {
    co_return co_await controller.call(request);
  }

  Task<Outcome> detect_change(const HeartbeatRequest& request) {
    if (awaited_revision_ == request.awaited_revision) co_await report_changed_.wait();
    co_return std::nullopt;
  }

  Task<Result<void>> follow_controller(RpcClient& controller) {
    for (TimePoint next_health_time;;) {
      const bool includes_health = get_now() >= next_health_time;
      if (includes_health) next_health_time = get_now() + kHealthInterval;
      HeartbeatRequest request = make_heartbeat(includes_health);
      request.has_other_source = &controller != &controllers_.get_update_source();
      ++counters_.heartbeat_count;
      std::vector<Task<Outcome>> tasks;
      tasks.push_back(call_controller(controller, request));
      tasks.push_back(detect_change(request));
      const Outcome outcome = co_await wait_for_first(std::move(tasks));
      if (!outcome) continue;
      if (!*outcome || (*outcome)->is_busy) {
        controllers_.avoid_update_source(controller, instance_.low);
      }
      if (*outcome) {
        apply_update(**outcome);
      } else if (is_transient(outcome->error().code)) {
        co_await sleep_for(kRetryDelay);
      } else {
        co_return std::unexpected(outcome->error());
      }
    }
  }

  void apply_update(const HeartbeatRequest::Response& update) {
    counters_.snapshot_count += update.has_snapshot() ? 1 : 0;
    if (update.revision < revision_) return;
    counters_.started_count += std::exchange(is_loaded_, true) ? 0 : 1;
    if (options_.keeps_records) records_.apply_update(update);
    for (const auto& [extent, entry] : update.extents) {
      if (entry && std::ranges::count(disks_, entry->current[0]) > 0)
        counted_volumes_.insert(extent.volume);
    }
    revision_ = update.revision;
    revision_advanced_.notify_all();
  }

  Task<Result<void>> wait_for_view(const ReplicaHeader& header) {
    if (header.map_revision > std::max(revision_, awaited_revision_)) {
      awaited_revision_ = header.map_revision;
      report_changed_.notify_all();
    }
    if (co_await revision_advanced_.wait_until(get_now() + kRevisionTimeout,
                                               [&] { return revision_ >= header.map_revision; })) {
      co_return {};
    }
    awaited_revision_ = Revision::none;
    co_return make_error(ErrorCode::retry, "the view is behind revision={}", header.map_revision);
  }

  /// The size of an extent is asked at an epoch that a real shard already knows, so nothing waits.
  Task<Result<GetTableRequest::Response>> get_table(const GetTableRequest& request) {
    const uint32_t block_count =
        get_extent_blocks() -
        static_cast<uint32_t>(std::min<uint64_t>(
            backend_.get_missing_bytes(request.header) / kBlockSize, get_extent_blocks()));
    co_return GetTableRequest::Response{.summary = {.data_block_count = block_count}};
  }

  Task<Result<SynchronizeRequest::Response>> synchronize(const SynchronizeRequest& request) {
    const TimePoint deadline = get_now() + kSynchronizePollInterval;
    EVAC_CO_TRY(co_await wait_for_view(request.header));
    const bool is_new_member = request.preferred_source != DiskId::none;
    const bool is_complete =
        !is_new_member || EVAC_CO_TRY(co_await backend_.copy_extent(request, deadline));
    co_return SynchronizeRequest::Response{
        .is_complete = is_complete,
        .copied_block_count = is_new_member && is_complete ? get_extent_blocks() : 0};
  }

  DiskBackend& backend_;
  ShardCounters& counters_;
  ShardOptions options_;
  RpcClientPool connections_;
  ControllerClient controllers_;
  /// The shards of one server share the high half.
  Uuid instance_{std::hash<std::string>()(options_.server), get_random()()};
  ClusterRecord cluster_;
  FakeRecords records_;
  std::vector<DiskId> disks_;
  boost::unordered_flat_set<VolumeId> counted_volumes_;
  std::vector<HealthSample> health_;
  bool is_loaded_ = false;
  Revision revision_ = Revision::none;
  Revision awaited_revision_ = Revision::none;
  Signal report_changed_;
  Signal revision_advanced_;
  RpcServer server_;
};

}  // namespace

StoreUsage make_usage(uint64_t capacity_bytes, uint64_t used_bytes) {
  return {capacity_bytes, used_bytes,
          store::compute_space_limits(store::Layout({.size_bytes = capacity_bytes}))};
}

Task<Result<void>> run_shard(Network& network, DiskBackend& backend, ShardCounters& counters,
                             ShardOptions options) {
  std::unique_ptr<Listener> listener;
  if (!options.is_firewalled) listener = EVAC_CO_TRY(network.listen(options.address));
  co_return co_await Shard(network, backend, counters, std::move(options)).run(std::move(listener));
}

}  // namespace evac::fake
