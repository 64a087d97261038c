#include "config/text_file.h"
#include "disk/health/risk.h"
#include "disk/health/risk_scores.h"
#include "protocol/storage_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/disk_addition.h"
#include "tools/cli/disk_removal.h"
#include "tools/cli/disk_selection.h"
#include "tools/cli/drain_progress.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

struct DiskOptions {
  std::vector<std::string> ids;
  DiskFilter filter;
  std::string id;
  bool is_waiting = false;
  bool is_forced = false;
  std::optional<double> risk;
  std::string path;
};

/// An absent filter selects every disk.
struct ListOptions {
  DiskFilter filter;
  std::optional<DiskState> state;
  bool is_plaintext_only = false;
  bool is_safe_to_pull_only = false;
  bool is_id_only = false;
};

std::string describe_state(const DiskSummary& disk) {
  const char* condition = disk.record.is_slow ? " (slow)" : "";
  return fmt::format("{}{}", get_state_name(disk.state),
                     disk.is_stalled() ? " (stalled)" : condition);
}

std::string describe_encryption(const DiskRecord& record) {
  return record.is_encrypted() ? "encrypted" : "plaintext";
}

bool is_selected(const DiskSummary& disk, const ListOptions& options) {
  return options.filter.matches(disk.record) && options.state.value_or(disk.state) == disk.state &&
         (!options.is_safe_to_pull_only || disk.is_safe_to_pull()) &&
         !(options.is_plaintext_only && disk.record.is_encrypted());
}

/// A lost or rolled-back map does not know which disks hold data.
Result<void> check_map_complete(ClusterSession& session) {
  for (const HealthCheck& check :
       EVAC_TRY(session.call_controller(GetStatusRequest{.allows_outdated_map = false})).checks) {
    if (!check.code.starts_with("map_") || check.severity == CheckSeverity::info) continue;
    return make_error(ErrorCode::conflict, "no disk is safe to pull: {}", check.message);
  }
  return {};
}

Result<void> list_disks(Invocation& invocation, ClusterSession& session,
                        const ListOptions& options) {
  if (options.is_safe_to_pull_only) EVAC_TRY(check_map_complete(session));
  Json document = Json::array();
  std::vector<TableRow> rows = {{"ID", "SERVER", "RACK", "FIRMWARE", "STATE", "RISK", "EXTENTS",
                                 "USED", "CAPACITY", "KIND", "ENCRYPTION", "SERIAL", "SLOT"}};
  if (options.is_safe_to_pull_only) rows.front().emplace_back("STEPS");
  for (const DiskSummary& disk : EVAC_TRY(session.list_disks())) {
    if (!is_selected(disk, options)) continue;
    const DiskRecord& record = disk.record;
    if (invocation.is_json) document.push_back(convert_to_json(disk));
    rows.push_back({fmt::format("{}", record.id), record.server, record.rack,
                    describe_property(record.firmware), describe_state(disk),
                    fmt::format("{:.3f}", disk.risk.risk), fmt::to_string(disk.extent_count),
                    format_size(disk.used_bytes), format_size(record.capacity_bytes),
                    std::string(get_kind_name(record.kind)), describe_encryption(record),
                    describe_property(record.serial), record.slot.empty() ? "-" : record.slot});
    if (options.is_safe_to_pull_only) rows.back().push_back(describe_pull_steps(disk));
  }
  if (options.is_id_only && !invocation.is_json) {
    for (const TableRow& row : std::span(rows).subspan(1)) fmt::print("{}\n", row.front());
  } else {
    print_result(invocation, document, format_table(rows));
  }
  return {};
}

Result<void> show_disk(Invocation& invocation, ClusterSession& session,
                       const DiskOptions& options) {
  const DiskSummary disk = EVAC_TRY(session.find_disks({options.id})).front();
  const DiskRecord& record = disk.record;
  std::vector<TableRow> rows = {
      {"Disk", fmt::format("{}", record.id)},
      {"State", describe_state(disk)},
      {"Server", fmt::format("{} in {}, at {}", record.server, record.rack, record.address)},
      {"Path", record.path},
      {"Kind", std::string(get_kind_name(record.kind))},
      {"Serial number", describe_property(record.serial)},
      {"Slot", describe_property(record.slot)},
      {"Safe to pull", disk.is_safe_to_pull() ? describe_pull_steps(disk) : "no"},
      {"Encryption", describe_encryption(record)},
      {"Model", fmt::format("{}, firmware {}", describe_property(record.model),
                            describe_property(record.firmware))},
      {"Space", fmt::format("{} of {} used by {} extents", format_size(disk.used_bytes),
                            format_size(record.capacity_bytes), disk.extent_count)},
      {"Service time", format_duration(disk.service_time)},
      {"Last scrub", disk.last_scrub_time ? format_utc_time(*disk.last_scrub_time) : "none yet"},
      {"Errors", fmt::format("{} read, {} write, {} checksum since the server started",
                             disk.faults.read_errors, disk.faults.write_errors,
                             disk.faults.checksum_errors)}};
  if (record.is_flagged()) {
    const bool is_ordered = record.drain_cause == DrainCause::operator_order;
    rows.push_back({"Drain cause", is_ordered ? "operator order" : "risk score"});
  }
  if (record.external_risk) {
    rows.push_back({"External risk", fmt::to_string(*record.external_risk)});
  }
  rows.push_back({"Risk", fmt::format("{:.3f}", disk.risk.risk)});
  if (disk.risk.reasons.empty()) rows.push_back({"", "no warning sign in the telemetry"});
  for (const std::string& reason : disk.risk.reasons) rows.push_back({"", reason});
  print_result(invocation, convert_to_json(disk), format_table(rows));
  return {};
}

/// Returns the disks as they were before the change.
Result<std::vector<DiskSummary>> change_disks(ClusterSession& session, DiskAction action,
                                              const DiskOptions& options) {
  std::vector<DiskSummary> disks = EVAC_TRY(session.find_disks(options.ids));
  ChangeDisksRequest request{.action = action, .is_forced = options.is_forced};
  for (const DiskSummary& disk : disks) request.disks.push_back(disk.record.id);
  EVAC_TRY(session.call_controller(request));
  return disks;
}

void print_change(const Invocation& invocation, std::string_view label,
                  const std::vector<std::string>& ids) {
  print_result(invocation, {{"disks", ids}}, fmt::format("{}: {}", label, fmt::join(ids, " ")));
}

Result<void> fail_disks(Invocation& invocation, ClusterSession& session,
                        const DiskOptions& options) {
  EVAC_TRY(change_disks(session, DiskAction::mark_failed, options));
  print_change(invocation, "Marked as failed", options.ids);
  return {};
}

Result<void> drain_disks(Invocation& invocation, ClusterSession& session,
                         const DiskOptions& options) {
  const auto disks = EVAC_TRY(change_disks(session, DiskAction::drain, options));
  if (options.is_waiting) EVAC_TRY(wait_for_drain(session, disks));
  print_change(invocation, options.is_waiting ? "Drained" : "Draining", options.ids);
  return {};
}

Result<void> undrain_disks(Invocation& invocation, ClusterSession& session,
                           const DiskOptions& options) {
  const auto disks = EVAC_TRY(change_disks(session, DiskAction::undrain, options));
  print_change(invocation, "Returned to service", options.ids);
  for (const DiskSummary& disk : disks) {
    if (!disk.record.health.is_flagged) continue;
    print_diagnostic(
        "Warning: the telemetry of {0} predicts a failure ({1}); `evac disk drain {0}` "
        "resumes its drain\n",
        disk.record.id, assess_risk(disk.record.health, {}).reasons.front());
  }
  return {};
}

Result<void> wait_for_disks(Invocation& invocation, ClusterSession& session,
                            const DiskOptions& options) {
  EVAC_TRY(wait_for_drain(session, EVAC_TRY(session.find_disks(options.ids))));
  print_change(invocation, "Drained", options.ids);
  return {};
}

/// Sends `request` to the shard of each disk.
template <typename Request>
Result<void> call_disk_shards(ClusterSession& session, const DiskOptions& options,
                              Request request) {
  for (const DiskSummary& disk : EVAC_TRY(session.find_disks(options.ids))) {
    request.header.disk = disk.record.id;
    EVAC_TRY(session.get_loop().run(session.call_shard(disk.record.address, request)));
  }
  return {};
}

Result<void> accept_salvage(Invocation& invocation, ClusterSession& session,
                            const DiskOptions& options) {
  EVAC_TRY(
      call_disk_shards(session, options, AcceptSalvageRequest{.is_forced = options.is_forced}));
  print_diagnostic(
      "evac: warning: an extent without another intact copy can now read outdated blocks; `evac "
      "snapshot list` shows the snapshots that have lost such an extent as damaged\n");
  print_change(invocation, "Salvaged blocks accepted", options.ids);
  return {};
}

Result<void> accept_block_loss(Invocation& invocation, ClusterSession& session,
                               const DiskOptions& options) {
  EVAC_TRY(call_disk_shards(session, options, AcceptBlockLossRequest{}));
  print_change(invocation, "Retained blocks given up", options.ids);
  return {};
}

Result<void> set_disk_risk(Invocation& invocation, ClusterSession& session,
                           const DiskOptions& options) {
  const DiskId disk = EVAC_TRY(parse_disk_id(options.id));
  EVAC_TRY(session.call_controller(SetDiskRiskRequest{{{disk, options.risk}}}));
  print_change(invocation, options.risk ? "External risk set" : "External risk withdrawn",
               {options.id});
  return {};
}

Result<void> import_risk_scores(Invocation& invocation, ClusterSession& session,
                                const DiskOptions& options) {
  const auto scores =
      parse_risk_scores(EVAC_TRY(read_text_file(options.path, kMaximumRiskScoreBytes)));
  if (!scores) {
    return make_error(scores.error().code, "{}: {}", options.path, scores.error().message);
  }
  EVAC_TRY(session.call_controller(SetDiskRiskRequest{.scores = *scores, .is_list = true},
                                   SetDiskRiskRequest::kTimeout));
  const std::vector<DiskSummary> disks = EVAC_TRY(session.list_disks());
  size_t score_count = 0;
  for (const ExternalRisk& score : *scores) {
    if (std::ranges::binary_search(disks, score.disk, {},
                                   [](const DiskSummary& disk) { return disk.record.id; })) {
      ++score_count;
    } else {
      print_diagnostic("Warning: ignored the score of {}, which was removed\n", score.disk);
    }
  }
  print_result(invocation, {{"score_count", score_count}},
               fmt::format("External risk scores imported: {}", score_count));
  return {};
}

/// Returns an action that calls `function` with the ids that the user has given or selected.
Action make_selection_action(auto function, const std::shared_ptr<DiskOptions>& options) {
  const auto select_and_call = [=](Invocation& invocation,
                                   ClusterSession& session) -> Result<void> {
    // A destroyed server has lost its flash device too, but a draining one still needs it.
    const bool includes_log_devices = function == fail_disks;
    if (options->ids.empty())
      options->ids = EVAC_TRY(select_disk_ids(session, options->filter, includes_log_devices));
    return function(invocation, session, *options);
  };
  return [=](Invocation& invocation) -> Result<void> {
    if (options->ids.empty() != options->filter.is_empty())
      return make_cluster_action(select_and_call)(invocation);
    return invocation.make_usage_error(
        "pass either ID, or --server, --rack, --model, --firmware or --serial");
  };
}

void register_list_command(Command group) {
  const auto options = std::make_shared<ListOptions>();
  Command command = group.add_command("list", "List the disks",
                                      {"evac disk list", "evac disk list --state draining --json",
                                       "evac disk remove $(evac disk list --safe-to-pull --ids)"},
                                      make_cluster_action(list_disks, options));
  add_filter_options(command, options->filter)
      .add_option({"--state", "STATE", "Only active, draining, drained, offline or failed disks"},
                  options->state,
                  make_enumeration_parser<DiskState>(
                      {"active", "draining", "drained", "offline", "failed"}))
      .add_flag("--plaintext", "Only the disks that are not encrypted", options->is_plaintext_only)
      .add_flag("--safe-to-pull", "Only the disks that may be pulled after `evac disk remove`",
                options->is_safe_to_pull_only)
      .add_flag("--ids", "Print only the ids, one to a line", options->is_id_only);
}

}  // namespace

void register_disk_commands(Command root) {
  const auto options = std::make_shared<DiskOptions>();
  Command group = root.add_group("disk", "Inspect, drain, add and remove disks");
  const auto add_list_command = [&](const std::string& name, const std::string& description,
                                    const std::string& example, auto function) {
    return group.add_command(name, description, {example}, make_cluster_action(function, options))
        .add_list(make_disk_list_option(), options->ids);
  };
  const auto add_selection_command = [&](const std::string& name, const std::string& description,
                                         auto function) {
    Command command = group.add_command(name, description,
                                        {fmt::format("evac disk {} disk-1 disk-2", name),
                                         fmt::format("evac disk {} --server storage-0", name)},
                                        make_selection_action(function, options));
    command.add_list({"ID", "", "Disk ids from `evac disk list`, unless options select the disks"},
                     options->ids);
    return add_filter_options(command, options->filter);
  };
  const OptionSpecification id{"ID", "", "Disk id from `evac disk list`", Presence::required};

  register_list_command(group);
  group
      .add_command("show", "Show one disk and explain its risk score", {"evac disk show disk-1"},
                   make_cluster_action(show_disk, options))
      .add_option(id, options->id, parse_text);
  add_selection_command("drain", "Move every copy off the disks", drain_disks)
      .add_flag("--wait", "Show progress until all of the disks are drained", options->is_waiting);
  add_selection_command("wait", "Show the progress of running drains without ordering one",
                        wait_for_disks);
  add_selection_command("undrain", "Cancel a drain and return the disks to service", undrain_disks);
  register_addition_commands(group);
  add_list_command("remove", "Unregister drained or failed disks, and erase drained plaintext ones",
                   "evac disk remove disk-1",
                   [](Invocation& invocation, ClusterSession& session, const DiskOptions& values) {
                     return remove_disks(invocation, session, values.ids, values.is_forced);
                   })
      .add_flag("--force", "Even if their write logs can hold writes of absent disks",
                options->is_forced);
  add_selection_command(
      "fail", "Confirm that offline disks are powered off or destroyed, or give up stalled ones",
      fail_disks)
      .add_flag("--force", "Even if an extent has no running copy, or one on another offline disk",
                options->is_forced);
  add_list_command("accept-salvage", "Serve salvaged blocks that no other copy can confirm",
                   "evac disk accept-salvage disk-1", accept_salvage)
      .add_flag("--force", "Also give up the writes in a missing write log of any member",
                options->is_forced);
  add_list_command("accept-loss", "Give up the unreadable last copies that block a drain or repair",
                   "evac disk accept-loss disk-1", accept_block_loss);
  group
      .add_command("set-risk", "Set a risk score from an external health model",
                   {"evac disk set-risk disk-1 0.9", "evac disk set-risk disk-1 none"},
                   make_cluster_action(set_disk_risk, options))
      .add_option(id, options->id, parse_text)
      .add_option({"RISK", "", "A score in 0..1, or none to withdraw it", Presence::required},
                  options->risk, parse_risk);
  group
      .add_command("import-risk", "Set the external risk scores of many disks from a file",
                   {"evac disk import-risk scores.csv", "model | evac disk import-risk /dev/stdin"},
                   make_cluster_action(import_risk_scores, options))
      .add_option(
          {"FILE", "", "CSV or a JSON array, with the fields id and risk", Presence::required},
          options->path, parse_text);
}

}  // namespace evac
