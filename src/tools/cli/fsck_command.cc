#include <set>

#include "protocol/storage_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/fsck/cluster_check.h"

namespace evac {
namespace {

/// A call that fails sooner was refused, so its server is not running.
constexpr Duration kSlowFailureTime = 400ms;
constexpr Duration kHandshakeWaitTimeout = 4s;
constexpr Duration kHandshakePollInterval = 50ms;

/// A connection's first attempt can time out in the TLS handshake with a busy server. Calls then
/// fail at once until a longer attempt has succeeded.
Task<Result<void>> wait_for_handshake(RpcClient& shard) {
  const ProbeShardRequest request;
  const TimePoint start_time = get_now();
  if (co_await shard.call(request) || get_now() - start_time < kSlowFailureTime) co_return {};
  while (!co_await shard.call(request)) co_await sleep_for(kHandshakePollInterval);
  co_return {};
}

/// Ignores failures, which the check reports.
void connect_to_shards(ClusterSession& session) {
  const auto listing = session.call_controller(ListDisksRequest{.allows_outdated_map = true}, 2s);
  if (!listing) return;
  std::set<std::string> addresses;
  for (const DiskSummary& disk : listing->disks) {
    if (disk.record.is_online()) addresses.insert(disk.record.address);
  }
  std::vector<Task<Result<void>>> waits;
  waits.reserve(addresses.size());
  for (const std::string& address : addresses) {
    waits.push_back(run_with_timeout(
        kHandshakeWaitTimeout, wait_for_handshake(session.get_connections().get_client(address))));
  }
  std::ignore = session.get_loop().run(wait_for_all(std::move(waits)));
}

Result<void> run_fsck(Invocation& invocation, ClusterSession& session) {
  if (!session.get_config().certificates.empty()) connect_to_shards(session);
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
