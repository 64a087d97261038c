#pragma once

#include "server/hosted_disk.h"

namespace evac {

/// The disks of one shard.
class DiskSet {
 public:
  /// The registered disks, in the order of their registration.
  const std::vector<std::shared_ptr<HostedDisk>>& get_hosted_disks() const { return disks_; }
  std::shared_ptr<HostedDisk> find_disk(DiskId id) const {
    const auto found = std::ranges::find(disks_, id, &HostedDisk::id);
    return found != disks_.end() ? *found : nullptr;
  }
  HostedDisk& add_disk(DiskId id, std::unique_ptr<BlockStore> store, Revision start_revision) {
    return *disks_.emplace_back(std::make_shared<HostedDisk>(id, std::move(store), start_revision));
  }
  /// Each of them is closed when its last request has ended.
  void drop_removed_disks() {
    std::erase_if(disks_, [](const auto& disk) { return disk->instruction.is_removed; });
  }

  /// An open store whose registration is pending, which a reconciliation reads; otherwise null.
  BlockStore* find_registering_store(Uuid uuid) const {
    const auto found = registering_stores_.find(uuid);
    return found != registering_stores_.end() ? found->second : nullptr;
  }
  void start_registration(BlockStore& store) { registering_stores_[store.get_uuid()] = &store; }
  void end_registration(Uuid uuid) { registering_stores_.erase(uuid); }

  /// The clusters that the superblocks of refused disks name.
  const std::vector<ForeignDisk>& get_foreign_disks() const { return foreign_disks_; }
  void add_foreign_disk(const ForeignDisk& disk) { foreign_disks_.push_back(disk); }
  void remove_foreign_disk(const ForeignDisk& disk) { std::erase(foreign_disks_, disk); }

 private:
  std::vector<std::shared_ptr<HostedDisk>> disks_;
  std::map<Uuid, BlockStore*> registering_stores_;
  std::vector<ForeignDisk> foreign_disks_;
};

}  // namespace evac
