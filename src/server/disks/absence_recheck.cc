#include "server/disks/absence_recheck.h"

#include "disk/engine/log/write_log.h"

namespace evac {
namespace {

constexpr Duration kFirstDelay = 1s;
constexpr Duration kMaximumDelay = 1h;
/// Exceeds the time for which the other disks wait for a missing host of the write log.
constexpr Duration kAppearanceTimeout = 1min;

}  // namespace

Task<bool> recheck_absent_disk(ServerContext& context, DiskSpecification specification,
                               std::vector<DiskRecord> records) {
  std::erase_if(records, [&](const DiskRecord& record) {
    return record.path != specification.path || context.survey.has_found_disk(record.uuid);
  });
  specification.size_bytes = 0;
  const auto has_missing_ring = [&](const DiskRecord& record) {
    return context.write_log != nullptr && context.write_log->is_host_missing(record.uuid);
  };
  for (const TimePoint deadline = get_now() + kAppearanceTimeout; !records.empty();) {
    const auto device = co_await context.open_device(specification);
    if (device || device.error().code != ErrorCode::not_found) break;
    if (get_now() >= deadline && std::ranges::none_of(records, has_missing_ring)) break;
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

}  // namespace evac
