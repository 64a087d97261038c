#include "server/replica/member_records.h"

namespace evac {
namespace {

/// Needs no controller. Returns null if the address of `disk` is unknown.
RpcClient* find_connection(ShardState& shard, DiskId disk) {
  if (RpcClient* connection = shard.directory.find_connection(disk)) return connection;
  const std::string* address = shard.addresses ? shard.addresses->find_address(disk) : nullptr;
  return address != nullptr ? &shard.connections.get_client(*address) : nullptr;
}

}  // namespace

Task<bool> query_member_records(ShardState& shard, ExtentId extent, const ExtentEntry& entry,
                                DiskId local_disk, MemberRecordVisitor visit_record) {
  bool is_complete = false;
  size_t pending_count = 0;
  Signal answered;
  const auto ask_member = [&](DiskId member, RpcClient* connection) -> Task<void> {
    // A request without an epoch is stale, so the answer holds the member's entry.
    const GetTableRequest request{.header = {member, extent}, .needs_volume_record = true};
    const auto response = co_await connection->call(request);
    if (response && response->status.newer_entry && !response->volume_record.empty()) {
      is_complete |= visit_record(member, *response);
    }
    --pending_count;
    answered.notify_all();
  };
  TaskScope requests;
  for (const DiskId member : entry.get_active_members()) {
    RpcClient* connection = find_connection(shard, member);
    if (member == local_disk || connection == nullptr) continue;
    ++pending_count;
    requests.spawn(ask_member(member, connection));
  }
  while (!is_complete && pending_count > 0) co_await answered.wait();
  co_return is_complete;
}

}  // namespace evac
