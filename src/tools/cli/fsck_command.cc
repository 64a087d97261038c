#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/fsck/cluster_check.h"

namespace evac {
namespace {

Result<void> run_fsck(Invocation& invocation, ClusterSession& session) {
  const ClusterCheckReport report = EVAC_TRY(
      session.get_loop().run(check_cluster(session.get_controllers(), session.get_connections())));
  std::vector<TableRow> rows = {{"Blocks checked", fmt::to_string(report.blocks_checked)},
                                {"Minimum copies", fmt::to_string(report.min_copies)},
                                {"Errors", fmt::to_string(report.errors.size())}};
  if (report.metadata_pages_repaired > 0) {
    rows.insert(rows.end() - 1,
                {"Metadata pages repaired", fmt::to_string(report.metadata_pages_repaired)});
  }
  for (const std::string& error : report.errors) rows.push_back({"", error});
  print_result(invocation,
               {{"blocks_checked", report.blocks_checked},
                {"min_copies", report.min_copies},
                {"metadata_pages_repaired", report.metadata_pages_repaired},
                {"errors", report.errors}},
               format_table(rows));
  if (report.errors.empty()) return {};
  return make_error(ErrorCode::corrupt, "fsck failed: error_count={}", report.errors.size());
}

}  // namespace

void register_fsck_command(Command root) {
  root.add_command("fsck", "Read every copy of every block and compare the disks with the map",
                   {"evac fsck", "evac fsck --json"}, make_cluster_action(run_fsck));
}

}  // namespace evac
