#pragma once

#include <functional>

#include "server/shard_state.h"

namespace evac {

/// Gets a response that has a member's entry and its record of the volume. Returns true if no
/// further one is needed.
using MemberRecordVisitor = std::function<bool(DiskId, const GetTableRequest::Response&)>;

/// Asks the active members of `entry` other than `local_disk`, which needs no controller. Returns
/// true once `visit_record` has.
Task<bool> query_member_records(ShardState& shard, ExtentId extent, const ExtentEntry& entry,
                                DiskId local_disk, MemberRecordVisitor visit_record);

}  // namespace evac
