#pragma once

#include <gtest/gtest.h>

#include "controller/fleet/fleet.h"
#include "support/virtual_runtime.h"

namespace evac {

/// A Fleet and a map that a test changes directly. Extents are 1 MiB, and planned moves may fill
/// 80% of a disk.
class FleetFixture : public testing::Test {
 protected:
  static constexpr VolumeId kVolume{1};
  static constexpr uint64_t kDiskSize = 100 * kMiB;

  FleetFixture() {
    tasks_.spawn(internal::store_result(cache_.run(), cache_result_));
    runtime_.run_for(1ms);
    store_.apply_change(encode_record(
        kClusterKey, ClusterRecord{.extent_blocks = 16, .format_version = kMapFormatVersion}));
    store_.apply_change(encode_record(make_volume_key(kVolume), VolumeRecord{kVolume, "volume"}));
  }

  const MapState& get_map() const { return cache_.get_state(); }

  template <typename T>
  T run_task(Task<T> task) {
    std::optional<T> result;
    TaskScope scope;
    scope.spawn(internal::store_result(std::move(task), result));
    runtime_.run_for(1ms);
    return result.value();
  }

  DiskId add_disk(int server, int rack, std::string firmware = "", std::string model = "") {
    const DiskRecord record{.id = DiskId{static_cast<uint32_t>(fleet.get_disks().size() + 1)},
                            .server = fmt::format("server-{}", server),
                            .rack = fmt::format("rack-{}", rack),
                            .model = std::move(model),
                            .firmware = std::move(firmware),
                            .shard_instance = get_random().draw_uuid(),
                            .capacity_bytes = kDiskSize};
    store_.apply_change(encode_record(make_disk_key(record.id), record));
    const StoreUsage usage{kDiskSize, 0, {80 * kMiB, 87 * kMiB, 93 * kMiB}};
    fleet.record_heartbeat(
        {.shard_instance = record.shard_instance, .disks = {{.disk = record.id, .usage = usage}}},
        peer_);
    return record.id;
  }

  /// Adds `count` disks, each in its own server and rack.
  void add_disks(int count, const std::string& firmware = "", const std::string& model = "") {
    for (int index = 0; index < count; ++index) {
      const auto number = static_cast<int>(fleet.get_disks().size() + 1);
      add_disk(number, number, firmware, model);
    }
  }

  /// Adds `count` SSDs, in the servers and racks from number 1.
  void add_ssds(int count) {
    for (int number = 1; number <= count; ++number) {
      change_disk(std::to_underlying(add_disk(number, number)),
                  [](DiskRecord& record) { record.kind = DiskKind::ssd; });
    }
  }

  void set_disk_class(DiskClass disk_class) {
    VolumeRecord volume = *get_map().find_volume(kVolume);
    volume.settings.disk_class = disk_class;
    store_.apply_change(encode_record(make_volume_key(kVolume), volume));
  }

  void set_volume(const VolumeRecord& volume) {
    store_.apply_change(encode_record(make_volume_key(volume.id), volume));
  }

  void change_disk(uint32_t number, auto change) {
    DiskRecord record = fleet.get_disk(DiskId{number}).record;
    change(record);
    store_.apply_change(encode_record(make_disk_key(record.id), record));
  }

  void flag_disk(uint32_t number) {
    change_disk(number,
                [](DiskRecord& record) { record.drain_cause = DrainCause::operator_order; });
  }

  void set_presence(uint32_t number, DiskPresence presence) {
    change_disk(number, [&](DiskRecord& record) { record.presence = presence; });
  }

  void set_settings(const Settings& settings) {
    store_.apply_change(encode_record(kSettingsKey, settings));
  }

  void set_leader(const LeaderRecord& leader) {
    store_.apply_change(encode_record(kLeaderKey, leader));
  }

  void advance_time(Duration duration) { runtime_.run_for(duration); }

  void set_used_bytes(uint32_t number, uint64_t byte_count) {
    fleet.get_disk(DiskId{number}).report.usage.used_bytes = byte_count;
    fleet.get_ledger().record_report(DiskId{number}, byte_count);
  }

  static ReplicaSet make_set(uint32_t first, uint32_t second, uint32_t third) {
    return {DiskId{first}, DiskId{second}, DiskId{third}};
  }

  /// Adds `count` full extents.
  void add_extents(const ReplicaSet& disks, uint32_t count = 1) {
    for (; count > 0; --count) {
      const ExtentId extent{kVolume, get_map().get_extent_count(kVolume)};
      ExtentPage page = get_map().decode_page(extent);
      page.push_back({Epoch::first, disks});
      store_.apply_change(encode_record(make_page_key(extent), page));
      for (const DiskId disk : disks) {
        set_used_bytes(std::to_underlying(disk),
                       fleet.get_disk(disk).report.usage.used_bytes + kMiB);
      }
    }
  }

  /// Opens a move of an extent of kVolume, whose targets are empty.
  void start_move(uint32_t index, const ReplicaSet& next) {
    ExtentPage page = get_map().decode_page({kVolume, index});
    ExtentEntry& entry = page[index % kEntriesPerPage];
    entry.epoch = Epoch{std::to_underlying(entry.epoch) + 1};
    entry.next = next;
    store_.apply_change(encode_record(make_page_key({kVolume, index}), page));
  }

 private:
  class ScriptedStore final : public MapStore {
   public:
    void apply_change(const KeyValue& change) { visitor_({change}, Revision{++revision_}); }

    Task<Result<Revision>> commit(Transaction /*transaction*/) override {
      co_return make_error(ErrorCode::unavailable, "the scripted store takes no transactions");
    }
    Task<Result<Revision>> get_revision() override { co_return Revision{revision_}; }
    Task<Result<Revision>> load_snapshot(KeyVisitor /*visitor*/) override { return get_revision(); }
    Task<Error> watch_changes(Revision /*revision*/, ChangeVisitor visitor) override {
      visitor_ = std::move(visitor);
      while (true) co_await sleep_for(1h);
    }

   private:
    std::underlying_type_t<Revision> revision_ = 1;
    ChangeVisitor visitor_;
  };

  VirtualRuntime runtime_;
  ScriptedStore store_;
  MapCache cache_{store_, Revision::none};
  RpcServer::Peer peer_ = std::make_shared<RpcPeer>();
  std::optional<Result<Revision>> cache_result_;
  TaskScope tasks_;

 protected:
  Fleet fleet{cache_};
};

}  // namespace evac
