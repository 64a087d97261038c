#pragma once

#include <cmath>
#include <deque>

#include "disk/device/simulated_device.h"
#include "disk/engine/io_scheduler.h"
#include "disk/engine/layout.h"
#include "runtime/semaphore.h"
#include "support/virtual_runtime.h"

namespace evac {

struct StormModelOptions {
  DiskModel model = DiskModel::nearline;
  /// 1 is 20.8 client reads and 6.7 client writes a second per disk.
  double load_factor = 1;
  double latency_ratio = 1.25;
  IoPriority priority = IoPriority::evacuation;
  Duration duration = 300s;
  uint32_t volume_count = 40;
  /// If not 0, a further volume keeps eight reads of this size queued on every disk.
  uint32_t saturating_slots = 0;
  /// Only one pair of disks copies.
  bool has_single_copy = false;
};

struct StormFigures {
  /// Per disk.
  double copy_bytes_per_second = 0;
  double read_p99_ms = 0;
  double write_p99_ms = 0;
  double maximum_ms = 0;
};

/// The production IoScheduler on the disks of a storm, in virtual time and without data. It models
/// what surrounds the scheduler: tied reads, three-way writes, commits and the batches of copies.
class StormModel {
 public:
  explicit StormModel(const StormModelOptions& options) : options_(options) {
    for (size_t index = 0; index < kDiskCount; ++index) {
      disks_.emplace_back(options.model).scheduler.set_latency_ratio(options.latency_ratio);
    }
  }

  /// Precondition: not called before.
  StormFigures measure_phase(bool has_copies) {
    tasks_.spawn(run_clients());
    for (size_t index = 0; index < kDiskCount; ++index) {
      tasks_.spawn(run_commits(disks_[index]));
      tasks_.spawn(run_flushes(disks_[index]));
      for (int count = 0; options_.saturating_slots > 0 && count < 8; ++count) {
        tasks_.spawn(saturate_disk(disks_[index]));
      }
      if (!has_copies || (options_.has_single_copy && index > 0)) continue;
      for (const size_t distance : {1, 7, 11, 18}) {
        tasks_.spawn(
            run_copy(disks_[(index + (options_.has_single_copy ? 1 : distance)) % kDiskCount],
                     disks_[index]));
      }
    }
    runtime_.run_for(options_.duration);
    std::ranges::sort(read_latencies_);
    std::ranges::sort(write_latencies_);
    const auto get_p99_ms = [](const std::vector<Duration>& sorted) {
      return to_seconds(sorted[sorted.size() * 99 / 100]) * 1e3;
    };
    return {static_cast<double>(copied_block_count_ * kBlockSize) /
                (options_.has_single_copy ? 1.0 : double{kDiskCount}) /
                to_seconds(options_.duration),
            get_p99_ms(read_latencies_), get_p99_ms(write_latencies_),
            to_seconds(std::max(read_latencies_.back(), write_latencies_.back())) * 1e3};
  }

 private:
  static constexpr size_t kDiskCount = 30;
  static constexpr uint32_t kBatchBlocks = 256;
  static constexpr Duration kTieDelay = 1ms;
  /// Gives the 8% of duplicate reads that real processes have in a storm.
  static constexpr Duration kCancellationDelay = 500us;

  struct NullDevice final : Device {
    static Task<Result<void>> complete_request() { co_return {}; }
    const DeviceProperties& get_properties() const override { return properties; }
    Task<Result<void>> read(uint64_t /*offset*/, Buffer /*destination*/) override {
      return complete_request();
    }
    Task<Result<void>> write(uint64_t /*offset*/, std::vector<Buffer> /*buffers*/) override {
      return complete_request();
    }
    Task<Result<void>> write_volatile(uint64_t /*offset*/,
                                      std::vector<Buffer> /*buffers*/) override {
      return complete_request();
    }
    Task<Result<void>> flush() override { return complete_request(); }
    bool is_dead() const override { return false; }
    HealthSample get_health_sample() override { return {}; }
    Result<void> inject_faults(const FaultInjection& /*faults*/) override { return {}; }

    DeviceProperties properties;
  };

  struct Disk {
    explicit Disk(DiskModel model) : device(std::make_unique<NullDevice>(), model) {}

    SimulatedDevice device;
    store::IoScheduler scheduler{device};
    bool has_unflushed_batch = false;
    /// Of the journal.
    uint64_t requested_position = 0;
    uint64_t durable_position = 0;
    Signal position_changed;
  };

  static uint64_t draw_offset() { return get_random().draw_below(1U << 30U) * store::kSlotSize; }
  Buffer get_slots(uint32_t count) const { return buffer_.slice(0, count * store::kSlotSize); }

  Task<void> run_clients() {
    for (Random arrivals(1);;) {
      const double rate = 27.5 * kDiskCount * options_.load_factor;
      co_await sleep_for(from_seconds(-std::log(1 - arrivals.draw_fraction()) / rate));
      std::vector<Disk*> replicas;
      while (replicas.size() < 3) {
        Disk* disk = &disks_[arrivals.draw_below(kDiskCount)];
        if (std::ranges::count(replicas, disk) == 0) replicas.push_back(disk);
      }
      const auto volume = static_cast<VolumeId>(2 + arrivals.draw_below(options_.volume_count));
      tasks_.spawn(arrivals.draw_bool(250.0 / 330) ? read_tied(replicas, volume)
                                                   : write_replicas(replicas, volume));
    }
  }

  Task<void> saturate_disk(Disk& disk) {
    for (;;) {
      store::IoStream stream(disk.scheduler, IoPriority::client, store::IoKind::read, VolumeId{1});
      co_await stream.acquire();
      EVAC_CHECK(co_await stream.read(draw_offset(), get_slots(options_.saturating_slots)));
    }
  }

  Task<void> read_tied(std::vector<Disk*> replicas, VolumeId volume) {
    const TimePoint start_time = get_now();
    std::array<bool, 3> has_started{};
    bool is_complete = false;
    Signal started;
    const auto read_replica = [&](size_t index) -> Task<void> {
      co_await sleep_for(static_cast<int64_t>(index) * kTieDelay);
      store::IoStream stream(replicas[index]->scheduler, IoPriority::client, store::IoKind::read,
                             volume);
      co_await stream.acquire();
      has_started[index] = true;
      started.notify_all();
      EVAC_CHECK(co_await stream.read(draw_offset(), get_slots(1)));
      if (!std::exchange(is_complete, true)) read_latencies_.push_back(get_now() - start_time);
    };
    std::array<TaskScope, 3> reads;
    for (size_t index = 0; index < reads.size(); ++index) reads[index].spawn(read_replica(index));
    co_await started.wait();
    co_await sleep_for(kCancellationDelay);
    for (size_t index = 0; index < reads.size(); ++index) {
      if (!has_started[index]) reads[index].cancel_all();
    }
    for (TaskScope& read : reads) co_await read.join();
  }

  Task<void> write_replicas(std::vector<Disk*> replicas, VolumeId volume) {
    const TimePoint start_time = get_now();
    EVAC_CHECK(co_await run_concurrently(3, 3, [&](size_t index) -> Task<Result<void>> {
      Disk& disk = *replicas[index];
      store::IoStream stream(disk.scheduler, IoPriority::client, store::IoKind::write, volume);
      co_await stream.acquire();
      EVAC_CO_TRY(co_await stream.write(draw_offset(), {get_slots(1)}));
      stream.release();
      disk.scheduler.add_commit_waiters(1);
      for (const uint64_t position = request_commit(disk); disk.durable_position < position;) {
        co_await disk.position_changed.wait();
      }
      disk.scheduler.add_commit_waiters(-1);
      co_return {};
    }));
    write_latencies_.push_back(get_now() - start_time);
  }

  static uint64_t request_commit(Disk& disk) {
    disk.position_changed.notify_all();
    return ++disk.requested_position;
  }

  Task<void> run_commits(Disk& disk) {
    for (;;) {
      while (disk.durable_position == disk.requested_position)
        co_await disk.position_changed.wait();
      uint64_t position = 0;
      store::IoStream stream(disk.scheduler, store::JournalCommitTag{});
      for (int copy = 0; copy < 2; ++copy) {
        co_await stream.acquire();
        if (copy == 0) position = disk.requested_position;
        EVAC_CHECK(co_await stream.write(draw_offset(), {buffer_.slice(0, 2 * kPageSize)}));
      }
      disk.durable_position = position;
      disk.position_changed.notify_all();
    }
  }

  static Task<void> run_flushes(Disk& disk) {
    for (co_await sleep_for(from_seconds(get_random().draw_fraction()));;
         co_await sleep_for(300ms)) {
      if (!std::exchange(disk.has_unflushed_batch, false)) continue;
      store::IoStream stream(disk.scheduler, IoPriority::repair, store::IoKind::flush);
      co_await stream.acquire();
      co_await stream.flush();
      request_commit(disk);
    }
  }

  Task<void> transfer_batch(Disk& disk, store::IoKind kind) {
    store::IoStream stream(disk.scheduler, options_.priority, kind);
    uint64_t offset = draw_offset();
    for (uint32_t remaining_count = kBatchBlocks; remaining_count > 0;) {
      co_await stream.acquire();
      const uint32_t count = std::min(remaining_count, stream.get_chunk_slots());
      EVAC_CHECK(co_await (kind == store::IoKind::read
                               ? stream.read(offset, get_slots(count))
                               : stream.write_volatile(offset, {get_slots(count)})));
      offset += count * store::kSlotSize;
      remaining_count -= count;
    }
  }

  Task<void> run_copy(Disk& source, Disk& target) {
    for (;; copied_block_count_ += kBatchBlocks) {
      co_await transfer_batch(source, store::IoKind::read);
      co_await transfer_batch(target, store::IoKind::write);
      target.has_unflushed_batch = true;
    }
  }

  StormModelOptions options_;
  VirtualRuntime runtime_;
  Buffer buffer_ = Buffer::allocate(16 * store::kSlotSize);
  std::deque<Disk> disks_;
  uint64_t copied_block_count_ = 0;
  std::vector<Duration> read_latencies_;
  std::vector<Duration> write_latencies_;
  TaskScope tasks_;
};

}  // namespace evac
