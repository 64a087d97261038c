#include "simulation/scenario/snapshot_workload.h"

#include <fmt/ranges.h>

#include "map/snapshots.h"

namespace evac::simulation {
namespace {

constexpr Duration kSnapshotRequestTimeout = 100s;
constexpr Duration kSnapshotReadTimeout = 30s;

}  // namespace

SnapshotWorkload::Reader SnapshotWorkload::make_reader(Network& network,
                                                       Duration io_timeout) const {
  return {VolumeClient(network, {.controllers = controllers_,
                                 .io_timeout = io_timeout,
                                 .resolution_timing = plan_.layout.resolution_timing})};
}

std::vector<SnapshotWorkload::Snapshot*> SnapshotWorkload::list_snapshots(
    const std::function<bool(const Snapshot&)>& is_selected) {
  std::vector<Snapshot*> selected;
  for (Snapshot& snapshot : snapshots_) {
    if (is_selected(snapshot)) selected.push_back(&snapshot);
  }
  return selected;
}

uint64_t SnapshotWorkload::count_ready_snapshots() const {
  return std::ranges::count_if(snapshots_, &Snapshot::is_ready);
}

void SnapshotWorkload::observe_commit() {
  for (Snapshot& snapshot : snapshots_) {
    const VolumeRecord* const volume = map_.find_volume(snapshot.volume.record.id);
    if (volume == nullptr) continue;
    const Result<SnapshotRecord> record = find_ready_snapshot(*volume, snapshot.request.id);
    if (snapshot.is_expected() && (!record || record->limit != snapshot.limit)) {
      simulator_.report_failure(fmt::format("the map has lost {}", snapshot.request.name));
    }
    if (record && !snapshot.is_ready()) {
      snapshot.ready_time = simulator_.get_elapsed();
      snapshot.limit = record->limit;
      snapshot.is_refused = false;
      log_message(LogLevel::debug, "{} is ready: limit={}", record->name, record->limit);
    }
    const auto is_permitted = [&](const ExtentLoss& loss) {
      return permitted_losses_.contains({volume->id, loss.extent_index});
    };
    const std::vector<ExtentLoss>& losses = volume->layers.losses;
    if (snapshot.is_expected() && volume->layers.has_loss(snapshot.limit) && !losses.empty() &&
        std::ranges::all_of(losses, is_permitted)) {
      snapshot.is_deleted = true;
      monitor_.remove_snapshot(volume->id, snapshot.limit);
    }
  }
}

Task<Result<void>> SnapshotWorkload::create_initial_snapshots(Network& network) {
  if (plan_.initial_snapshot_count == 0) co_return {};
  Reader reader = make_reader(network, kSnapshotReadTimeout);
  TestVolume& volume = workload_.get_volumes()[0];
  const auto count_writes = [&] {
    return std::ranges::count_if(volume.histories[0], [](const Operation& operation) {
      return operation.is_write && operation.is_successful;
    });
  };
  for (size_t count = 0; count < plan_.initial_snapshot_count; ++count) {
    const TimePoint deadline = get_now() + 1s;
    for (const auto write_count = count_writes();
         count_writes() == write_count && get_now() < deadline;) {
      co_await wait_for_burst(simulator_, plan_);
    }
    EVAC_CO_TRY(co_await create_snapshot(reader.client.get_controllers(), add_snapshot(volume)));
  }
  co_return {};
}

Task<void> SnapshotWorkload::run_operator(Network& network) {
  if (plan_.maximum_snapshot_count == 0) co_return;
  Reader reader = make_reader(network, plan_.io_timeout);
  TaskScope tasks;
  tasks.spawn(verify_after_faults(reader));
  while (true) {
    co_await sleep_for(
        simulator_.draw_duration(plan_.snapshot_interval / 10, 2 * plan_.snapshot_interval));
    if (simulator_.get_random().draw_bool(0.5)) co_await wait_for_burst(simulator_, plan_);
    tasks.spawn(run_random_action(reader.client.get_controllers()));
  }
}

Task<void> SnapshotWorkload::run_random_action(ControllerClient& controllers) {
  const size_t live_count = list_snapshots(&Snapshot::is_live).size();
  const std::vector<Snapshot*> deletable = list_snapshots(
      [](const Snapshot& snapshot) { return snapshot.is_live() && snapshot.is_ready(); });
  const bool is_full = live_count >= plan_.maximum_snapshot_count;
  if (!deletable.empty() && simulator_.get_random().draw_bool(is_full ? 0.5 : 0.1)) {
    std::ignore = co_await delete_snapshot(controllers, *simulator_.draw_element(deletable));
    co_return;
  }
  TestVolume& volume = simulator_.draw_element(workload_.get_volumes());
  if (is_full || volume.is_deleted) co_return;
  std::ignore = co_await create_snapshot(
      controllers, add_snapshot(volume.record.is_shared ? workload_.get_volumes()[0] : volume));
}

SnapshotWorkload::Snapshot& SnapshotWorkload::add_snapshot(TestVolume& volume) {
  return snapshots_.emplace_back(
      volume,
      CreateSnapshotRequest{volume.record.name,
                            fmt::format("snapshot-{}", snapshots_.size()),
                            simulator_.get_random().draw_uuid(),
                            {.writer_timeout = plan_.snapshot_writer_timeout}},
      simulator_.get_elapsed(), std::vector<std::optional<BlockValue>>(volume.histories.size()));
}

Task<Result<void>> SnapshotWorkload::create_snapshot(ControllerClient& controllers,
                                                     Snapshot& snapshot) {
  log_message(LogLevel::debug, "operator: creating {} of volume={}", snapshot.request.name,
              snapshot.volume.record.id);
  const auto response = co_await controllers.call(snapshot.request, kSnapshotRequestTimeout);
  if (response && !snapshot.is_ready()) {
    simulator_.report_failure(fmt::format("{} was reported too early", snapshot.request.name));
  }
  if (response) co_return {};
  log_message(LogLevel::debug, "{} failed: {}", snapshot.request.name, response.error().message);
  snapshot.is_refused = !is_transient(response.error().code) && !snapshot.is_ready();
  co_return std::unexpected(response.error());
}

Task<Result<void>> SnapshotWorkload::delete_snapshot(ControllerClient& controllers,
                                                     Snapshot& snapshot) {
  log_message(LogLevel::debug, "operator: deleting {}", snapshot.request.name);
  snapshot.is_deleted = true;
  const VolumeId volume = snapshot.volume.record.id;
  monitor_.remove_snapshot(volume, snapshot.limit);
  const DeleteSnapshotsRequest request{{{volume, snapshot.request.id}}};
  EVAC_CO_TRY(co_await controllers.call(request, kSnapshotRequestTimeout));
  snapshot.is_deletion_confirmed = true;
  co_return {};
}

Task<Result<void>> SnapshotWorkload::replace_snapshot(Network& network) {
  if (plan_.maximum_snapshot_count == 0) co_return {};
  Reader reader = make_reader(network, kSnapshotReadTimeout);
  ControllerClient& controllers = reader.client.get_controllers();
  for (Snapshot* snapshot : list_snapshots(&Snapshot::is_live)) {
    if (snapshot->is_deleted) {
      EVAC_CO_TRY(co_await delete_snapshot(controllers, *snapshot));
    } else if (!snapshot->is_ready()) {
      // The leader can abandon a request that the faults have delayed.
      std::ignore = co_await create_snapshot(controllers, *snapshot);
    }
  }
  EVAC_CO_TRY(co_await read_all_snapshots(reader));
  if (const auto expected = list_snapshots(&Snapshot::is_expected);
      expected.size() >= plan_.maximum_snapshot_count) {
    EVAC_CO_TRY(co_await delete_snapshot(controllers, *expected.front()));
  }
  co_return co_await create_snapshot(controllers, add_snapshot(workload_.get_volumes()[0]));
}

Task<void> SnapshotWorkload::verify_after_faults(Reader& reader) {
  for (uint64_t verified_count = 0;; co_await wait_for_burst(simulator_, plan_)) {
    if (const uint64_t count = ended_fault_count_;
        count > verified_count && co_await read_all_snapshots(reader)) {
      verified_count = count;
    }
  }
}

Task<Result<void>> SnapshotWorkload::verify_snapshots(Network& network) {
  if (snapshots_.empty()) co_return {};
  Reader reader = make_reader(network, kSnapshotReadTimeout);
  EVAC_CO_TRY(co_await read_all_snapshots(reader));
  const std::vector<Snapshot*> expected = list_snapshots(&Snapshot::is_expected);
  // Beyond 16 snapshots, only a sample serves as bases.
  const size_t base_step = divide_rounding_up(expected.size(), size_t{16});
  for (Snapshot* snapshot : expected) {
    EVAC_CO_TRY(co_await query_holes(reader, *snapshot));
    for (size_t index = 0; index < expected.size(); index += base_step) {
      EVAC_CO_TRY(co_await query_changes(reader, *snapshot, *expected[index]));
    }
  }
  co_return {};
}

Task<Result<void>> SnapshotWorkload::read_all_snapshots(Reader& reader) {
  Result<void> status;
  for (Snapshot* snapshot : list_snapshots(&Snapshot::is_expected)) {
    const Result<void> result = co_await read_blocks(reader, *snapshot, 0, snapshot->values.size());
    if (result || !snapshot->is_expected()) continue;
    status = make_error(result.error().code, "cannot read {}: {}", snapshot->request.name,
                        result.error().message);
    if (!is_transient(result.error().code)) simulator_.report_failure(status.error().message);
  }
  co_return status;
}

Task<void> SnapshotWorkload::run_reader(Network& network) {
  if (plan_.maximum_snapshot_count == 0) co_return;
  Reader reader = make_reader(network, plan_.io_timeout);
  Random& random = simulator_.get_random();
  for (; !workload_.is_stopping(); co_await wait_for_burst(simulator_, plan_)) {
    std::vector<Snapshot*> ready = list_snapshots(&Snapshot::is_ready);
    if (ready.empty()) continue;
    // An older snapshot has mostly been deleted everywhere.
    const size_t recent_count = std::min(ready.size(), plan_.maximum_snapshot_count + 2);
    Snapshot& snapshot = *ready[ready.size() - 1 - random.draw_below(recent_count)];
    const size_t first_block = random.draw_below(1 + random.draw_below(snapshot.values.size()));
    const uint64_t percentile = random.draw_below(100);
    if (percentile < 10) {
      std::ignore = co_await query_holes(reader, snapshot);
    } else if (percentile < 20) {
      std::ignore = co_await query_changes(reader, snapshot, *simulator_.draw_element(ready));
    } else {
      const size_t count = percentile < 30 ? snapshot.values.size() - first_block : 1;
      std::ignore = co_await read_blocks(reader, snapshot, first_block, count);
    }
  }
}

Task<Result<std::shared_ptr<Volume>>> SnapshotWorkload::open_snapshot(Reader& reader,
                                                                      const Snapshot& snapshot) {
  const std::string path = fmt::format("{}/{}", snapshot.request.target, snapshot.request.name);
  std::shared_ptr<Volume>& handle = reader.handles[path];
  if (!handle)
    handle = EVAC_CO_TRY(co_await reader.client.open_volume(path, {.is_read_only = true}));
  co_return handle;
}

Task<Result<void>> SnapshotWorkload::read_blocks(Reader& reader, Snapshot& snapshot,
                                                 size_t first_block, size_t block_count) {
  const std::shared_ptr<Volume> handle = EVAC_CO_TRY(co_await open_snapshot(reader, snapshot));
  const std::vector<Buffer> chunks =
      EVAC_CO_TRY(co_await handle->read(first_block * kBlockSize, block_count * kBlockSize));
  size_t block = first_block;
  for (const Buffer& chunk : chunks) {
    EVAC_CHECK(chunk.size() % kBlockSize == 0);
    for (size_t offset = 0; offset < chunk.size(); offset += kBlockSize, ++block) {
      const auto value = parse_segments(chunk.get_span().subspan(offset, kBlockSize), {});
      if (!value) {
        simulator_.report_failure(
            fmt::format("{} has bytes that nobody wrote: block={}", snapshot.request.name, block));
      }
      record_value(snapshot, block, value.value_or(BlockValue{}));
    }
  }
  EVAC_CHECK(block == first_block + block_count);
  co_return {};
}

Task<Result<void>> SnapshotWorkload::query_holes(Reader& reader, Snapshot& snapshot) {
  const std::shared_ptr<Volume> handle = EVAC_CO_TRY(co_await open_snapshot(reader, snapshot));
  const auto ranges =
      EVAC_CO_TRY(co_await handle->get_allocation(0, snapshot.values.size() * kBlockSize));
  for (size_t block = 0; const AllocationRange& range : ranges) {
    for (const size_t end = block + range.length / kBlockSize; block < end; ++block) {
      if (range.is_hole) record_value(snapshot, block, {});
    }
  }
  co_return {};
}

Task<Result<void>> SnapshotWorkload::query_changes(Reader& reader, Snapshot& snapshot,
                                                   const Snapshot& base) {
  if (&base.volume != &snapshot.volume || base.limit >= snapshot.limit) co_return {};
  const std::shared_ptr<Volume> handle = EVAC_CO_TRY(co_await open_snapshot(reader, snapshot));
  const auto runs = EVAC_CO_TRY(
      co_await handle->get_changes(base.request.id, 0, snapshot.values.size() * kBlockSize));
  for (size_t block = 0; const ChangeRun& run : runs) {
    for (const size_t end = block + run.length / kBlockSize; block < end; ++block) {
      if (run.change == BlockChange::zeros) record_value(snapshot, block, {});
      const std::optional<BlockValue>& base_value = base.values[block];
      if (run.change == BlockChange::none && base_value) record_value(snapshot, block, *base_value);
    }
  }
  co_return {};
}

void SnapshotWorkload::record_value(Snapshot& snapshot, size_t block, const BlockValue& value) {
  simulator_.add_to_trace(value[0]);
  std::optional<BlockValue>& expected = snapshot.values[block];
  if (expected && *expected != value) {
    simulator_.report_failure(fmt::format("{} has changed: block={} value={} expected={}",
                                          snapshot.request.name, block, value, *expected));
  }
  if (expected) return;
  expected = value;
  log_message(LogLevel::debug, "{} has block={} value={}", snapshot.request.name, block, value);
  if (snapshot.is_expected()) {
    monitor_.record_snapshot_block(workload_.get_address(snapshot.volume, block), snapshot.limit,
                                   value);
  }
}

Workload::ExtraReads SnapshotWorkload::list_reads() const {
  Workload::ExtraReads reads;
  for (const Snapshot& snapshot : snapshots_) {
    // A snapshot that contains a write also contains what had ended before that write started.
    Duration start = snapshot.start_time;
    for (size_t block = 0; const std::optional<BlockValue>& value : snapshot.values) {
      for (const Operation& write : snapshot.volume.histories[block++]) {
        if (value && write.is_write && write.value[0] != 0 && write.start <= snapshot.ready_time &&
            std::ranges::count(*value, write.value[0]) > 0) {
          start = std::max(start, write.start);
        }
      }
    }
    for (size_t block = 0; block < snapshot.values.size(); ++block) {
      const std::optional<BlockValue>& value = snapshot.values[block];
      if (!value) continue;
      reads[{snapshot.volume.record.id, block}].push_back(
          {.value = *value, .start = start, .end = snapshot.ready_time, .is_successful = true});
    }
  }
  return reads;
}

}  // namespace evac::simulation
