#include "simulation/scenario/workload.h"

#include "map/volume_layout.h"

namespace evac::simulation {

/// Covers consecutive blocks, from the segment `first_segment` of the first to the one before
/// `end_segment` of the last.
struct Workload::Request {
  bool is_write = false;
  bool is_trim = false;
  /// Asks whether one block is a hole, which counts as a read of zeros.
  bool is_hole_query = false;
  size_t first_block = 0;
  size_t block_count = 1;
  size_t first_segment = 0;
  size_t end_segment = kSegmentCount;
  /// The write starts after a refusal or a fence, so no takeover can interrupt it.
  bool needs_definite_refusal = false;
};

void Workload::add_volume(const VolumeRecord& record) {
  volumes_.push_back({.record = record});
  volumes_.back().histories.resize(record.size_bytes / kBlockSize);
}

Task<void> Workload::run_client(Network& network, size_t client_index) {
  VolumeClient client(network, {.controllers = controllers_,
                                .io_timeout = plan_.io_timeout,
                                .resolution_timing = plan_.layout.resolution_timing});
  // Two clients are gateways of one host.
  const std::string host = fmt::format("host-{}", (client_index + host_offset_) / 2);
  TaskScope sessions;
  for (size_t session_count = 0; !is_stopping_; co_await wait_for_burst(simulator_, plan_)) {
    for (; session_count < volumes_.size(); ++session_count) {
      sessions.spawn(run_sessions({client, volumes_[session_count], client_index, host}));
    }
  }
  co_await sessions.join();
}

bool Workload::try_stopping() {
  is_stopping_ = true;
  return active_count_ == 0;
}

Task<void> Workload::run_worker(const std::shared_ptr<Session>& latest_session,
                                size_t client_index) {
  Random& random = simulator_.get_random();
  const TestVolume& volume = latest_session->volume;
  // After a deletion, a few more requests check that the volume does not read as zeros.
  for (int deleted_count = 0; deleted_count < 3; deleted_count += volume.is_deleted ? 1 : 0) {
    if (random.draw_bool(0.5)) co_await wait_for_burst(simulator_, plan_);
    co_await sleep_for_jitter(simulator_, plan_);
    if (is_stopping_) co_return;
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is replaced while suspended.
    const std::shared_ptr<Session> session = latest_session;
    co_await flush_migration_source(*session);
    if (random.draw_bool(plan_.scan_probability)) {
      co_await scan_volume(*session);
      continue;
    }
    const bool may_write =
        session->may_write() && (volume.record.is_shared || volume.writer_index == client_index ||
                                 (session->has_written && !session->is_fenced));
    Task<Result<void>> request = execute_request(
        *session, draw_request(volume, may_write && random.draw_bool(plan_.write_probability)));
    const bool is_cancelled = random.draw_bool(plan_.cancel_probability);
    const Result<void> result = co_await run_with_timeout(
        is_cancelled ? simulator_.draw_duration(50us, 100ms) : 1h, std::move(request));
    if (!result && !is_cancelled) co_await wait_for_burst(simulator_, plan_);
  }
}

Task<void> Workload::scan_volume(Session& session) {
  Random& random = simulator_.get_random();
  const size_t block_count = session.volume.histories.size();
  // A scan that ends early leaves prefetched blocks behind, which writes then make outdated.
  const size_t end_block = block_count - random.draw_below(1 + block_count / 3);
  const size_t step = 1 + random.draw_below(3);
  for (size_t block = 0; block < end_block && !is_stopping_; block += step) {
    const Request request{.first_block = block, .block_count = std::min(step, end_block - block)};
    if (!co_await execute_request(session, request)) co_return;
  }
}

Workload::Request Workload::draw_request(const TestVolume& volume, bool is_write) {
  Random& random = simulator_.get_random();
  const size_t block_count = volume.histories.size();
  Request request{.is_write = is_write,
                  .is_trim = is_write && random.draw_bool(plan_.trim_probability)};
  request.first_block = random.draw_below(1 + random.draw_below(block_count));
  request.is_hole_query = !is_write && random.draw_bool(0.1);
  const bool is_long = random.draw_bool(plan_.range_probability);
  if (!request.is_hole_query && (is_long || random.draw_bool(0.1))) {
    request.block_count = std::min(2 + random.draw_below(is_long ? block_count : 2),
                                   block_count - request.first_block);
  }
  if (!(is_write && volume.record.is_shared) && random.draw_bool(0.3)) {
    request.first_segment = random.draw_below(kSegmentCount);
    const size_t lowest_end = request.block_count == 1 ? request.first_segment + 1 : 1;
    request.end_segment = lowest_end + random.draw_below(kSegmentCount + 1 - lowest_end);
  }
  return request;
}

Task<Result<void>> Workload::execute_request(Session& session, Request request) {
  if (request.is_write && !session.may_write()) co_return {};
  TestVolume& volume = session.volume;
  std::vector<Operation*> operations;
  uint64_t length = 0;
  for (size_t index = 0; index < request.block_count; ++index) {
    Operation& operation = volume.histories[request.first_block + index].emplace_back();
    operation = {.is_write = request.is_write,
                 .start = simulator_.get_elapsed(),
                 .connection_number = session.connection.number};
    if (index == 0) operation.range.first = request.first_segment;
    if (index + 1 == request.block_count) operation.range.end = request.end_segment;
    if (request.is_write && !request.is_trim) operation.value.fill(++last_write_id_);
    length += operation.range.get_size();
    operations.push_back(&operation);
  }
  ++active_count_;
  const bool is_guest_write = request.is_write && session.guest;
  if (is_guest_write) ++session.guest->active_write_count;
  const ScopeExit record_end([&] {
    --active_count_;
    if (is_guest_write) --session.guest->active_write_count;
    for (size_t block = request.first_block; Operation * operation : operations) {
      operation->end = simulator_.get_elapsed();
      simulator_.add_to_trace(operation->value[operation->range.first]);
      if (!is_log_enabled(LogLevel::debug)) continue;
      log_message(LogLevel::debug, "volume={} block={}: {}", volume.record.id, block++,
                  format_operation(*operation));
    }
  });

  const bool is_success_required = is_success_required_;
  const bool was_replaced = session.is_replaced();
  request.needs_definite_refusal =
      session.is_writer_refused ||
      ownership_.has_fence_returned(session.connection, report_recovery_time_);
  const uint64_t offset = request.first_block * kBlockSize + kSegmentOffsets[request.first_segment];
  Result<void> result;
  if (request.is_write) {
    result = co_await execute_write(session, offset, length, operations, request.is_trim);
  } else if (!request.is_hole_query) {
    result = co_await execute_read(session, offset, length, operations);
  } else if (const auto ranges = co_await session.handle->get_allocation(offset, length); !ranges) {
    result = std::unexpected(ranges.error());
  } else if (!ranges->front().is_hole) {
    co_return {};
  }
  for (Operation* operation : operations) {
    operation->end = simulator_.get_elapsed();
    operation->is_successful = result.has_value();
    // No read may return the bytes of a refused write.
    if (!result && result.error().code == ErrorCode::fenced) operation->is_write = false;
  }
  if (result && request.is_write && session.connection.is_standby &&
      session.connection.first_write_end == Duration::max()) {
    ++migration_count_;
  }
  // The program gets no result of a request that preceded its use of the connection.
  const bool is_checked = result && (request.is_write || !was_replaced);
  for (size_t index = 0; is_checked && index < operations.size(); ++index) {
    const size_t block = request.first_block + index;
    ownership_.check_operation(session.connection, get_address(volume, block), *operations[index],
                               volume.histories[block]);
  }
  successful_count_ += result ? 1 : 0;
  if (!result) check_error(session, request, result.error(), is_success_required);
  co_return result;
}

void Workload::check_error(Session& session, const Request& request, const Error& error,
                           bool is_success_required) {
  log_message(LogLevel::debug, "request failed: {}", error.message);
  const TestVolume& volume = session.volume;
  // The unknown outcome of a write that a takeover has interrupted quotes the refusal.
  const bool is_interrupted =
      error.code == ErrorCode::unavailable && error.message.contains("write refused");
  if (is_interrupted && request.needs_definite_refusal) {
    return simulator_.report_failure(
        fmt::format("a write after the fence has an unknown outcome: volume={} block={}: {}",
                    volume.record.id, request.first_block, error.message));
  }
  const bool has_refusal = error.code == ErrorCode::fenced || is_interrupted;
  session.is_writer_refused |= has_refusal && session.connection.first_write_end != Duration::max();
  const bool is_reader =
      session.can_lack_controllers && error.message.contains("opened without a controller");
  const bool is_fenced = has_refusal && request.is_write &&
                         (is_reader || ownership_.can_be_refused(session.connection));
  const bool is_disconnected = request.is_write && !session.handle->get_connection_status();
  if (is_disconnected && !ownership_.can_be_disconnected(session.connection)) {
    return simulator_.report_failure(
        fmt::format("connection={} was ended without a later activation: {}",
                    session.connection.number, error.message));
  }
  const bool lacks_space = request.is_write && is_space_error(error);
  const bool is_unavailable = is_transient(error.code) || lacks_space;
  session.is_fenced |= is_fenced;
  if (is_fenced || is_disconnected || volume.is_deleted || (is_unavailable && !is_success_required))
    return;
  // The write for which a read has waited began earlier, and so has timed out first.
  const bool awaits_write = request.is_write || (error.message.contains("for an earlier write") &&
                                                 saturation_timeout_count_ > 0);
  if (awaits_write && error.code == ErrorCode::timeout && error.message.contains("io_timeout=") &&
      saturation_timeout_count_ < SaturationMonitor::kMaximumTimeoutCount &&
      has_saturated_member(volume, request)) {
    ++saturation_timeout_count_;
    return;
  }
  simulator_.report_failure(fmt::format("request failed: volume={} block={} is_write={}: {}",
                                        volume.record.id, request.first_block, request.is_write,
                                        error.message));
}

bool Workload::has_saturated_member(const TestVolume& volume, const Request& request) const {
  std::set<Uuid> members;
  for (size_t index = 0; index < request.block_count; ++index) {
    const auto entry = map_.find_entry(get_address(volume, request.first_block + index).extent);
    if (!entry) continue;
    for (const DiskId id : entry->get_active_members()) {
      if (const DiskRecord* disk = map_.find_disk(id)) members.insert(disk->uuid);
    }
  }
  return saturation_.has_saturated_disk(members, plan_.layout.write_log.has_value());
}

Task<Result<void>> Workload::execute_read(Session& session, uint64_t offset, uint64_t length,
                                          std::span<Operation* const> operations) {
  const Buffer memory = Buffer::allocate(length);
  const std::vector<Buffer> chunks =
      EVAC_CO_TRY(co_await session.handle->read_in_place(offset, memory.get_span()));
  size_t size = 0;
  for (const Buffer& chunk : chunks) size += chunk.size();
  EVAC_CHECK(size == length);
  const Buffer bytes = chunks.size() == 1 ? chunks[0] : Buffer::allocate(length);
  for (std::byte* destination = bytes.data(); const Buffer& chunk : chunks) {
    if (chunks.size() > 1) destination = std::ranges::copy(chunk.get_span(), destination).out;
  }
  for (size_t position = 0; Operation * operation : operations) {
    const size_t part_size = operation->range.get_size();
    const std::optional<BlockValue> value =
        parse_segments(bytes.get_span().subspan(position, part_size), operation->range);
    if (!value) {
      simulator_.report_failure(
          fmt::format("a read returned bytes that nobody wrote: volume={} offset={}",
                      session.volume.record.id, offset + position));
    }
    operation->value = value.value_or(BlockValue{});
    position += part_size;
  }
  co_return {};
}

Task<Result<void>> Workload::execute_write(Session& session, uint64_t offset, uint64_t length,
                                           std::span<Operation* const> operations, bool is_trim) {
  session.has_written = true;
  if (is_trim) {
    EVAC_CO_TRY(co_await session.handle->write_zeroes(offset, length));
  } else {
    const Buffer data = Buffer::allocate(length);
    for (size_t position = 0; const Operation* operation : operations) {
      const size_t part_size = operation->range.get_size();
      fill_segments(data.get_span().subspan(position, part_size), operation->range,
                    operation->value[0]);
      position += part_size;
    }
    EVAC_CO_TRY(co_await session.handle->write(offset, data));
  }
  for (size_t block = offset / kBlockSize; const Operation* operation : operations) {
    monitor_.record_acknowledgement(get_address(session.volume, block++), operation->value[0],
                                    operation->start);
  }
  co_return {};
}

BlockAddress Workload::get_address(const TestVolume& volume, size_t block) const {
  const BlockLocation location =
      VolumeLayout({.extent_blocks = plan_.layout.extent_blocks}, volume.record)
          .locate_block(block);
  return {{volume.record.id, location.extent_index}, location.block_index};
}

Task<void> Workload::verify_volumes(Network& network) {
  VolumeClient client(network, {.controllers = controllers_});
  for (TestVolume& volume : volumes_) {
    if (volume.is_deleted) continue;
    const Client verifier{client, volume, 0, "verifier"};
    Result<void> result;
    if (!volume.record.is_shared) result = co_await transfer_ownership(verifier);
    const SessionResult session = co_await open_plain_session(verifier, false);
    if (!session) result = std::unexpected(session.error());
    for (size_t block = 0; block < volume.histories.size(); ++block) {
      for (const bool is_write : {false, true, false}) {
        co_await sleep_for_jitter(simulator_, plan_);
        if (!result) break;
        result = co_await execute_request(**session, {.is_write = is_write, .first_block = block});
      }
    }
    if (!result) {
      simulator_.report_failure(fmt::format("a new client cannot use volume={}: {}",
                                            volume.record.id, result.error().message));
    }
  }
}

void Workload::observe_commit() { ownership_.observe_commit(); }

Result<void> Workload::check_histories(ExtraReads extra_reads) const {
  for (const TestVolume& volume : volumes_) {
    for (size_t block = 0; const std::deque<Operation>& history : volume.histories) {
      std::vector<Operation>& operations = extra_reads[{volume.record.id, block}];
      operations.insert(operations.begin(), history.begin(), history.end());
      const auto loss = loss_times_.find(get_address(volume, block));
      Result<void> result = loss == loss_times_.end()
                                ? check_linearizability(std::move(operations))
                                : check_linearizability(std::move(operations), loss->second);
      if (result && volume.record.is_shared) {
        result = monitor_.check_write_order(get_address(volume, block), history);
      }
      if (!result) {
        return make_error(ErrorCode::corrupt, "volume={} block={}: {}", volume.record.id, block,
                          result.error().message);
      }
      ++block;
    }
  }
  return {};
}

}  // namespace evac::simulation
