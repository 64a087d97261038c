#include <fmt/ranges.h>

#include <ranges>

#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr size_t kMaximumListedTargets = 20;

Json convert_to_json(const EvacuationPlan& plan) {
  Json disks = Json::array();
  for (const DiskId disk : plan.disks) disks.push_back(fmt::format("{}", disk));
  Json targets = Json::array();
  for (const EvacuationPlan::Target& target : plan.targets) {
    targets.push_back({{"id", fmt::format("{}", target.disk)},
                       {"bytes", target.byte_count},
                       {"fill_level", target.fill_level}});
  }
  return {{"disks", std::move(disks)},
          {"bytes", plan.byte_count},
          {"extent_count", plan.extent_count},
          {"extents_at_risk", plan.at_risk_extent_count},
          {"extents_blocked", plan.blocked_extent_count},
          {"shortfall_bytes", plan.shortfall_bytes},
          {"rack_shortfalls", evac::convert_to_json(plan.rack_shortfalls)},
          {"estimated_seconds", to_seconds(plan.duration)},
          {"bytes_per_second_per_disk", plan.bytes_per_second_per_disk},
          {"rate_measured", plan.is_rate_measured},
          {"targets", std::move(targets)}};
}

std::string format_targets(std::vector<EvacuationPlan::Target> targets) {
  std::ranges::sort(targets, std::greater(), &EvacuationPlan::Target::fill_level);
  std::vector<TableRow> rows = {{"TARGET", "RECEIVES", "FILL AFTERWARDS"}};
  for (const EvacuationPlan::Target& target : targets | std::views::take(kMaximumListedTargets)) {
    rows.push_back({fmt::format("{}", target.disk), format_size(target.byte_count),
                    fmt::format("{:.0f}%", 100 * target.fill_level)});
  }
  if (targets.size() <= kMaximumListedTargets) return format_table(rows);
  return fmt::format("{}\nand {} less full disks, which --json lists", format_table(rows),
                     targets.size() - kMaximumListedTargets);
}

std::string format_plan(const EvacuationPlan& plan) {
  if (plan.disks.empty()) return "No disk is flagged; name disks to see what their drain would do";
  const std::string summary = format_table(
      {{"Disks to drain", fmt::format("{}", fmt::join(plan.disks, " "))},
       {"Data", fmt::format("{} in {} extents, {} of them at risk", format_size(plan.byte_count),
                            plan.extent_count, plan.at_risk_extent_count)},
       {"Estimated time",
        plan.targets.empty() && plan.blocked_extent_count > 0
            ? "unknown, because every move is blocked"
            : fmt::format("{}, at {} {:.1f} MB/s to each of {} disks",
                          format_duration(plan.duration),
                          plan.is_rate_measured ? "the measured" : "an assumed",
                          plan.bytes_per_second_per_disk / 1e6, plan.targets.size())},
       {"Shortfall",
        plan.blocked_extent_count == 0
            ? "none"
            : fmt::format("{} extents have no safe target ({})", plan.blocked_extent_count,
                          describe_shortfall(plan.shortfall_bytes, plan.rack_shortfalls))}});
  return plan.targets.empty() ? summary : summary + "\n\n" + format_targets(plan.targets);
}

Result<void> show_plan(Invocation& invocation, ClusterSession& session,
                       const std::vector<std::string>& ids) {
  PlanEvacuationRequest request;
  for (const DiskSummary& disk : EVAC_TRY(session.find_disks(ids))) {
    request.disks.push_back(disk.record.id);
  }
  const EvacuationPlan plan = EVAC_TRY(session.call_controller(request));
  print_result(invocation, convert_to_json(plan), format_plan(plan));
  return {};
}

Action make_pause_action(bool is_paused) {
  return make_cluster_action([=](Invocation& invocation, ClusterSession& session) -> Result<void> {
    EVAC_TRY(session.call_controller(UpdateSettingsRequest{.is_evacuation_paused = is_paused}));
    print_result(invocation, {{"evacuation_paused", is_paused}},
                 is_paused ? "Evacuation is paused; repair of lost copies continues"
                           : "Evacuation is running");
    return {};
  });
}

}  // namespace

void register_evacuation_commands(Command root) {
  Command evacuation = root.add_group("evacuation", "Predict, pause and resume planned moves");
  const auto ids = std::make_shared<std::vector<std::string>>();
  evacuation
      .add_command("plan", "Predict the drain of the flagged disks, without changing anything",
                   {"evac evacuation plan", "evac evacuation plan disk-3 disk-7 --json"},
                   make_cluster_action(show_plan, ids))
      .add_list({"ID", "", "Disks to count as flagged too"}, *ids);
  evacuation.add_command("pause", "Pause planned moves; repair of lost copies continues",
                         {"evac evacuation pause"}, make_pause_action(true));
  evacuation.add_command("resume", "Resume planned moves", {"evac evacuation resume"},
                         make_pause_action(false));
}

}  // namespace evac
