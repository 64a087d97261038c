#include "server/disks/disk_format_upgrade.h"

#include "base/log.h"

namespace evac {
namespace {

constexpr Duration kRetryInterval = 10s;

}  // namespace

Task<void> upgrade_disk_format(BlockStore& store) {
  if (store.get_superblock().format_version == store::kFormatVersion) co_return;
  while (!store.has_failed()) {
    const Result<void> result = co_await store.upgrade_format();
    if (result) co_return;
    log_message(LogLevel::warning, "cannot upgrade the format of a disk: cause={}",
                result.error().message);
    co_await sleep_for(kRetryInterval);
  }
}

}  // namespace evac
