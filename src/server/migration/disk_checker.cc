#include "server/migration/disk_checker.h"

#include "base/log.h"
#include "disk/engine/migration/disk_migration.h"
#include "protocol/upgrade_messages.h"
#include "server/disks/disk_keys.h"

namespace evac {
namespace {

constexpr Duration kDiskCheckRetryInterval = 2s;

class DiskChecker {
 public:
  DiskChecker(ShardState& shard, ServerContext& context, const ShardOptions& options,
              std::vector<DiskRecord> records)
      : shard_(shard),
        context_(context),
        options_(options),
        records_(std::move(records)),
        keys_(shard, context.state_directory, options.server, context.certificates) {}

  Task<void> run() {
    keys_.start(records_);
    TaskScope tasks;
    for (size_t index = 0; const auto& [path, specification] : list_server_disks()) {
      if (index++ % options_.shard_count == options_.shard_index) {
        tasks.spawn(repeat_check(specification));
      }
    }
    std::vector<Task<uint8_t>> reporters;
    for (RpcClient* controller : shard_.controllers.get_connections()) {
      reporters.push_back(report_checks(*controller));
    }
    const uint8_t format_version = co_await wait_for_first(std::move(reporters));
    log_message(LogLevel::info, "the upgrade is finished: shard={} format_version={}",
                options_.shard_index, format_version);
  }

 private:
  /// Returns the configured and the recorded disks by path.
  std::map<std::string, DiskSpecification> list_server_disks() const {
    std::map<std::string, DiskSpecification> disks;
    for (const DiskRecord& record : records_) disks[record.path] = {.path = record.path};
    for (const DiskSpecification& disk : options_.disks) {
      // Without a size, no missing file is created.
      disks[disk.path] = {.path = disk.path, .overrides = disk.overrides};
    }
    return disks;
  }

  Task<void> repeat_check(DiskSpecification specification) {
    for (std::string last_cause;; co_await sleep_for(kDiskCheckRetryInterval)) {
      const Result<void> result = co_await check_path(specification);
      if (result) co_return;
      if (std::exchange(last_cause, result.error().message) != result.error().message) {
        log_message(LogLevel::error, "cannot check disk: path={} cause={}", specification.path,
                    last_cause);
      }
    }
  }

  /// Enters the result in `checks_`, unless the path holds none of `records_`.
  Task<Result<void>> check_path(DiskSpecification specification) {
    const std::string& path = specification.path;
    const Result<std::unique_ptr<Device>> device = co_await context_.open_device(specification);
    const Result<std::optional<store::Superblock>> superblock =
        device ? co_await store::read_superblock(**device) : std::unexpected(device.error());
    auto record = records_.end();
    if (superblock && *superblock) {
      record = std::ranges::find(records_, (*superblock)->uuid, &DiskRecord::uuid);
    } else if (!superblock && superblock.error().code != ErrorCode::not_found) {
      record = std::ranges::find_if(
          records_, [&](const DiskRecord& disk) { return disk.path == path && !disk.is_lost(); });
    }
    Result<void> result;
    if (!superblock) result = std::unexpected(superblock.error());
    if (record == records_.end()) {
      checks_.erase(path);
      co_return result;
    }
    // A failure stays reported while the check is repeated.
    checks_.try_emplace(path, record->id);
    if (result) result = co_await check_disk(**device, **superblock);
    checks_[path] = result ? DiskCheck{record->id, DiskCheckState::passed}
                           : DiskCheck{record->id, DiskCheckState::failed, result.error().message};
    co_return result;
  }

  Task<Result<void>> check_disk(Device& device, store::Superblock superblock) {
    // The map can have been restored from before the upgrade.
    if (superblock.format_version == store::kFormatVersion) co_return {};
    StoreOptions options{superblock.cluster_id, shard_.view.get_cluster().extent_blocks};
    if (superblock.is_encrypted()) {
      options.disk_key = EVAC_CO_TRY(co_await keys_.unlock_disk(superblock));
    }
    const store::OldDiskReport report =
        EVAC_CO_TRY(co_await store::check_old_disk(device, options));
    log_message(report.needs_salvage ? LogLevel::warning : LogLevel::info,
                "checked disk: uuid={} format_version={} extent_count={} data_block_count={} "
                "needs_salvage={}",
                superblock.uuid, report.format_version, report.extent_count,
                report.data_block_count, report.needs_salvage);
    co_return {};
  }

  /// Returns the map's format once the upgrade is finished.
  Task<uint8_t> report_checks(RpcClient& controller) {
    for (;; co_await sleep_for(kDiskCheckReportInterval)) {
      ReportDiskChecksRequest request;
      for (const auto& [path, check] : checks_) request.checks.push_back(check);
      const auto response = co_await controller.call(request);
      if (response && response->format_version >= kMapFormatVersion)
        co_return response->format_version;
    }
  }

  ShardState& shard_;
  ServerContext& context_;
  const ShardOptions& options_;
  std::vector<DiskRecord> records_;
  DiskKeys keys_;
  /// By path.
  std::map<std::string, DiskCheck> checks_;
};

}  // namespace

Task<void> check_disks_until_upgrade(ShardState& shard, ServerContext& context,
                                     const ShardOptions& options, std::vector<DiskRecord> records) {
  log_message(LogLevel::warning,
              "the cluster has format {}, so the disks are only checked until `evac upgrade "
              "finish`: shard={}",
              shard.view.get_cluster().format_version, options.shard_index);
  co_await DiskChecker(shard, context, options, std::move(records)).run();
}

}  // namespace evac
