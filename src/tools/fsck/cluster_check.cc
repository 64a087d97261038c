#include "tools/fsck/cluster_check.h"

#include <fmt/ranges.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "map/ballot.h"
#include "map/volume_layout.h"
#include "protocol/admin_messages.h"
#include "protocol/recovery_messages.h"
#include "protocol/snapshot_messages.h"
#include "protocol/table_set.h"
#include "protocol/trash_messages.h"
#include "runtime/semaphore.h"

namespace evac {
namespace {

constexpr size_t kMaximumErrors = 1000;
constexpr size_t kMaximumAttempts = 100;
/// Time in which a write that was in progress, or the freeing of an extent, completes.
constexpr Duration kSettleTime = 500ms;
constexpr int kMaximumRewriteCount = 6;
/// Enough to keep nearly every disk busy, although extents are checked in the order of the map.
constexpr size_t kConcurrentExtentsPerDisk = 4;
/// Bounds the memory for the whole version tables of the extents in progress, to about 2 GiB.
constexpr size_t kMaximumConcurrentBlocks = 1U << 24U;
constexpr size_t kMinimumConcurrency = 16;
constexpr size_t kMaximumConcurrency = 16384;

class ClusterChecker {
 public:
  ClusterChecker(ControllerClient& controllers, RpcClientPool& connections)
      : controllers_(controllers),
        connections_(connections),
        directory_(controllers, connections) {}

  Task<Result<ClusterCheckReport>> run() {
    if (!EVAC_CO_TRY(co_await check_map_status())) co_return report_;
    auto response = co_await controllers_.call(ListVolumesRequest{});
    // A controller that has just started can have recognized a lost map only after its status.
    if (!response && !(co_await check_map_status()).value_or(true)) co_return report_;
    auto listing = EVAC_CO_TRY(std::move(response));
    const auto trash = EVAC_CO_TRY(co_await controllers_.call(ListTrashRequest{}));
    for (VolumeRecord& volume :
         EVAC_CO_TRY(co_await controllers_.call(ListSnapshotsRequest{})).volumes) {
      snapshots_[volume.id] = std::move(volume.snapshots.records);
    }
    listing.volumes.insert(listing.volumes.end(), trash.begin(), trash.end());
    const auto disks = EVAC_CO_TRY(co_await controllers_.call(ListDisksRequest{})).disks;
    if (disks.empty()) {
      add_error(std::string(kEmptyMapMessage));
      report_.min_copies = 0;
    }
    cluster_ = listing.cluster;
    concurrency_ = std::clamp(kConcurrentExtentsPerDisk * disks.size(), kMinimumConcurrency,
                              kMaximumConcurrency);
    uint32_t extent_blocks = cluster_.extent_blocks;
    for (const VolumeRecord& volume : listing.volumes) {
      extent_blocks = std::max(extent_blocks, cluster_.get_extent_blocks(volume));
    }
    table_permits_.set_capacity(kMaximumConcurrentBlocks / extent_blocks);
    EVAC_CO_TRY(co_await check_volumes(listing));
    EVAC_CO_TRY(co_await run_concurrently(disks.size(), concurrency_, [&](size_t index) {
      return find_leaked_extents(disks[index].record);
    }));
    EVAC_CO_TRY(co_await run_concurrently(disks.size(), concurrency_, [&](size_t index) {
      return check_metadata(disks[index].record);
    }));
    if (error_count_ > kMaximumErrors) {
      report_.errors.push_back(fmt::format("and {} more errors", error_count_ - kMaximumErrors));
    }
    co_return report_;
  }

 private:
  /// Reports the failed health checks of the map, and returns false if it is lost or recovering.
  Task<Result<bool>> check_map_status() {
    const ClusterStatus status =
        EVAC_CO_TRY(co_await controllers_.call(GetStatusRequest{.allows_outdated_map = false}));
    for (const HealthCheck& check : status.checks) {
      if (check.code == "shared_server") {
        add_error(check.message);
        report_.min_copies = std::min(report_.min_copies, status.min_copies);
      }
      if (check.code.starts_with("map_") && check.severity == CheckSeverity::critical) {
        add_error(fmt::format("{}. {}", check.message, check.action));
        report_.min_copies = 0;
        if (check.code != "map_incomplete") co_return false;
      }
    }
    co_return true;
  }

  /// The records that failed verification on each disk, by index and layer.
  using Damage = std::map<DiskId, std::set<VersionAddress>>;

  void add_error(std::string message) {
    if (++error_count_ <= kMaximumErrors) report_.errors.push_back(std::move(message));
  }

  Task<Result<std::vector<ObservedEntry>>> lookup_entries(LookupExtentsRequest request) {
    auto response = EVAC_CO_TRY(co_await controllers_.call(request));
    directory_.add_locations(response.disks);
    std::vector<ObservedEntry> entries;
    entries.reserve(response.entries.size());
    for (ExtentEntry& entry : response.entries) {
      entries.push_back({std::move(entry), response.revision});
    }
    co_return entries;
  }

  /// Checks extents of several volumes at a time, because one volume can have too few to keep the
  /// disks busy.
  Task<Result<void>> check_volumes(const ListVolumesRequest::Response& listing) {
    Result<void> status;
    const auto record_result = [&](const auto& result) {
      // A volume may be deleted during the check.
      if (status && !result && result.error().code != ErrorCode::not_found) {
        status = std::unexpected(result.error());
      }
    };
    const auto run_check = [&](Task<Result<void>> check,
                               Semaphore::Permit /*permit*/) -> Task<void> {
      record_result(co_await check);
    };
    Semaphore permits(concurrency_);
    TaskScope checks;
    for (const VolumeRecord& volume : listing.volumes) {
      const uint64_t extent_count = VolumeLayout(cluster_, volume).count_extents(volume.size_bytes);
      constexpr uint32_t kCount = LookupExtentsRequest::kMaximumCount;
      for (uint32_t first = 0; status && first < extent_count;) {
        const auto entries =
            co_await lookup_entries({{volume.id, first}, kCount, listing.revision});
        record_result(entries);
        if (!entries) break;
        // The extent at `first` is unconfirmed, which a health check has reported.
        if (entries->empty()) ++first;
        for (const ObservedEntry& observed : *entries) {
          Semaphore::Permit permit = co_await permits.acquire();
          checks.spawn(run_check(check_extent(volume, first++, observed), std::move(permit)));
        }
      }
    }
    co_await checks.join();
    co_return status;
  }

  Task<Result<void>> check_extent(const VolumeRecord& volume, uint32_t index,
                                  ObservedEntry observed) {
    const ExtentId extent{volume.id, index};
    for (size_t attempt = 0; attempt < kMaximumAttempts; ++attempt) {
      const std::optional<Revision> newer = co_await check_at_epoch(volume, extent, observed);
      if (!newer) co_return {};
      observed = EVAC_CO_TRY(co_await lookup_entries({extent, 1, *newer})).at(0);
    }
    co_return make_error(ErrorCode::retry, "extent={} changed {} times during its check", extent,
                         kMaximumAttempts);
  }

  static Task<TableSet> collect_tables(ReplicaRound& round, DiskList disks,
                                       GetTableRequest request) {
    TableSet tables;
    tables.request_tables(round, disks, request);
    // Waits for all, even after a redirect, because the callbacks refer to `tables`.
    while (!round.get_pending_disks().empty()) co_await round.wait_for_progress();
    co_return tables;
  }

  /// Returns the version of a block that must have three copies: the second highest one, since a
  /// version on one replica alone was never acknowledged.
  static Version get_expected_version(const TableSet& tables, VersionAddress address) {
    std::vector<Version> versions;
    for (const auto& [disk, table] : tables.get_tables()) {
      versions.push_back(table.get_block(address.index, address.limit).version);
    }
    std::ranges::sort(versions, std::greater());
    return versions[std::min(kMajority, versions.size()) - 1];
  }

  /// Returns the blocks of `before` at each limit that the head or a snapshot of `after` reads.
  static std::vector<VersionAddress> list_addresses(const TableSet& before, const TableSet& after) {
    std::vector<VersionAddress> addresses;
    for (const uint32_t index : before.get_written_indices()) {
      for (const Layer limit : before.list_limits(index)) {
        addresses.push_back({index, after.get_layers().round_up_limit(limit)});
      }
    }
    addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
    return addresses;
  }

  /// Counts the blocks with fewer than three replicas at the version that `before` requires.
  static size_t count_incomplete_blocks(const TableSet& before, const TableSet& after) {
    return std::ranges::count_if(list_addresses(before, after), [&](VersionAddress address) {
      return count_copies(after, {}, address, get_expected_version(before, address)) <
             std::min(kReplicaCount, after.get_tables().size());
    });
  }

  static size_t count_copies(const TableSet& tables, const Damage& damage, VersionAddress address,
                             Version version) {
    return std::ranges::count_if(tables.get_tables(), [&](const auto& element) {
      const auto damaged = damage.find(element.first);
      const BlockInfo block = element.second.get_block(address.index, address.limit);
      // Until a member reclaims a trim record below its floor, it reports the lower version.
      const bool awaits_reclamation = block.state == BlockState::zero &&
                                      version == element.second.response.summary.version_floor;
      return (block.version >= version || awaits_reclamation) &&
             (damaged == damage.end() || !damaged->second.contains({block.index, block.layer}));
    });
  }

  /// Adds the extent to the report, or returns the revision of a newer entry to retry with.
  Task<std::optional<Revision>> check_at_epoch(const VolumeRecord& volume, ExtentId extent,
                                               const ObservedEntry& observed) {
    Damage damage;
    ReplicaRound round(directory_, extent, observed);
    TableSet before =
        co_await collect_tables(round, observed.entry.get_members(), {.needs_range_digests = true});
    DiskList disks;
    for (const auto& [disk, table] : before.get_tables()) {
      disks.push_back(disk);
      if (table.response.summary.count_stored_blocks() == 0) continue;
      round.send(disk, CheckExtentRequest{},
                 [&damage, disk](CheckExtentRequest::Response& response) {
                   for (const BlockInfo& block : response.corrupt_blocks) {
                     damage[disk].insert({block.index, block.layer});
                   }
                 });
    }
    co_await round.wait_for_responses();

    // The digests precede the reads, and so do not show the damage.
    const std::optional<GetTableRequest> comparison =
        damage.empty()
            ? before.make_comparison_request(true)
            : GetTableRequest{.block_count = kMaximumExtentBlocks, .includes_retained = true};
    Semaphore::Permit permit;
    if (comparison && !round.get_redirect()) {
      if (comparison->range_numbers.empty()) permit = co_await table_permits_.acquire();
      before = co_await collect_tables(round, disks, *comparison);
    }
    TableSet after = before;
    size_t completed_count = 0;
    if (comparison && !round.get_redirect() && count_incomplete_blocks(before, after) > 0) {
      co_await sleep_for(kSettleTime);
      after = co_await collect_tables(round, disks, *comparison);
      completed_count = count_incomplete_blocks(before, after);
    }
    if (comparison && completed_count > 0) {
      for (const DiskId disk : observed.entry.get_write_set()) {
        round.send(disk, SynchronizeRequest{.priority = IoPriority::repair}, [](const auto&) {});
      }
      co_await round.wait_for_responses();
      after = co_await collect_tables(round, disks, *comparison);
    }
    if (round.get_redirect()) co_return round.get_redirect()->map_revision;

    report_.blocks_completed += completed_count;
    report_extent(volume, extent, round, before, after, damage);
    if (!observed.entry.is_moving()) report_single_holders(volume, extent, after);
    co_return std::nullopt;
  }

  /// Names the block of `address`, and the snapshots that read the same record of `table`.
  std::string describe_block(const VolumeRecord& volume, ExtentId extent,
                             const TableSet::Table& table, VersionAddress address) {
    std::vector<std::string_view> names;
    const Layer layer = table.get_block(address.index, address.limit).layer;
    for (const SnapshotRecord& snapshot : snapshots_[volume.id]) {
      if (snapshot.limit >= address.limit &&
          table.get_block(address.index, snapshot.limit).layer == layer) {
        names.push_back(snapshot.name);
      }
    }
    const bool is_head = table.get_block(address.index).layer == layer;
    const std::string_view preposition = is_head ? " and snapshots " : " in snapshots ";
    return fmt::format(
        "volume '{}' block={}{}{}", volume.name,
        VolumeLayout(cluster_, volume).get_block_number({extent.index, address.index}),
        names.empty() ? "" : preposition, fmt::join(names, ", "));
  }

  void report_extent(const VolumeRecord& volume, ExtentId extent, const ReplicaRound& round,
                     const TableSet& before, const TableSet& after, const Damage& damage) {
    for (const ReplicaRound::Failure& failure : round.get_failures()) {
      const bool is_full = failure.error.code == ErrorCode::no_space;
      add_error(fmt::format(
          "volume '{}' extent={}: the copy on {} {}: {}", volume.name, extent.index, failure.disk,
          is_full ? "has no room for blocks that its peers hold, as after a refused write"
                  : "cannot be read",
          failure.error.message));
    }
    for (const auto& [disk, addresses] : damage) {
      const auto table = before.get_tables().find(disk);
      const TableSet::Table no_table;
      for (const VersionAddress address : addresses) {
        const std::string block = describe_block(
            volume, extent, table != before.get_tables().end() ? table->second : no_table, address);
        add_error(fmt::format("{}: the copy on {} is corrupt", block, disk));
      }
    }
    size_t min_copies = after.get_tables().size();
    for (const auto& [disk, table] : after.get_tables()) {
      if (!table.response.is_salvaged) continue;
      --min_copies;
      add_error(
          fmt::format("volume '{}' extent={}: the copy on {} is salvaged, and no other member has "
                      "confirmed it; see `evac disk accept-salvage`",
                      volume.name, extent.index, disk));
    }
    uint64_t block_count = 0;
    for (const auto& [disk, table] : before.get_tables()) {
      block_count = std::max(block_count, table.response.summary.count_stored_blocks());
    }
    report_.blocks_checked += block_count;
    for (const VersionAddress address : list_addresses(before, after)) {
      const Version version = get_expected_version(before, address);
      const size_t copy_count = count_copies(after, damage, address, version);
      min_copies = std::min(min_copies, copy_count);
      if (round.get_failures().empty() &&
          count_copies(after, {}, address, version) < kReplicaCount) {
        const auto holder = std::ranges::find_if(before.get_tables(), [&](const auto& element) {
          return element.second.get_block(address.index, address.limit).version >= version;
        });
        add_error(fmt::format("{}: version={} has only {} copies",
                              describe_block(volume, extent, holder->second, address), version,
                              copy_count));
      }
    }
    report_.min_copies = std::min<uint32_t>(report_.min_copies, min_copies);
    for (const DiskId disk : round.get_entry().get_members()) recorded_.emplace(disk, extent);
  }

  /// Reports the blocks whose latest write only one member holds, although every write of its
  /// generation or layer is decided. It can be the last copy of an acknowledged write.
  void report_single_holders(const VolumeRecord& volume, ExtentId extent, const TableSet& tables) {
    const auto is_verified = [](const auto& element) {
      return element.second.response.status.is_verified;
    };
    if (volume.is_shared ||
        std::cmp_less(std::ranges::count_if(tables.get_tables(), is_verified), kReplicaCount)) {
      return;
    }
    for (const uint32_t index : tables.get_written_indices()) {
      for (const auto& [disk, table] : tables.get_tables()) {
        const BlockInfo block = table.get_block(index);
        const auto is_sealed = [&](const SnapshotRecord& snapshot) {
          return block.layer <= snapshot.limit;
        };
        // A late ballot or floor changes no contents.
        if (block.state == BlockState::zero || is_ballot(block.version) ||
            count_copies(tables, {}, {index}, block.version) > 1) {
          continue;
        }
        if (is_fenced_version(block.version, volume.settled_generation) ||
            std::ranges::any_of(snapshots_[volume.id], is_sealed)) {
          add_error(fmt::format(
              "{}: only {} has version={}, so reads can differ until the block is written again",
              describe_block(volume, extent, table, {index, block.layer}), disk, block.version));
        }
      }
    }
  }

  Task<Result<void>> check_metadata(const DiskRecord& disk) {
    if (!disk.is_online()) co_return {};
    RpcClient& connection = connections_.get_client(disk.address);
    const CheckMetadataRequest request{{disk.id}};
    auto response = co_await connection.call(request);
    if (response) report_.metadata_pages_repaired += response->damaged_page_count;
    // Each check rewrites the damaged pages, and a disk with transient errors can damage a rewrite.
    for (int count = 0;
         count < kMaximumRewriteCount && response && response->damaged_page_count > 0; ++count) {
      response = co_await connection.call(request);
    }
    if (!response) {
      // The disk can have been removed since the check listed it.
      const auto listing = EVAC_CO_TRY(co_await controllers_.call(ListDisksRequest{}));
      const auto has_id = [&](const DiskSummary& listed) { return listed.record.id == disk.id; };
      if (std::ranges::none_of(listing.disks, has_id)) co_return {};
      add_error(fmt::format("the metadata of {} cannot be checked or repaired: {}", disk.id,
                            response.error().message));
    } else if (response->damaged_page_count > 0) {
      add_error(fmt::format(
          "{} has {} pages of its superblock or journal that stay damaged after {} rewrites",
          disk.id, response->damaged_page_count, kMaximumRewriteCount));
    }
    co_return {};
  }

  /// Reports data that stays on a disk although the map does not name the disk for it.
  Task<Result<void>> find_leaked_extents(const DiskRecord& disk) {
    if (!disk.is_online()) co_return {};
    RpcClient& connection = connections_.get_client(disk.address);
    auto stored = co_await connection.call(ListExtentsRequest{disk.id});
    if (!stored) co_return {};  // Reported for each extent that the disk should hold.
    std::erase_if(stored->extents,
                  [&](ExtentId extent) { return recorded_.contains({disk.id, extent}); });
    std::set<ExtentId> unrecorded_extents;
    for (const ExtentId extent : stored->extents) {
      if (!EVAC_CO_TRY(co_await is_recorded(disk.id, extent))) unrecorded_extents.insert(extent);
    }
    if (unrecorded_extents.empty()) co_return {};
    co_await sleep_for(kSettleTime);
    stored = co_await connection.call(ListExtentsRequest{disk.id});
    for (const ExtentId extent : stored ? stored->extents : std::vector<ExtentId>()) {
      if (unrecorded_extents.contains(extent) &&
          !EVAC_CO_TRY(co_await is_recorded(disk.id, extent))) {
        add_error(
            fmt::format("{} holds extent={}, which the map does not record", disk.id, extent));
      }
    }
    co_return {};
  }

  Task<Result<bool>> is_recorded(DiskId disk, ExtentId extent) {
    const auto entries = co_await lookup_entries({extent, 2});
    if (!entries && entries.error().code == ErrorCode::not_found) co_return false;
    // The extent is unconfirmed, so its copies are kept.
    if (EVAC_CO_TRY(entries).empty()) co_return true;
    const ExtentEntry& entry = entries->front().entry;
    co_return entry.has_member(disk) || contains_disk(entry.former_holders, disk);
  }

  ControllerClient& controllers_;
  RpcClientPool& connections_;
  DiskDirectory directory_;
  ClusterRecord cluster_;
  std::map<VolumeId, std::vector<SnapshotRecord>> snapshots_;
  size_t concurrency_ = 0;
  Semaphore table_permits_{1};
  size_t error_count_ = 0;
  boost::unordered_flat_set<std::pair<DiskId, ExtentId>> recorded_;
  ClusterCheckReport report_{.min_copies = kReplicaCount};
};

}  // namespace

Task<Result<ClusterCheckReport>> check_cluster(ControllerClient& controllers,
                                               RpcClientPool& connections) {
  co_return co_await ClusterChecker(controllers, connections).run();
}

}  // namespace evac
