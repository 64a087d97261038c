#include "server/disks/disk_eraser.h"

#include "base/log.h"
#include "disk/engine/erasure.h"

namespace evac {

Task<Result<EraseDiskRequest::Response>> DiskEraser::erase_disk(const EraseDiskRequest& request) {
  if (!erasures_.contains(request.disk)) {
    EVAC_CO_TRY(co_await opener_.load_records());
    const std::vector<DiskRecord>& removed = opener_.get_records().removed_disks;
    const auto record = std::ranges::find(removed, request.disk, &DiskRecord::id);
    if (record == removed.end() || !record->is_drain_recorded) {
      co_return make_error(ErrorCode::conflict,
                           "{} was not removed from this server as a drained disk", request.disk);
    }
    if (erasures_.try_emplace(request.disk).second) tasks_.spawn(run_erasure(*record));
  }
  const Result<EraseDiskRequest::Response> progress = erasures_.at(request.disk);
  if (!progress) erasures_.erase(request.disk);
  co_return progress;
}

Task<void> DiskEraser::run_erasure(DiskRecord record) {
  if (const Result<void> result = co_await erase_recorded_disk(record); !result) {
    log_message(LogLevel::error, "data remains on a removed disk: disk={} path={} cause={}",
                record.id, record.path, result.error().message);
    erasures_.at(record.id) = std::unexpected(result.error());
    co_return;
  }
  log_message(LogLevel::info, "erased disk: disk={} path={}", record.id, record.path);
  erasures_.at(record.id)->is_complete = true;
}

Task<Result<void>> DiskEraser::erase_recorded_disk(const DiskRecord& record) {
  const std::unique_ptr<Device> device =
      EVAC_CO_TRY(co_await context_.open_device({.path = record.path}));
  const auto superblock = EVAC_CO_TRY(co_await store::read_superblock(*device));
  if (!superblock) {
    co_return make_error(ErrorCode::not_found,
                         "path={} is blank, so the disk was either erased before or is elsewhere",
                         record.path);
  }
  if (superblock->uuid != record.uuid) {
    co_return make_error(ErrorCode::not_found, "path={} holds disk_uuid={}, not {}", record.path,
                         superblock->uuid, record.uuid);
  }
  co_return co_await store::erase_device(*device, *superblock, [&](uint64_t erased_bytes) {
    erasures_.at(record.id) = EraseDiskRequest::Response{erased_bytes, superblock->size_bytes};
  });
}

}  // namespace evac
