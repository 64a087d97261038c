#include "tools/cli/disk_removal.h"

#include "protocol/disk_messages.h"
#include "tools/cli/disk_selection.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr Duration kRemovalPollInterval = 100ms;
constexpr Duration kReportTimeout = 2s;
constexpr Duration kProgressInterval = 5s;
/// Allows for a restart of the server, and for a few bad sectors.
constexpr Duration kStallTimeout = 30s;

/// `disk` predates the removal. Succeeds if the disk reveals nothing. Otherwise the error says why
/// data remains.
Task<Result<void>> erase_plaintext(ClusterSession& session, DiskSummary disk) {
  const DiskRecord& record = disk.record;
  if (record.is_encrypted()) co_return {};
  const bool is_resumed = record.presence == DiskPresence::removed && record.is_drain_recorded;
  if (disk.state != DiskState::drained && !is_resumed) {
    co_return make_error(ErrorCode::conflict,
                         "it was {} instead of drained, so it may hold a last copy",
                         get_state_name(disk.state));
  }
  uint64_t erased_bytes = 0;
  TimePoint next_print_time = get_now() + kProgressInterval;
  std::string stall_cause = "the disk does not answer";
  for (TimePoint deadline = get_now() + kStallTimeout; get_now() < deadline;
       co_await sleep_for(kRemovalPollInterval)) {
    const auto progress = co_await run_with_timeout(
        kStallTimeout, session.call_shard(record.address, EraseDiskRequest{record.id}));
    if (!progress) {
      if (!is_transient(progress.error().code)) co_return std::unexpected(progress.error());
      stall_cause = progress.error().message;
      continue;
    }
    if (progress->is_complete) co_return {};
    if (std::exchange(erased_bytes, progress->erased_bytes) == progress->erased_bytes) continue;
    deadline = get_now() + kStallTimeout;
    if (get_now() < next_print_time) continue;
    next_print_time = get_now() + kProgressInterval;
    print_diagnostic("Erasing {}: {} of {}\n", record.id, format_size(erased_bytes),
                     format_size(progress->size_bytes));
  }
  co_return make_error(ErrorCode::timeout,
                       "its erasure has stalled ({}); repeat the command to resume it",
                       stall_cause);
}

/// A disk is `drained` only once its server has reported it empty, which each controller learns
/// by itself.
Result<std::vector<DiskSummary>> find_settled_disks(ClusterSession& session,
                                                    const std::vector<std::string>& ids,
                                                    const ListDisksRequest& request) {
  const auto is_emptying = [](const DiskSummary& disk) {
    return disk.state == DiskState::draining && disk.extent_count == 0;
  };
  for (const TimePoint deadline = get_now() + kReportTimeout;;
       session.wait_for(kRemovalPollInterval)) {
    auto disks = session.find_disks(ids, request);
    if (!disks || std::ranges::none_of(*disks, is_emptying) || get_now() >= deadline) return disks;
  }
}

}  // namespace

Result<void> remove_disks(Invocation& invocation, ClusterSession& session,
                          const std::vector<std::string>& ids, bool is_forced) {
  ChangeDisksRequest request{.action = DiskAction::remove, .is_forced = is_forced};
  for (const std::string& id : ids) request.disks.push_back(EVAC_TRY(parse_disk_id(id)));
  const auto disks = EVAC_TRY(find_settled_disks(session, ids, {.removed_disks = request.disks}));
  EVAC_TRY(session.call_controller(request));

  std::vector<Task<Result<void>>> erasures;
  erasures.reserve(disks.size());
  for (const DiskSummary& disk : disks) erasures.push_back(erase_plaintext(session, disk));
  const std::vector<Result<void>> results =
      session.get_loop().run(wait_for_all(std::move(erasures)));

  Json document = {{"disks", ids}, {"erased", Json::array()}, {"data_remains", Json::array()}};
  std::string text = fmt::format("Removed: {}", fmt::join(ids, " "));
  for (size_t index = 0; index < disks.size(); ++index) {
    const std::string id = fmt::format("{}", disks[index].record.id);
    if (const DiskId successor = disks[index].successor; successor != DiskId::none) {
      text += fmt::format("\nDo not pull {}: {} has its drive or location", id, successor);
    } else {
      text += fmt::format("\nPull {}: {}", id, describe_location(disks[index].record));
    }
    if (!results[index]) {
      document["data_remains"].push_back({{"id", id}, {"reason", results[index].error().message}});
      text +=
          fmt::format("\nUnencrypted data remains on {}: {}", id, results[index].error().message);
    } else if (!disks[index].record.is_encrypted()) {
      document["erased"].push_back(id);
      text += fmt::format("\nErased: {}", id);
    }
  }
  print_result(invocation, document, text);
  return {};
}

}  // namespace evac
