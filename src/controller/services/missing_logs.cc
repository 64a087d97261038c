#include "controller/services/missing_logs.h"

#include "controller/name_list.h"

namespace evac {

MissingLogs list_missing_logs(const Fleet& fleet) {
  MissingLogs logs;
  for (const FleetDisk& disk : fleet.get_disks()) {
    for (const Uuid host : disk.report.log.missing_hosts) {
      if (fleet.is_available(disk)) logs[host].push_back(disk.record.id);
    }
  }
  return logs;
}

void check_missing_logs(const Fleet& fleet, std::vector<HealthCheck>& checks) {
  const MissingLogs logs = list_missing_logs(fleet);
  if (logs.empty()) return;
  std::map<Uuid, DiskId> hosts;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (logs.contains(disk.record.uuid)) hosts[disk.record.uuid] = disk.record.id;
  }
  for (const auto& [uuid, disks] : logs) {
    const auto host = hosts.find(uuid);
    checks.push_back(
        {"missing_write_log", CheckSeverity::degraded,
         fmt::format("{} disks of server {} have not replayed the write log on {}: {}",
                     disks.size(), fleet.get_disk(disks.front()).record.server,
                     host != hosts.end() ? fmt::format("{}", host->second)
                                         : fmt::format("the device with uuid={}", uuid),
                     summarize_disk_ids(disks)),
         "They copy the missing writes from other servers, or replay the log when its device is in "
         "their server again. If neither is possible, `evac disk accept-salvage --force` gives up "
         "the writes of the last seconds before the crash."});
  }
}

Result<void> check_log_host_removal(const Fleet& fleet, const DiskRecord& host) {
  const MissingLogs logs = list_missing_logs(fleet);
  const auto log = logs.find(host.uuid);
  if (log == logs.end()) return {};
  return make_error(
      ErrorCode::conflict,
      "cannot remove {}: its write log can hold acknowledged writes of {}. Wait until "
      "the check missing_write_log of `evac status` has ended",
      host.id, summarize_disk_ids(log->second));
}

}  // namespace evac
