#include "server/replica/replica_service.h"

#include "disk/device/open_device.h"
#include "map/quorum.h"
#include "protocol/access.h"
#include "protocol/heartbeat_timing.h"
#include "server/copy/former_copies.h"
#include "server/copy/synchronizer.h"
#include "server/membership.h"
#include "server/replica/block_promise.h"
#include "server/replica/block_settler.h"
#include "server/replica/last_copy.h"
#include "server/replica/name_check.h"
#include "server/replica/offer_confirmation.h"
#include "server/replica/scrubber.h"
#include "server/replica/view_wait.h"
#include "server/replica/write_rules.h"
#include "server/replica/writer_check.h"

namespace evac {
namespace {

Result<void> validate_priority(IoPriority priority) {
  if (get_copy_rank(priority) < kCopyPriorities.size()) return {};
  return make_error(ErrorCode::invalid_argument, "priority={} is no priority of a copy",
                    std::to_underlying(priority));
}

Result<void> validate_range(BlockRange range) {
  if (range.length > 0 && range.offset < kBlockSize) return {};
  return make_error(ErrorCode::invalid_argument,
                    "offset={} length={} is no range that starts within a block", range.offset,
                    range.length);
}

Result<void> check_intact(const Block& block) {
  if (is_intact(block)) return {};
  return make_error(ErrorCode::retry, "block of size={} does not match checksum={:#x}",
                    block.data.size(), block.checksum);
}

/// The store has verified the whole block, so the new checksum only has to cover the transfer.
Block slice_block(Block block, BlockRange range) {
  if (block.data.empty() || range.is_whole()) return block;
  block.data = block.data.slice(range.offset, range.length);
  set_checksums(block);
  return block;
}

}  // namespace

ReplicaService::ReplicaService(ShardState& shard, RpcServer& server)
    : shard_(shard), disk_requests_(shard, server) {
  server.set_authorizer(check_method_access);
  server.set_cluster_source([this] { return shard_.view.get_cluster().id; });
  disk_requests_.add_method(*this, &ReplicaService::read_block);
  disk_requests_.add_method(*this, &ReplicaService::write_block);
  disk_requests_.add_method(*this, &ReplicaService::read_range);
  disk_requests_.add_method(*this, &ReplicaService::write_range);
  disk_requests_.add_method(*this, &ReplicaService::prefetch_blocks);
  disk_requests_.add_method(*this, &ReplicaService::repair_block);
  server.add_method(*this, &ReplicaService::settle_block);
  server.add_method(*this, &ReplicaService::prepare_block);
  disk_requests_.add_method(*this, &ReplicaService::accept_block);
  server.add_method(*this, &ReplicaService::offer_entry);
  server.add_method(tied_reads_, &TiedReads::await_start);
  server.add_method(tied_reads_, &TiedReads::cancel_read);
  disk_requests_.add_method(*this, &ReplicaService::get_table);
  disk_requests_.add_method(*this, &ReplicaService::fetch_blocks);
  server.add_method(shard.copy_source, &CopySource::pull_chunk);
  server.add_method(shard.copy_source, &CopySource::retain_batches);
  server.set_bulk_request<PullChunkRequest>();
  server.add_method(*this, &ReplicaService::synchronize);
  disk_requests_.add_method(*this, &ReplicaService::check_extent);
  server.add_method(*this, &ReplicaService::list_extents);
  server.add_method(*this, &ReplicaService::inject_faults);
}

Result<std::shared_ptr<HostedDisk>> ReplicaService::find_serving_disk(DiskId id) const {
  std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(id);
  if (disk != nullptr && disk->is_serving()) return disk;
  const bool has_failed = disk != nullptr && disk->store->has_failed();
  return make_error(ErrorCode::unavailable, "{} {}", id,
                    has_failed ? "has failed" : "is not served at this address");
}

Result<void> ReplicaService::validate_index(uint32_t index) const {
  if (index < shard_.view.get_cluster().extent_blocks) return {};
  return make_error(ErrorCode::invalid_argument, "block index={} is not below extent_blocks={}",
                    index, shard_.view.get_cluster().extent_blocks);
}

Result<void> ReplicaService::validate_blocks(uint32_t first_index, size_t block_count,
                                             uint32_t maximum_count) const {
  EVAC_TRY(validate_index(first_index));
  maximum_count = std::min(maximum_count, shard_.view.get_cluster().extent_blocks - first_index);
  if (block_count > 0 && block_count <= maximum_count) return {};
  return make_error(ErrorCode::invalid_argument, "block_count={} at index={} is not in 1..{}",
                    block_count, first_index, maximum_count);
}

Task<Result<ReplicaService::Target>> ReplicaService::admit_request(const ReplicaHeader& header,
                                                                   const RpcPeer* peer) {
  EVAC_CO_TRY(co_await wait_for_view(shard_, header));
  Target target{EVAC_CO_TRY(find_serving_disk(header.disk)), header.extent, nullptr, header.epoch};
  EVAC_CO_TRY(check_former_copy(*target.disk, header.extent));
  const auto found = target.disk->replicas.find(header.extent);
  if (found != target.disk->replicas.end()) target.replica = found->second;
  // A former replica answers with the newer entry, which is also for the volume's users only.
  if (peer != nullptr && is_restricted(peer->identity) &&
      (target.replica || target.disk->redirects.contains(header.extent))) {
    const std::string* name = shard_.view.find_volume_name(header.extent.volume);
    EVAC_CO_TRY(check_volume_access(peer->identity, name != nullptr ? *name : std::string_view()));
  }
  if (!target.is_stale() && peer != nullptr && is_untrusted_writer(*peer)) {
    EVAC_CO_TRY(co_await confirm_generation(shard_.view, header.extent.volume, header.generation));
  }
  if (!target.is_stale() && (peer == nullptr || !is_read_only(peer->identity))) {
    shard_.view.raise_generation(header.extent.volume, header.generation);
  }
  co_return target;
}

ReplicaStatus ReplicaService::make_current_status(const Target& target) const {
  const HostedDisk& disk = *target.disk;
  return {.is_verified = target.replica->is_verified,
          .map_revision = shard_.view.get_revision(),
          .peer_start_revision = target.replica->peer_start_revision,
          .queue_length = disk.store->get_statistics().client_queue_length,
          .is_flagged = disk.instruction.is_flagged,
          .is_slow = disk.instruction.is_slow || disk.monitor.is_stalled() ||
                     target.replica->has_expired_write(disk.monitor.get_stall_count())};
}

ReplicaStatus ReplicaService::make_status(const Target& target) const {
  if (!target.is_stale()) return make_current_status(target);
  ReplicaStatus status{.is_stale = true, .map_revision = shard_.view.get_revision()};
  if (target.replica && target.replica->entry.epoch > target.epoch) {
    status.newer_entry = target.replica->entry;
    status.map_revision = std::max(shard_.view.get_revision(), target.replica->offer_revision);
  } else if (const auto redirect = target.disk->redirects.find(target.extent);
             redirect != target.disk->redirects.end() &&
             redirect->second.entry.epoch > target.epoch) {
    status.newer_entry = redirect->second.entry;
    status.map_revision = redirect->second.revision;
  }
  if (status.newer_entry) {
    status.locations = shard_.directory.list_known_locations(status.newer_entry->get_members());
  }
  return status;
}

Task<Result<ReadBlockRequest::Response>> ReplicaService::read_block(const ReadBlockRequest& request,
                                                                    const RpcServer::Peer& peer) {
  EVAC_CO_TRY(validate_blocks(0, request.range.count_blocks(), 1));
  auto range = EVAC_CO_TRY(co_await read_range(
      {request.header, request.index, request.is_version_only, request.range, request.tie_id},
      peer));
  range.answers.resize(1);
  // A stale answer has not passed the access check.
  const bool includes_size = request.is_version_only && !range.status.is_stale;
  co_return ReadBlockRequest::Response{
      std::move(range.status),
      range.answers[0].has_content,
      std::move(range.answers[0].block),
      range.is_cancelled,
      range.is_rotational,
      includes_size ? shard_.view.get_volume_size(request.header.extent.volume) : 0,
      includes_size ? shard_.view.get_generation(request.header.extent.volume) : Generation::none};
}

Task<Result<ReadRangeRequest::Response>> ReplicaService::read_range(const ReadRangeRequest& request,
                                                                    const RpcServer::Peer& peer) {
  TiedReads::Read read(tied_reads_, {peer->connection_number, request.tie_id});
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header, peer.get()));
  EVAC_CO_TRY(validate_range(request.range));
  const uint32_t block_count = request.range.count_blocks();
  EVAC_CO_TRY(validate_blocks(request.index, block_count, kMaximumRangeBlocks));
  // Others can read the former writer's last writes, so the base of a partial write includes them.
  while (!target.is_stale() && target.replica->has_fenced_write(request.header.generation)) {
    EVAC_CO_TRY(target.disk->monitor.check_admission());
    co_await target.replica->write_completed.wait();
    EVAC_CO_TRY(find_serving_disk(request.header.disk));
  }
  EVAC_CO_TRY(check_volume_name(shard_.view, request.header));
  ReadRangeRequest::Response response{make_status(target)};
  if (target.is_stale()) co_return response;
  EVAC_CO_TRY(target.disk->check_failed_writes(*target.replica, request.header.generation,
                                               request.index, block_count));

  BlockStore& store = *target.disk->store;
  const ExtentId extent = request.header.extent;
  response.is_rotational = store.get_device().get_properties().is_rotational;
  response.status.is_verified = target.replica->are_blocks_verified(request.index, block_count);
  // Clients repeat their reads until two replicas are verified, which would saturate the disk.
  if (!response.status.is_verified && target.disk->expedite_verification(extent) &&
      !request.is_version_only) {
    co_return make_error(ErrorCode::unavailable, "the replica is not verified yet");
  }
  std::vector<Block> blocks;
  if (!request.is_version_only) {
    EVAC_CO_TRY(target.disk->monitor.check_admission());
    blocks = co_await read.run_read(read_ahead_.read_blocks(
        *target.disk, extent, request.index, request.range, read.make_start_callback()));
    response.is_cancelled = read.is_cancelled();
    if (!response.is_cancelled) ++target.disk->client_request_count;
    EVAC_CO_TRY(find_serving_disk(request.header.disk));
    EVAC_CO_TRY(check_volume_name(shard_.view, request.header));
    // The version may date from before a synchronization that completed during the read.
    const bool was_verified = response.status.is_verified;
    response.status = make_status(target);
    if (target.is_stale()) co_return response;
    response.status.is_verified =
        was_verified && target.replica->are_blocks_verified(request.index, block_count);
    if (blocks.size() < block_count && !response.is_cancelled) target.disk->degraded.notify_all();
  }
  response.answers.resize(block_count);
  for (Block& block : blocks) {
    const uint32_t position = block.index - request.index;
    response.answers[position] = {true,
                                  slice_block(std::move(block), request.range.get_part(position))};
  }
  for (uint32_t index = request.index; BlockAnswer & answer : response.answers) {
    if (!answer.has_content) answer.block = {index, store.get_block_info(extent, index).version};
    ++index;
  }
  co_return response;
}

Task<Result<PrefetchBlocksRequest::Response>> ReplicaService::prefetch_blocks(
    const PrefetchBlocksRequest& request, const RpcServer::Peer& peer) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header, peer.get()));
  EVAC_CO_TRY(validate_blocks(request.first_index, request.block_count,
                              PrefetchBlocksRequest::kMaximumBlocks));
  if (!target.is_stale() && target.replica->is_verified) {
    EVAC_CO_TRY(target.disk->monitor.check_admission());
    ++target.disk->client_request_count;
    co_await read_ahead_.prefetch_blocks(*target.disk, target.extent, request.first_index,
                                         request.block_count);
  }
  co_return PrefetchBlocksRequest::Response{make_status(target)};
}

Task<Result<WriteBlockRequest::Response>> ReplicaService::write_block(
    const WriteBlockRequest& request, const RpcServer::Peer& peer) {
  return write_blocks({&request, 1}, *peer);
}

Task<Result<WriteRangeRequest::Response>> ReplicaService::write_range(
    const WriteRangeRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(validate_blocks(0, request.blocks.size(), kMaximumRangeBlocks));
  std::vector<WriteBlockRequest> writes;
  writes.reserve(request.blocks.size());
  for (const Block& block : request.blocks) {
    if (!writes.empty() && block.index != writes.back().block.index + 1) {
      co_return make_error(ErrorCode::invalid_argument, "block index={} does not follow index={}",
                           block.index, writes.back().block.index);
    }
    writes.push_back({request.header, block, false, request.shared_generation});
  }
  co_return co_await write_blocks(writes, *peer);
}

Task<Result<WriteBlockRequest::Response>> ReplicaService::write_blocks(
    std::span<const WriteBlockRequest> writes, const RpcPeer& peer) {
  const Target target = EVAC_CO_TRY(co_await admit_request(writes[0].header, &peer));
  EVAC_CO_TRY(validate_blocks(writes[0].block.index, writes.size(), kMaximumRangeBlocks));
  for (const WriteBlockRequest& request : writes) {
    if (!is_untrusted_writer(peer) || target.is_stale()) break;
    EVAC_CO_TRY(co_await check_writer(shard_.view, peer, request));
  }
  if (target.is_stale()) co_return WriteBlockRequest::Response{make_status(target)};
  for (const WriteBlockRequest& request : writes) {
    const WriteRules rules{shard_, *target.disk, *target.replica, request};
    EVAC_CO_TRY(rules.check_admission());
    EVAC_CO_TRY(check_intact(request.block));
    if (request.is_write_back) EVAC_CO_TRY(rules.check_write_back());
  }
  // The members of `current` limit how much clients store. A new member must take whatever they
  // take, or a move would make overwrites fail.
  const bool is_write_back = writes[0].is_write_back;
  const bool is_limited = contains_disk(target.replica->entry.current, target.disk->id);
  auto response =
      co_await store_blocks(target, writes, is_limited ? SpaceClass::client : SpaceClass::repair);
  // The blocks are stored, so this is no refusal. The writer's next attempt gets one.
  if (!response && response.error().code == ErrorCode::fenced) {
    response.error().code = ErrorCode::conflict;
  }
  if (response || response.error().code != ErrorCode::no_space) co_return response;
  // This code makes the reader ask all members, after which it can return a lower version.
  if (is_write_back && is_limited) response.error().code = ErrorCode::fenced;
  co_return response;
}

Task<Result<RepairBlockRequest::Response>> ReplicaService::repair_block(
    const RepairBlockRequest& request, const RpcServer::Peer& peer) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header, peer.get()));
  if (target.is_stale()) co_return RepairBlockRequest::Response{make_status(target)};
  if (!target.replica->entry.has_member(request.source)) {
    co_return make_error(ErrorCode::invalid_argument, "source={} is no member of extent={}",
                         request.source, target.extent);
  }
  FetchBlocksRequest fetch{request.header, {request.index}, IoPriority::repair};
  fetch.header.disk = request.source;
  fetch.header.generation = Generation::none;
  fetch.header.volume_name = EVAC_CO_TRY(observe_volume_name(shard_.view, request.header, *peer));
  const auto fetched = EVAC_CO_TRY(co_await shard_.directory.call(std::move(fetch)));
  EVAC_CO_TRY(find_serving_disk(request.header.disk));
  if (target.is_stale()) co_return RepairBlockRequest::Response{make_status(target)};
  if (fetched.status.is_stale) co_return RepairBlockRequest::Response{fetched.status};
  if (fetched.blocks.empty() || fetched.blocks[0].version < request.version ||
      !is_intact(fetched.blocks[0])) {
    co_return make_error(ErrorCode::unavailable, "{} cannot supply version={}", request.source,
                         request.version);
  }
  const WriteBlockRequest write{request.header, fetched.blocks[0], true};
  EVAC_CO_TRY(WriteRules{shard_, *target.disk, *target.replica, write}.check_write_back());
  co_return co_await store_blocks(target, {&write, 1},
                                  request.is_optional ? SpaceClass::client : SpaceClass::repair);
}

Task<Result<SettleBlockRequest::Response>> ReplicaService::settle_block(
    const SettleBlockRequest& request, const RpcServer::Peer& peer) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header, peer.get()));
  EVAC_CO_TRY(validate_index(request.index));
  if (request.goal >= SettlingGoal::local) {
    co_return make_error(ErrorCode::invalid_argument, "goal={} is no goal of a client",
                         std::to_underlying(request.goal));
  }
  if (target.is_stale()) co_return SettleBlockRequest::Response{make_status(target)};
  const auto volume_name = EVAC_CO_TRY(observe_volume_name(shard_.view, request.header, *peer));
  auto response = co_await settle_replica_block(shard_, target.disk->id, *target.replica,
                                                request.index, request.goal, {}, volume_name);
  EVAC_CO_TRY(check_volume_name(shard_.view, request.header));
  if (target.is_stale()) co_return SettleBlockRequest::Response{make_status(target)};
  if (response) response->status = make_status(target);
  co_return response;
}

Task<Result<PrepareBlockRequest::Response>> ReplicaService::prepare_block(
    const PrepareBlockRequest& request) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header));
  EVAC_CO_TRY(validate_index(request.index));
  if (target.is_stale()) co_return PrepareBlockRequest::Response{make_status(target)};
  const Version promise = EVAC_CO_TRY(co_await promise_ballot(
      shard_.view, *target.disk, *target.replica, request.index, request.ballot));
  EVAC_CO_TRY(find_serving_disk(request.header.disk));
  EVAC_CO_TRY(check_volume_name(shard_.view, request.header));
  ReplicaStatus status = make_status(target);
  status.is_verified = !target.is_stale() && target.replica->are_blocks_verified(request.index, 1);
  co_return PrepareBlockRequest::Response{
      std::move(status), target.disk->store->get_block_info(target.extent, request.index).version,
      promise,
      !target.is_stale() && !target.replica->is_verified && target.disk->store->is_salvaged()};
}

Task<Result<AcceptBlockRequest::Response>> ReplicaService::accept_block(
    const AcceptBlockRequest& request) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header));
  EVAC_CO_TRY(validate_index(request.block.index));
  if (target.is_stale()) co_return AcceptBlockRequest::Response{make_status(target)};
  EVAC_CO_TRY(check_intact(request.block));
  const WriteBlockRequest write{request.header, request.block, true, {}, request.is_agreed};
  EVAC_CO_TRY(WriteRules{shard_, *target.disk, *target.replica, write}.check_write_back());
  co_return co_await store_blocks(target, {&write, 1},
                                  request.is_optional ? SpaceClass::client : SpaceClass::repair);
}

Task<Result<WriteBlockRequest::Response>> ReplicaService::store_blocks(
    const Target& target, std::span<const WriteBlockRequest> writes, SpaceClass space_class) {
  const WriteBlockRequest& request = writes.front();
  EVAC_CO_TRY(target.disk->monitor.check_admission());
  Replica& replica = *target.replica;
  Replica::AdmittedWrite admitted;
  admitted.stall_count = target.disk->monitor.get_stall_count();
  admitted.sequence = ++write_sequence_;
  if (!request.is_write_back) admitted.generation = request.header.generation;
  replica.admitted_writes.push_back(admitted);
  const ScopeExit complete([&] { replica.write_completed.notify_all(); });
  ++target.disk->client_request_count;
  std::vector<Block> blocks;
  blocks.reserve(writes.size());
  for (const WriteBlockRequest& write : writes) blocks.push_back(write.block);
  const Result<void> result = co_await target.disk->store->write_blocks(
      request.header.extent, std::move(blocks), IoPriority::client, space_class);
  if (!result) {
    for (const WriteBlockRequest& write : writes)
      target.disk->record_failed_write(replica, admitted.generation, write.block);
  }

  // A write that completes after a later fence counts, because tables wait for it.
  const bool is_dropped = replica.entry.epoch == Epoch::none;
  if (is_dropped || (!result && target.is_stale())) {
    co_return WriteBlockRequest::Response{make_status(target)};
  }
  EVAC_CO_TRY(find_serving_disk(request.header.disk));
  EVAC_CO_TRY(result);
  for (const WriteBlockRequest& write : writes) {
    erase_fulfilled_promise(replica, write.block);
    EVAC_CO_TRY(WriteRules{shard_, *target.disk, replica, write}.check_completion());
  }
  co_return WriteBlockRequest::Response{make_current_status(target)};
}

Task<Result<OfferEntryRequest::Response>> ReplicaService::offer_entry(
    const OfferEntryRequest& request, const RpcServer::Peer& peer) {
  if (!is_restricted(peer->identity)) co_return accept_offer(request);
  const std::string* name = shard_.view.find_volume_name(request.header.extent.volume);
  if (name == nullptr) {
    co_return make_error(ErrorCode::retry, "the volume of extent={} has to come from the map",
                         request.header.extent);
  }
  EVAC_CO_TRY(check_volume_access(peer->identity, *name));
  const OfferEntryRequest confirmed = EVAC_CO_TRY(co_await confirm_offer(shard_, request));
  co_return accept_offer(confirmed);
}

Result<OfferEntryRequest::Response> ReplicaService::accept_offer(const OfferEntryRequest& request) {
  const ReplicaHeader& header = request.header;
  const std::shared_ptr<HostedDisk> disk = EVAC_TRY(find_serving_disk(header.disk));
  // An entry that is not newer than the view could create a replica again that the map has dropped.
  if (get_now() < shard_.view.get_advance_time() + kMapOutageTimeout ||
      header.map_revision <= shard_.view.get_revision()) {
    return make_error(ErrorCode::retry, "the entry of extent={} has to come from the map",
                      header.extent);
  }
  if (request.entry.epoch != header.epoch || !request.entry.has_member(disk->id)) {
    return make_error(ErrorCode::invalid_argument, "the entry does not name {} at epoch={}",
                      disk->id, header.epoch);
  }
  // An offer lacks the volume's generation, so a former writer must still need a member that the
  // latest writer's reads have fenced.
  if (const auto found = disk->replicas.find(header.extent);
      found != disk->replicas.end() &&
      !share_majority(request.entry.current, found->second->entry.current)) {
    return make_error(ErrorCode::retry, "the cutover of extent={} has to come from the map",
                      header.extent);
  }
  if (has_former_membership(*disk, header.extent, request.entry)) {
    return make_error(ErrorCode::retry, "the rejoin of extent={} has to come from the map",
                      header.extent);
  }
  // After a restart, the replica's blocks would otherwise seem to precede its membership.
  if (!disk->replicas.contains(header.extent) &&
      !disk->mirror.raise_offer_revision(header.map_revision)) {
    return make_error(ErrorCode::retry, "{} cannot record the offer of extent={}", disk->id,
                      header.extent);
  }
  disk->apply_entry(header.extent, request.entry, header.map_revision, true);
  Replica& replica = *disk->replicas.at(header.extent);
  replica.offer_revision = std::max(replica.offer_revision, header.map_revision);
  return OfferEntryRequest::Response{};
}

Task<Result<GetTableRequest::Response>> ReplicaService::get_table(const GetTableRequest& request,
                                                                  const RpcServer::Peer& peer) {
  if (request.peer_start_revision != Revision::none && peer->identity &&
      peer->identity->role != kStorageRole && peer->identity->role != kControllerRole) {
    co_return make_error(ErrorCode::permission_denied, "role={} cannot send peer_start_revision={}",
                         peer->identity->role, request.peer_start_revision);
  }
  if (request.peer_start_revision > shard_.view.get_revision() &&
      !co_await shard_.view.wait_for_revision(request.peer_start_revision)) {
    co_return make_error(ErrorCode::retry, "map revision={} is behind peer start revision={}",
                         shard_.view.get_revision(), request.peer_start_revision);
  }
  if (auto table = make_former_copy_table(shard_, request.header)) co_return *std::move(table);
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header, peer.get()));
  EVAC_CO_TRY(validate_index(request.first_index));
  if (!target.is_stale()) {
    Replica& replica = *target.replica;
    replica.peer_start_revision =
        std::max(replica.peer_start_revision, request.peer_start_revision);
    const uint64_t last_sequence = write_sequence_;
    const DiskMonitor& monitor = target.disk->monitor;
    while (!request.is_estimate &&
           replica.has_pending_write(last_sequence, monitor.get_stall_count())) {
      co_await replica.write_completed.wait();
    }
    // A new writer must see every write of a former one that can still take effect.
    if (replica.has_fenced_write(request.header.generation)) {
      co_return std::unexpected(DiskMonitor::make_stall_error());
    }
    EVAC_CO_TRY(find_serving_disk(request.header.disk));
  }
  EVAC_CO_TRY(check_volume_name(shard_.view, request.header));
  GetTableRequest::Response response{make_status(target)};
  if (target.is_stale()) co_return response;
  EVAC_CO_TRY(target.disk->check_failed_writes(*target.replica, request.header.generation, 0,
                                               shard_.view.get_cluster().extent_blocks));
  const BlockStore& store = *target.disk->store;
  response.summary = store.get_summary(request.header.extent);
  response.is_salvaged = !target.replica->is_verified && store.is_salvaged();
  response.is_relocated = !target.replica->is_verified && store.is_relocated();
  response.has_all_versions = target.replica->synchronized_epoch == target.epoch;
  const Version fence = target.replica->entry.fence.version;
  response.has_write_below_fence =
      fence > response.summary.version_floor &&
      store.has_incomplete_write(request.header.extent, fence, std::nullopt);
  response.is_index_filling = store.get_trim_pressure() == TrimPressure::index_space;
  response.is_fenced = request.header.generation < shard_.view.get_generation(target.extent.volume);
  if (request.block_count > 0) {
    const uint32_t block_count = std::min(
        request.block_count, shard_.view.get_cluster().extent_blocks - request.first_index);
    response.blocks = store.get_table(request.header.extent, request.first_index, block_count);
    response.status.is_verified =
        target.replica->are_blocks_verified(request.first_index, block_count);
  }
  mask_retained_blocks(response.blocks, *target.disk, *target.replica);
  co_return response;
}

Task<Result<FetchBlocksRequest::Response>> ReplicaService::fetch_blocks(
    const FetchBlocksRequest& request, const RpcServer::Peer& peer) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header));
  EVAC_CO_TRY(validate_priority(request.priority));
  const bool is_staged = request.batch_id != 0;
  const size_t maximum_count =
      is_staged ? BufferBudget::kBatchBlocks : FetchBlocksRequest::kMaximumUnstagedBlocks;
  if (request.indices.size() > maximum_count) {
    co_return make_error(ErrorCode::invalid_argument, "block count={} exceeds {}",
                         request.indices.size(), maximum_count);
  }
  for (const uint32_t index : request.indices) EVAC_CO_TRY(validate_index(index));
  if (target.is_stale()) co_return FetchBlocksRequest::Response{make_status(target)};

  // Staged batches have their own buffers, so the backlog of clients must not exclude them.
  if (!is_staged || target.disk->monitor.is_stalled()) {
    EVAC_CO_TRY(target.disk->monitor.check_admission());
  }
  BlockStore& store = *target.disk->store;
  FetchBlocksRequest::Response response;
  if (is_staged) {
    response = EVAC_CO_TRY(co_await shard_.copy_source.stage_batch(request, peer, store));
  } else {
    if (request.reads_back_journal) EVAC_CO_TRY(co_await store.read_back_journal(request.priority));
    response.blocks =
        co_await store.read_blocks(request.header.extent, request.indices, request.priority);
    EVAC_CO_TRY(check_volume_name(shard_.view, request.header));
  }
  EVAC_CO_TRY(find_serving_disk(request.header.disk));
  if (!response.blocks.empty()) target.disk->last_copy_time = get_now();
  if (response.blocks.size() + response.deferred_count < request.indices.size()) {
    target.disk->degraded.notify_all();
  }
  if (target.is_stale()) response = {};
  response.status = make_status(target);
  co_return response;
}

Task<Result<SynchronizeRequest::Response>> ReplicaService::synchronize(
    const SynchronizeRequest& request) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header));
  EVAC_CO_TRY(validate_priority(request.priority));
  // A cutover must not make a replica current whose shard lacks the volume's generation.
  if (target.replica && !co_await shard_.view.wait_for_revision(target.replica->offer_revision)) {
    co_return make_error(ErrorCode::retry, "map revision={} is behind the offered entry",
                         shard_.view.get_revision());
  }
  if (target.is_stale()) co_return SynchronizeRequest::Response{make_status(target)};
  Result<SynchronizationProgress> progress = co_await synchronize_replica(
      shard_, *target.disk, target.replica, request.priority, request.preferred_source,
      get_now() + kSynchronizePollInterval, request.keeps_reserve);
  // After a crash, a member with the former entry would confirm it to a rebuild of the map. A new
  // member needs a stored entry to be continuous, and has committed it unless it has no block.
  if (progress && progress->is_complete &&
      (contains_disk(target.replica->entry.current, target.disk->id) ||
       target.disk->store->get_summary(target.extent).digest == 0)) {
    const Result<void> committed =
        co_await run_with_timeout(kSynchronizePollInterval, target.disk->mirror.commit_entries());
    progress->is_complete = committed.has_value();
    // The move replaces a member that cannot write its journal.
    if (!committed && committed.error().code != ErrorCode::timeout) {
      progress = std::unexpected(committed.error());
    }
  }
  if (target.is_stale()) co_return SynchronizeRequest::Response{make_status(target)};
  EVAC_CO_TRY(find_serving_disk(request.header.disk));
  EVAC_CO_TRY(progress);
  co_return SynchronizeRequest::Response{make_status(target), progress->is_complete,
                                         progress->copied_block_count, progress->possible_holders};
}

Task<Result<CheckExtentRequest::Response>> ReplicaService::check_extent(
    const CheckExtentRequest& request) {
  const Target target = EVAC_CO_TRY(co_await admit_request(request.header));
  std::vector<uint32_t> corrupt_indices;
  if (!target.is_stale()) {
    EVAC_CO_TRY(target.disk->monitor.check_admission());
    corrupt_indices = co_await scrub_extent(shard_, *target.disk, request.header.extent);
    EVAC_CO_TRY(find_serving_disk(request.header.disk));
  }
  co_return CheckExtentRequest::Response{make_status(target), std::move(corrupt_indices)};
}

Task<Result<ListExtentsRequest::Response>> ReplicaService::list_extents(
    const ListExtentsRequest& request) {
  // A reconciliation asks before the disk is served.
  const std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(request.disk);
  if (disk == nullptr || disk->store->has_failed()) {
    co_return std::unexpected(find_serving_disk(request.disk).error());
  }
  co_return ListExtentsRequest::Response{disk->store->list_extents()};
}

Task<Result<EmptyResponse>> ReplicaService::inject_faults(const InjectFaultsRequest& request) {
  // A dead disk accepts the request too, and stays dead.
  if (const std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(request.disk)) {
    EVAC_CO_TRY(disk->store->get_device().inject_faults(request.faults));
    shard_.view.get_report_signal().notify_all();
    co_await yield_round();
    co_return EmptyResponse{};
  }
  if (Device* device = find_simulated_device(request.path)) {
    EVAC_CO_TRY(device->inject_faults(request.faults));
    co_return EmptyResponse{};
  }
  co_return std::unexpected(find_serving_disk(request.disk).error());
}

}  // namespace evac
