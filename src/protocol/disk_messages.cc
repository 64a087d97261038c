#include "protocol/disk_messages.h"

#include "net/network.h"

namespace evac {

bool ShardIdentity::has_server_address(const DiskRecord& record) const {
  const Result<HostPort> own = parse_address(address);
  const Result<HostPort> recorded = parse_address(record.address);
  return own && recorded && own->host == recorded->host &&
         own->port - shard_index == recorded->port - record.shard_index;
}

}  // namespace evac
