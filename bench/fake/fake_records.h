#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "protocol/recovery_messages.h"
#include "protocol/shard_messages.h"

namespace evac::fake {

/// What the disks of one shard would store of the map, kept in memory.
class FakeRecords {
 public:
  void add_disk(Uuid uuid, DiskId id) { ids_[uuid] = id; }
  void apply_update(const HeartbeatRequest::Response& update);
  DiskInventory read_inventory(Uuid uuid) const;

 private:
  std::map<Uuid, DiskId> ids_;
  Revision revision_ = Revision::none;
  DiskGrouping grouping_;
  std::map<std::string, RecordCopy> records_;
  /// Encoded, which takes a third of the memory.
  std::map<DiskId, boost::unordered_flat_map<ExtentId, std::string>> entries_;
};

}  // namespace evac::fake
