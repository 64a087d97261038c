#include "server/replica/lease_service.h"

#include "protocol/access.h"
#include "server/replica/replica_write.h"
#include "server/replica/request_target.h"

namespace evac {
namespace {

constexpr Duration kLeaseExpiryInterval = kLeaseLifetime / 8;
/// What one client can have in flight.
constexpr uint32_t kLeaseSlackBlocks = 512;
/// Of one restricted certificate on one disk.
constexpr size_t kMaximumLeasedBlocks = size_t{2} * kLeaseSlackBlocks;

struct NewBlockCounts {
  uint32_t get_total() const { return hole_count + retained_count; }

  uint32_t hole_count = 0;
  /// The blocks of which a snapshot retains data, so that no reservation covers them.
  uint32_t retained_count = 0;
};

bool has_retained_data(const RequestTarget& target, uint32_t index) {
  const BlockStore& store = *target.disk->store;
  return std::ranges::any_of(store.get_record_table(target.extent, index, 1),
                             [](const BlockInfo& row) { return row.state != BlockState::zero; });
}

/// Returns the blocks of `request` that need space. The write of a fenced sender needs none, and
/// its refusal names the fence.
NewBlockCounts count_new_blocks(const RequestTarget& target, const LeaseSpaceRequest& request) {
  if (target.is_stale() ||
      request.header.generation < target.shard->view.get_generation(target.extent.volume)) {
    return {};
  }
  const VolumeLayers& layers = target.shard->view.get_layers(target.extent.volume);
  NewBlockCounts counts;
  for (uint32_t offset = 0; offset < request.block_count; ++offset) {
    const BlockInfo block =
        target.disk->store->get_block_info(target.extent, request.first_index + offset);
    if (block.version >= request.version) continue;
    if (block.state == BlockState::zero) {
      ++(block.layer != Layer::base && has_retained_data(target, block.index)
             ? counts.retained_count
             : counts.hole_count);
    } else if (layers.needs_record(block.layer, request.layer)) {
      ++counts.retained_count;
    }
  }
  return counts;
}

/// A write takes its space only when it leaves the disk's queue, and one without a lease then
/// consumes that of another write. Waits for the admitted writes unless much more than `new_count`
/// blocks fit beside all that the queue can contain.
Task<void> wait_for_queued_writes(const RequestTarget& target, uint32_t new_count) {
  HostedDisk& disk = *target.disk;
  const uint32_t queued_count =
      disk.store->get_statistics().client_queue_length * kMaximumRangeBlocks;
  if (disk.store->reserve_space(target.extent, new_count + queued_count + kLeaseSlackBlocks,
                                get_client_space_class(target))) {
    co_return;
  }
  const uint64_t sequence = target.shard->write_sequence;
  std::vector<std::shared_ptr<Replica>> replicas;
  for (const auto& [extent, replica] : disk.replicas) {
    if (!replica->admitted_writes.empty()) replicas.push_back(replica);
  }
  for (const std::shared_ptr<Replica>& replica : replicas) {
    while (replica->has_pending_write(sequence, disk.monitor.get_stall_count())) {
      co_await replica->write_completed.wait();
    }
  }
}

}  // namespace

void LeaseService::add_methods(DiskRequestRunner& disk_requests) {
  disk_requests.add_method(*this, &LeaseService::lease_space);
}

Task<Result<LeaseSpaceRequest::Response>> LeaseService::lease_space(
    const LeaseSpaceRequest& request, const RpcServer::Peer& peer) {
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  EVAC_CO_TRY(validate_blocks(shard_.view, target.extent, request.first_index, request.block_count,
                              kMaximumRangeBlocks));
  const Key key(is_restricted(peer->identity) ? peer->identity->name : "", target.disk->id,
                target.extent, request.first_index, request.version);
  if (request.is_release) {
    leases_.erase(key);
  } else if (const uint32_t new_count = count_new_blocks(target, request).get_total();
             new_count > 0) {
    co_await wait_for_queued_writes(target, new_count);
    EVAC_CO_TRY(target.check_serving());
    if (!grant_lease(key, target, request)) {
      // The refusal stands if the disk cannot destage.
      std::ignore = co_await target.disk->store->wait_for_logged_trims();
      EVAC_CO_TRY(target.check_serving());
      EVAC_CO_TRY(grant_lease(key, target, request));
    }
  }
  co_return LeaseSpaceRequest::Response{target.make_status()};
}

Result<void> LeaseService::grant_lease(const Key& key, const RequestTarget& target,
                                       const LeaseSpaceRequest& request) {
  const NewBlockCounts counts = count_new_blocks(target, request);
  if (counts.get_total() == 0) return {};
  BlockStore& store = *target.disk->store;
  const auto& name = std::get<std::string>(key);
  leases_.erase(key);
  if (!name.empty() &&
      count_leased_blocks(name, target.disk->id) + counts.get_total() > kMaximumLeasedBlocks) {
    return make_error(ErrorCode::overloaded, "name={} would lease over {} blocks of {}", name,
                      kMaximumLeasedBlocks, target.disk->id);
  }
  const SpaceClass space_class = get_client_space_class(target);
  Lease lease{.expiry_time = get_now() + kLeaseLifetime};
  if (counts.hole_count > 0) {
    lease.reservations.push_back(
        EVAC_TRY(store.reserve_space(target.extent, counts.hole_count, space_class)));
  }
  if (counts.retained_count > 0) {
    lease.reservations.push_back(
        EVAC_TRY(store.reserve_version_space(target.extent, counts.retained_count, space_class)));
  }
  leases_.emplace(key, std::move(lease));
  if (expiry_.is_empty()) expiry_.spawn(expire_leases());
  return {};
}

size_t LeaseService::count_leased_blocks(const std::string& certificate_name, DiskId disk) {
  size_t block_count = 0;
  auto lease = leases_.lower_bound({certificate_name, disk, {}, 0, {}});
  while (lease != leases_.end() && std::get<std::string>(lease->first) == certificate_name &&
         std::get<DiskId>(lease->first) == disk) {
    const size_t former_count = block_count;
    for (const auto& reservation : lease->second.reservations) {
      block_count += reservation->get_remaining_count();
    }
    lease = block_count == former_count ? leases_.erase(lease) : std::next(lease);
  }
  return block_count;
}

/// A write consumes any lease of its extent, so its own must outlast it.
Task<void> LeaseService::expire_leases() {
  while (!leases_.empty()) {
    co_await sleep_for(kLeaseExpiryInterval);
    std::erase_if(leases_, [](const auto& lease) { return lease.second.expiry_time <= get_now(); });
  }
}

}  // namespace evac
