#include "server/disks/absence_recheck.h"

#include "disk/engine/log/write_log.h"

namespace evac {
namespace {

constexpr Duration kFirstDelay = 1s;
constexpr Duration kMaximumDelay = 1h;
constexpr Duration kAppearanceTimeout = 1min;

}  // namespace

Task<bool> recheck_absent_disk(ServerContext& context, DiskSpecification specification,
                               std::vector<DiskRecord> records) {
  std::erase_if(records, [&](const DiskRecord& record) {
    return record.path != specification.path || context.survey.has_found_disk(record.uuid);
  });
  specification.size_bytes = 0;
  for (const TimePoint deadline = get_now() + kAppearanceTimeout; !records.empty();) {
    const auto device = co_await context.open_device(specification);
    if (device || device.error().code != ErrorCode::not_found || get_now() >= deadline) break;
    co_await sleep_for(kFirstDelay);
  }
  for (Duration delay = kFirstDelay; !records.empty() && delay < kMaximumDelay; delay *= 2) {
    co_await sleep_for(delay);
    const auto device = co_await context.open_device(specification);
    if (!device || (*device)->is_dead()) break;
    const auto superblock = (co_await store::read_superblock(**device)).value_or(std::nullopt);
    if (superblock) co_return std::ranges::count(records, superblock->uuid, &DiskRecord::uuid) > 0;
  }
  co_return false;
}

Task<void> wait_for_missing_host(ServerContext& context, DiskSpecification specification,
                                 const std::vector<DiskRecord>& records) {
  specification.size_bytes = 0;
  const auto is_missing = [&](Uuid disk) {
    return context.write_log->is_host_missing(disk) &&
           !context.survey.is_open(disk, specification.path);
  };
  const auto is_expected = [&](const DiskRecord& record) {
    return record.path == specification.path && is_missing(record.uuid);
  };
  while (true) {
    co_await sleep_for(kFirstDelay);
    if (std::ranges::none_of(records, is_expected)) continue;
    const auto device = co_await context.open_device(specification);
    if (!device || (*device)->is_dead()) continue;
    const auto superblock = (co_await store::read_superblock(**device)).value_or(std::nullopt);
    if (superblock && is_missing(superblock->uuid)) co_return;
  }
}

}  // namespace evac
