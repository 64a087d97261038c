#include "server/replica/synchronization_service.h"

#include "protocol/access.h"
#include "server/copy/former_copies.h"
#include "server/copy/synchronizer.h"
#include "server/replica/block_promise.h"
#include "server/replica/last_copy.h"
#include "server/replica/request_target.h"
#include "server/replica/version_table.h"

namespace evac {
namespace {

Result<void> validate_priority(IoPriority priority) {
  if (get_copy_rank(priority) < kCopyPriorities.size()) return {};
  return make_error(ErrorCode::invalid_argument, "priority={} is no priority of a copy",
                    std::to_underlying(priority));
}

Result<void> validate_range_numbers(const GetTableRequest& request) {
  const std::vector<uint32_t>& numbers = request.range_numbers;
  if (numbers.empty() ||
      (!request.accepts_ranges &&
       std::ranges::adjacent_find(numbers, std::greater_equal()) == numbers.end() &&
       numbers.back() < kMaximumExtentBlocks / kDigestRangeBlocks)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "range_numbers must ascend, be below {} and exclude accepts_ranges",
                    kMaximumExtentBlocks / kDigestRangeBlocks);
}

}  // namespace

void SynchronizationService::add_methods(RpcServer& server, DiskRequestRunner& disk_requests) {
  disk_requests.add_method(*this, &SynchronizationService::get_table);
  disk_requests.add_method(*this, &SynchronizationService::fetch_blocks);
  server.add_method(*this, &SynchronizationService::synchronize);
  server.add_method(shard_.copy_source, &CopySource::pull_chunk);
  server.add_method(shard_.copy_source, &CopySource::retain_batches);
  server.set_bulk_request<PullChunkRequest>();
}

Task<Result<GetTableRequest::Response>> SynchronizationService::get_table(
    const GetTableRequest& request, const RpcServer::Peer& peer) {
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
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  EVAC_CO_TRY(validate_index(shard_.view, target.extent, request.first_index));
  EVAC_CO_TRY(validate_range_numbers(request));
  if (!target.is_stale()) {
    Replica& replica = *target.replica;
    replica.raise_peer_start_revision(request.peer_start_revision);
    const uint64_t last_sequence = shard_.write_sequence;
    const DiskMonitor& monitor = target.disk->monitor;
    while (!request.is_estimate &&
           replica.has_pending_write(last_sequence, monitor.get_stall_count())) {
      co_await replica.write_completed.wait();
    }
    // A new writer must see every write of a former one that can still take effect.
    if (replica.has_fenced_write(request.header.generation)) {
      co_return std::unexpected(DiskMonitor::make_stall_error());
    }
  }
  EVAC_CO_TRY(target.revalidate());
  GetTableRequest::Response response{target.make_status()};
  // The record has the tokens of all sessions, and only storage servers need it.
  if (request.needs_volume_record && response.status.newer_entry &&
      !is_restricted(peer->identity)) {
    response.volume_record = shard_.view.get_volume_record(target.extent.volume);
  }
  if (target.is_stale()) co_return response;
  EVAC_CO_TRY(target.disk->check_failed_writes(*target.replica, request.header.generation, 0,
                                               kMaximumExtentBlocks));
  const BlockStore& store = *target.disk->store;
  response.summary = store.get_summary(request.header.extent);
  response.is_salvaged =
      !target.replica->get_trust().is_verified() && store.is_salvaged_or_outdated();
  response.is_relocated = !target.replica->get_trust().is_verified() && store.is_relocated();
  response.is_joining = target.replica->get_trust().get_state() == TrustState::joining;
  response.has_all_versions = target.replica->synchronized_epoch == request.header.epoch;
  const Version fence = target.replica->entry.fence.version;
  response.has_write_below_fence =
      fence > response.summary.version_floor &&
      store.has_incomplete_write(request.header.extent, fence, std::nullopt);
  response.is_index_filling = store.get_trim_pressure() == TrimPressure::index_space;
  response.is_fenced = request.header.generation < shard_.view.get_generation(target.extent.volume);
  response.has_incomplete_fenced_write =
      has_incomplete_fenced_write(shard_.view, *target.disk, *target.replica, std::nullopt);
  response.promised_indices = list_promised_indices(*target.disk, *target.replica);
  response.is_version_unused =
      target.replica->version_reservation.is_unused(request.queried_version);
  if (request.needs_range_digests) response.range_digests = store.list_range_digests(target.extent);
  if (request.block_count > 0) {
    const uint32_t block_count =
        std::min(request.block_count, kMaximumExtentBlocks - request.first_index);
    RangeTable table = make_version_table(store, request, block_count);
    response.blocks = std::move(table.blocks);
    response.zero_ranges = std::move(table.zero_ranges);
    response.status.is_verified =
        target.replica->get_trust().are_blocks_verified(request.first_index, block_count);
  }
  const VolumeLayers& layers = shard_.view.get_layers(target.extent.volume);
  if (request.includes_retained) response.layers = layers;
  if (request.base_limit) {
    response.has_lost_base = layers.has_loss(*request.base_limit, target.extent.index);
    response.status.has_boundary =
        (response.status.has_boundary || request.header.limit == kHeadLimit) &&
        layers.has_boundary(*request.base_limit);
  }
  mask_kept_blocks(response.blocks, *target.disk, *target.replica);
  co_return response;
}

Task<Result<FetchBlocksRequest::Response>> SynchronizationService::fetch_blocks(
    const FetchBlocksRequest& request, const RpcServer::Peer& peer) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, request.header));
  const bool is_staged = request.batch_id != 0;
  // A resolution reads for a client, without the buffers of copies.
  if (is_staged || request.priority != IoPriority::client) {
    EVAC_CO_TRY(validate_priority(request.priority));
  }
  const size_t maximum_count =
      is_staged ? BufferBudget::kBatchBlocks : FetchBlocksRequest::kMaximumUnstagedBlocks;
  if (request.indices.size() > maximum_count) {
    co_return make_error(ErrorCode::invalid_argument, "block count={} exceeds {}",
                         request.indices.size(), maximum_count);
  }
  if (!request.limits.empty() && request.limits.size() != request.indices.size()) {
    co_return make_error(ErrorCode::invalid_argument, "limit count={} differs from block count={}",
                         request.limits.size(), request.indices.size());
  }
  for (const uint32_t index : request.indices)
    EVAC_CO_TRY(validate_index(shard_.view, target.extent, index));
  if (target.is_stale()) co_return FetchBlocksRequest::Response{target.make_status()};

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
    response.blocks = co_await read_requested_blocks(request, request.indices.size(), store);
    // In Layer::base, a ballot or a write-back of a hole would replace the records that a replica
    // with an earlier view still serves to a snapshot.
    for (Block& block : response.blocks) {
      if (request.header.limit == kHeadLimit &&
          is_hole(describe_block(block), store.get_version_floor(target.extent))) {
        block.layer = shard_.view.get_layers(target.extent.volume).head;
      }
    }
    EVAC_CO_TRY(target.revalidate());
  }
  EVAC_CO_TRY(target.check_serving());
  if (!response.blocks.empty()) target.disk->last_copy_time = get_now();
  if (response.blocks.size() + response.deferred_count < request.indices.size()) {
    target.disk->degraded.notify_all();
  }
  if (target.is_stale()) response = {};
  response.status = target.make_status();
  co_return response;
}

Task<Result<SynchronizeRequest::Response>> SynchronizationService::synchronize(
    const SynchronizeRequest& request) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, request.header));
  EVAC_CO_TRY(validate_priority(request.priority));
  // A cutover must not make a replica current whose shard lacks the volume's generation.
  if (target.replica && !co_await shard_.view.wait_for_revision(target.replica->offer_revision)) {
    co_return make_error(ErrorCode::retry, "map revision={} is behind the offered entry",
                         shard_.view.get_revision());
  }
  if (target.is_stale()) co_return SynchronizeRequest::Response{target.make_status()};
  Result<SynchronizationProgress> progress = co_await synchronize_replica(
      shard_, *target.disk, target.replica, request.priority, request.preferred_source,
      get_now() + kSynchronizePollInterval, request.keeps_reserve, request.ignores_pause);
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
  if (target.is_stale()) co_return SynchronizeRequest::Response{target.make_status()};
  EVAC_CO_TRY(target.check_serving());
  EVAC_CO_TRY(progress);
  co_return SynchronizeRequest::Response{target.make_status(), progress->is_complete,
                                         progress->copied_block_count, progress->possible_holders,
                                         progress->read_back_block_count};
}

}  // namespace evac
