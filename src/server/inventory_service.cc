#include "server/inventory_service.h"

#include "protocol/recovery_messages.h"

namespace evac {

void add_inventory_service(const ShardState& shard, RpcServer& server) {
  server.add_handler<ReadInventoryRequest>(
      [&shard](const ReadInventoryRequest& request) -> Task<Result<DiskInventory>> {
        if (BlockStore* store = shard.disks.find_registering_store(request.disk)) {
          co_return read_inventory(*store);
        }
        for (const auto& disk : shard.disks.get_hosted_disks()) {
          if (disk->store->get_uuid() == request.disk) co_return read_inventory(*disk->store);
        }
        co_return make_error(ErrorCode::unavailable, "uuid={} is not open at this address",
                             request.disk);
      });
}

}  // namespace evac
