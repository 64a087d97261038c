#pragma once

#include <cmath>
#include <deque>

#include "disk/device/simulated_device.h"
#include "disk/engine/io_scheduler.h"
#include "disk/engine/layout.h"
#include "disk/engine/log/frame_format.h"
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
  /// Otherwise the write log is on two hard disks of each server.
  bool has_flash = false;
  /// Each copied byte is then transferred three times instead of twice.
  bool has_read_back = false;
};

struct StormFigures {
  /// Per disk.
  double copy_bytes_per_second = 0;
  double read_p99_ms = 0;
  double write_p99_ms = 0;
  double maximum_ms = 0;
};

/// The production IoScheduler on the disks of a storm, in virtual time and without data. It models
/// what surrounds the scheduler: tied reads, three-way writes to the write log, destaging, and
/// the batches of copies. Spilled blocks do not return.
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
      tasks_.spawn(run_ring(disks_[index]));
      tasks_.spawn(run_destaging(disks_[index]));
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
  static constexpr size_t kDiskCount = 40;
  static constexpr size_t kServerDiskCount = 20;
  static constexpr uint32_t kBatchBlocks = 240;
  static constexpr uint32_t kReadBackPassBlocks = 1024;
  static constexpr Duration kFlashWriteTime = 500us;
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
    bool needs_flush = false;
    uint32_t dirty_block_count = 0;
    /// Of the frames in this disk's ring.
    uint64_t appended_count = 0;
    uint64_t marked_count = 0;
    Signal ring_changed;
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
                                                   : write_replicas(replicas));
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

  /// Two disks of a server alternate each second, and one of them is replaced every 15 s.
  Disk& select_log_host(const Disk& disk) {
    const auto disk_index = static_cast<size_t>(
        std::ranges::find(disks_, &disk, [](const Disk& other) { return &other; }) -
        disks_.begin());
    const auto second = static_cast<size_t>((get_now() - start_time_) / 1s);
    return disks_[disk_index - disk_index % kServerDiskCount +
                  (2 * ((second + second % 2 * 15) / 30) + second % 2 + 3) % kServerDiskCount];
  }

  Task<void> write_replicas(std::vector<Disk*> replicas) {
    const TimePoint start_time = get_now();
    EVAC_CHECK(co_await run_concurrently(3, 3, [&](size_t index) -> Task<Result<void>> {
      if (options_.has_flash) {
        co_await sleep_for(kFlashWriteTime);
      } else {
        Disk& host = select_log_host(*replicas[index]);
        const uint64_t count = ++host.appended_count;
        host.ring_changed.notify_all();
        while (host.marked_count < count) co_await host.ring_changed.wait();
      }
      ++replicas[index]->dirty_block_count;
      co_return {};
    }));
    write_latencies_.push_back(get_now() - start_time);
  }

  Task<void> run_ring(Disk& host) {
    store::IoStream stream(host.scheduler, IoPriority::client, store::IoKind::log);
    const auto has_work = [&] { return host.marked_count < host.appended_count; };
    for (uint64_t offset = draw_offset(), written_count = 0;;) {
      if (!co_await host.ring_changed.wait_until(get_now() + 8ms, has_work)) {
        stream.release();
        co_await host.ring_changed.wait_until(TimePoint::max(), has_work);
      }
      co_await stream.acquire();
      const uint64_t frame_count =
          std::min<uint64_t>(host.appended_count - written_count, store::kMaximumRequestFrames);
      const Buffer frames = get_slots(std::max<uint32_t>(frame_count, 1));
      EVAC_CHECK(co_await stream.write(std::exchange(offset, offset + frames.size()), {frames}));
      host.marked_count = std::exchange(written_count, written_count + frame_count);
      host.ring_changed.notify_all();
    }
  }

  Task<void> run_destaging(Disk& disk) {
    for (TimePoint time = get_now() + from_seconds(2 * get_random().draw_fraction());;) {
      co_await sleep_until(time);
      time = get_now() + 2s;
      const uint32_t block_count = std::exchange(disk.dirty_block_count, 0);
      const bool is_spilled = disk.scheduler.is_copying() ||
                              disk.scheduler.get_client_utilization() + block_count / 160.0 > 0.75;
      co_await transfer_blocks(disk, IoPriority::repair, store::IoKind::destage, block_count,
                               is_spilled);
      co_await flush_and_commit(disk);
    }
  }

  Task<void> flush_and_commit(Disk& disk) {
    disk.needs_flush = false;
    {
      store::IoStream stream(disk.scheduler, IoPriority::repair, store::IoKind::flush);
      co_await stream.acquire();
      co_await stream.flush();
    }
    store::IoStream stream(disk.scheduler, store::JournalCommitTag{});
    for (int copy = 0; copy < 2; ++copy) {
      co_await stream.acquire();
      EVAC_CHECK(co_await stream.write(draw_offset(), {buffer_.slice(0, 2 * kPageSize)}));
    }
  }

  Task<void> run_flushes(Disk& disk) {
    for (co_await sleep_for(from_seconds(get_random().draw_fraction()));;
         co_await sleep_for(300ms)) {
      if (disk.needs_flush) co_await flush_and_commit(disk);
    }
  }

  Task<void> transfer_blocks(Disk& disk, IoPriority priority, store::IoKind kind,
                             uint32_t block_count, bool is_sequential = true) {
    store::IoStream stream(disk.scheduler, priority, kind);
    const bool is_read = kind == store::IoKind::read || kind == store::IoKind::read_back;
    for (uint64_t offset = draw_offset(); block_count > 0;) {
      co_await stream.acquire();
      const uint32_t count = is_sequential ? std::min(block_count, stream.get_chunk_slots()) : 1;
      EVAC_CHECK(co_await (is_read ? stream.read(offset, get_slots(count))
                                   : stream.write_volatile(offset, {get_slots(count)})));
      offset = is_sequential ? offset + count * store::kSlotSize : draw_offset();
      block_count -= count;
    }
  }

  Task<void> run_copy(Disk& source, Disk& target) {
    for (uint32_t unread_count = 0;; copied_block_count_ += kBatchBlocks) {
      co_await transfer_blocks(source, options_.priority, store::IoKind::read, kBatchBlocks);
      co_await transfer_blocks(target, options_.priority, store::IoKind::write, kBatchBlocks);
      // Planned copies share the flush of the next destaging round.
      target.needs_flush |= !is_more_urgent(IoPriority::repair, options_.priority);
      unread_count += options_.has_read_back ? kBatchBlocks : 0;
      if (unread_count < kReadBackPassBlocks) continue;
      co_await transfer_blocks(target, options_.priority, store::IoKind::read_back,
                               std::exchange(unread_count, 0));
    }
  }

  StormModelOptions options_;
  VirtualRuntime runtime_;
  TimePoint start_time_ = get_now();
  Buffer buffer_ = Buffer::allocate(store::kMaximumRequestFrames * store::kSlotSize);
  std::deque<Disk> disks_;
  uint64_t copied_block_count_ = 0;
  std::vector<Duration> read_latencies_;
  std::vector<Duration> write_latencies_;
  TaskScope tasks_;
};

}  // namespace evac
