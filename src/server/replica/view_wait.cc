#include "server/replica/view_wait.h"

#include "server/replica/name_check.h"

namespace evac {

Task<Result<void>> wait_for_view(ShardState& shard, const ReplicaHeader& header) {
  ShardView& view = shard.view;
  // A shard that stored data for a name that it has yet to learn would serve it to the former name.
  if (!check_volume_name(view, header) &&
      !co_await view.wait_for_revision(header.volume_name->revision)) {
    co_return make_error(ErrorCode::unavailable, "map revision={} is behind name revision={}",
                         view.get_revision(), header.volume_name->revision);
  }
  if (view.get_revision() >= header.map_revision) co_return {};
  const std::shared_ptr<HostedDisk> disk = shard.disks.find_disk(header.disk);
  if (disk == nullptr || !disk->is_serving()) co_return {};
  const auto found = disk->replicas.find(header.extent);
  if (found != disk->replicas.end() && found->second->entry.epoch >= header.epoch) co_return {};
  if (co_await view.wait_for_revision(header.map_revision)) co_return {};
  co_return make_error(ErrorCode::retry, "map revision={} is behind request revision={}",
                       view.get_revision(), header.map_revision);
}

}  // namespace evac
