#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

struct AuditOptions {
  std::optional<std::string> volume;
  std::optional<Duration> maximum_age;
};

std::string format_outcome(const AuditRecord& record) {
  if (record.error.empty()) return "ok";
  return record.error == AuditRecord::kUnknownOutcome ? record.error : "failed: " + record.error;
}

Result<void> list_audit(Invocation& invocation, ClusterSession& session,
                        const AuditOptions& options) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"TIME", "CLIENT", "VIA", "ACTION", "VOLUME", "DETAILS", "RESULT"}};
  for (const AuditRecord& record : EVAC_TRY(session.call_controller(ListAuditRequest{}))) {
    if ((options.volume && record.volume != *options.volume) ||
        (options.maximum_age && get_wall_time() - record.time > *options.maximum_age)) {
      continue;
    }
    const std::string time = format_utc_time(record.time);
    document.push_back({{"time", time},
                        {"client", record.client},
                        {"via", record.via},
                        {"action", record.action},
                        {"volume", record.volume},
                        {"details", record.details},
                        {"error", record.error.empty() ? Json() : Json(record.error)}});
    rows.push_back({time, record.client, record.via, record.action, record.volume,
                    fmt::format("{:.60}", record.details), format_outcome(record)});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_audit_command(Command root) {
  const auto options = std::make_shared<AuditOptions>();
  root.add_command("audit", "Show who opened volumes and ran commands, oldest first",
                   {"evac audit", "evac audit --volume scans --since 24h --json"},
                   make_cluster_action(list_audit, options))
      .add_option({"--volume", "NAME", "Show only the records of this volume"}, options->volume,
                  parse_text)
      .add_option({"--since", "DURATION", "Show only the records of this last period"},
                  options->maximum_age, parse_positive_duration);
}

}  // namespace evac
