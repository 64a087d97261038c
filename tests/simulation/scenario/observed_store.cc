#include "simulation/scenario/observed_store.h"

namespace evac::simulation {
namespace {

struct ObservedReservation : BlockStore::Reservation {
  ObservedReservation(std::unique_ptr<Reservation> reservation, StoreObserver& store_observer)
      : inner(std::move(reservation)), observer(store_observer) {
    observer.observe_reservations(1);
  }
  ~ObservedReservation() override { observer.observe_reservations(-1); }

  uint32_t get_remaining_count() const override { return inner->get_remaining_count(); }

  std::unique_ptr<Reservation> inner;
  StoreObserver& observer;
};

class ObservedStore final : public BlockStore {
 public:
  ObservedStore(std::unique_ptr<BlockStore> inner, StoreObserver& observer)
      : inner_(std::move(inner)), observer_(observer) {
    observer_.observe_open(*inner_);
  }
  ~ObservedStore() override { observer_.observe_close(*inner_); }

  Uuid get_uuid() const override { return inner_->get_uuid(); }
  MonitoredDevice& get_device() override { return inner_->get_device(); }
  StoreUsage get_usage() const override { return inner_->get_usage(); }
  StoreStatistics get_statistics() const override { return inner_->get_statistics(); }
  void set_latency_ratio(double latency_ratio) override {
    inner_->set_latency_ratio(latency_ratio);
  }
  bool has_failed() const override { return inner_->has_failed(); }
  const store::Superblock& get_superblock() const override { return inner_->get_superblock(); }
  Task<Result<void>> write_key_slots(std::vector<store::KeySlot> key_slots) override {
    return inner_->write_key_slots(std::move(key_slots));
  }
  Task<store::SuperblockRepair> scrub_superblock() override { return inner_->scrub_superblock(); }
  std::vector<ExtentId> list_extents() const override { return inner_->list_extents(); }
  std::vector<ExtentId> list_corrupt_extents() const override {
    return inner_->list_corrupt_extents();
  }
  ExtentSummary get_summary(ExtentId extent) const override { return inner_->get_summary(extent); }
  BlockInfo get_block_info(ExtentId extent, uint32_t index) const override {
    return inner_->get_block_info(extent, index);
  }
  Version get_version_floor(ExtentId extent) const override {
    return inner_->get_version_floor(extent);
  }
  bool has_slot(ExtentId extent, uint32_t index, Layer limit) const override {
    return inner_->has_slot(extent, index, limit);
  }
  std::vector<BlockInfo> get_table(ExtentId extent, uint32_t first_index,
                                   uint32_t count) const override {
    return inner_->get_table(extent, first_index, count);
  }
  std::vector<RangeDigest> list_range_digests(ExtentId extent) const override {
    return inner_->list_range_digests(extent);
  }
  RangeTable get_range_table(ExtentId extent, uint32_t first_index, uint32_t count) const override {
    return inner_->get_range_table(extent, first_index, count);
  }
  std::optional<Duration> get_read_error_duration(ExtentId extent, uint32_t index) const override {
    return inner_->get_read_error_duration(extent, index);
  }
  RecordStore& get_records() override { return inner_->get_records(); }
  const RecordStore& get_records() const override { return inner_->get_records(); }
  Task<Result<uint32_t>> scrub_journal() override { return inner_->scrub_journal(); }
  Task<Result<void>> read_back_journal(IoPriority priority, uint64_t end_sequence) override {
    return inner_->read_back_journal(priority, end_sequence);
  }
  store::CommitPosition get_opening_position() const override {
    return inner_->get_opening_position();
  }
  void set_commit_observer(store::CommitObserver observer) override {
    inner_->set_commit_observer(std::move(observer));
  }
  LogStatistics get_log_statistics() const override { return inner_->get_log_statistics(); }
  void abandon_missing_rings() override { inner_->abandon_missing_rings(); }
  void set_log_host_eligible(bool is_eligible) override {
    inner_->set_log_host_eligible(is_eligible);
  }
  Revision get_map_revision() const override { return inner_->get_map_revision(); }
  void raise_map_revision(Revision revision) override { inner_->raise_map_revision(revision); }

  Task<Result<Block>> read_block(ExtentId extent, uint32_t index, IoPriority priority,
                                 std::function<void()> on_start) override {
    Result<Block> block = co_await observe_request(
        extent, inner_->read_block(extent, index, priority, std::move(on_start)));
    if (block) observer_.observe_read(extent, *block);
    co_return block;
  }

  Task<std::vector<Block>> read_blocks(ExtentId extent, std::vector<uint32_t> indices,
                                       IoPriority priority,
                                       std::function<void()> on_start) override {
    std::vector<Block> blocks = co_await observe_request(
        extent, inner_->read_blocks(extent, std::move(indices), priority, std::move(on_start)));
    for (const Block& block : blocks) observer_.observe_read(extent, block);
    co_return blocks;
  }
  Task<Result<ReadBackMark>> start_read_back() override { return inner_->start_read_back(); }
  bool has_cached_block(ExtentId extent, std::span<const VersionAddress> addresses,
                        ReadBackMark mark) const override {
    return inner_->has_cached_block(extent, addresses, mark);
  }
  bool is_on_medium(ExtentId extent, VersionAddress address) const override {
    return inner_->is_on_medium(extent, address);
  }
  Task<void> evict_drive_cache(ReadBackMark mark, IoPriority priority) override {
    return inner_->evict_drive_cache(mark, priority);
  }
  Task<std::vector<bool>> read_back_blocks(ExtentId extent, std::vector<VersionAddress> addresses,
                                           IoPriority priority) override {
    return observe_request(extent,
                           inner_->read_back_blocks(extent, std::move(addresses), priority));
  }

  Task<Result<void>> write_block(ExtentId extent, Block block, IoPriority priority,
                                 SpaceClass space_class) override {
    observer_.observe_write(extent, block);
    return observe_request(extent,
                           inner_->write_block(extent, std::move(block), priority, space_class));
  }

  Task<Result<void>> write_blocks(ExtentId extent, std::vector<Block> blocks, IoPriority priority,
                                  SpaceClass space_class,
                                  std::function<void()> on_written) override {
    for (const Block& block : blocks) observer_.observe_write(extent, block);
    return observe_request(extent, inner_->write_blocks(extent, std::move(blocks), priority,
                                                        space_class, std::move(on_written)));
  }

  Task<Result<void>> trim_range(ExtentId extent, uint32_t first_index, uint32_t block_count,
                                Version version, IoPriority priority,
                                SpaceClass space_class) override {
    for (uint32_t offset = 0; offset < block_count; ++offset) {
      observer_.observe_write(extent, {first_index + offset, version});
    }
    return observe_request(extent, inner_->trim_range(extent, first_index, block_count, version,
                                                      priority, space_class));
  }

  Task<Result<void>> change_version(ExtentId extent, uint32_t index, Version stored_version,
                                    Version new_version) override {
    observer_.observe_version_change(extent, index, stored_version, new_version);
    return observe_request(extent,
                           inner_->change_version(extent, index, stored_version, new_version));
  }

  Task<Result<void>> write_lost_block(ExtentId extent, uint32_t index, Version version,
                                      SpaceClass space_class) override {
    return observe_request(extent, inner_->write_lost_block(extent, index, version, space_class));
  }

  Task<Result<void>> revert_block(ExtentId extent, Block block, Version corrupt_version) override {
    observer_.observe_write(extent, block);
    return observe_request(extent, inner_->revert_block(extent, std::move(block), corrupt_version));
  }

  BlockInfo get_version_info(ExtentId extent, uint32_t index, Layer limit) const override {
    return inner_->get_version_info(extent, index, limit);
  }
  void set_layer_table(std::shared_ptr<const LayerTable> table) override {
    inner_->set_layer_table(std::move(table));
  }
  std::vector<BlockInfo> get_record_table(ExtentId extent, uint32_t first_index,
                                          uint32_t count) const override {
    return inner_->get_record_table(extent, first_index, count);
  }
  uint64_t count_retained_records(ExtentId extent) const override {
    return inner_->count_retained_records(extent);
  }
  std::vector<ExtentId> list_layered_extents() const override {
    return inner_->list_layered_extents();
  }

  Task<Result<Block>> read_version(ExtentId extent, uint32_t index, Layer limit,
                                   IoPriority priority, std::function<void()> on_start) override {
    Result<Block> block = co_await observe_request(
        extent, inner_->read_version(extent, index, limit, priority, std::move(on_start)));
    if (block) observer_.observe_read(extent, *block);
    co_return block;
  }

  Task<std::vector<std::optional<Block>>> read_versions(ExtentId extent,
                                                        std::vector<VersionAddress> addresses,
                                                        IoPriority priority,
                                                        std::function<void()> on_start) override {
    std::vector<std::optional<Block>> blocks = co_await observe_request(
        extent, inner_->read_versions(extent, std::move(addresses), priority, std::move(on_start)));
    for (const std::optional<Block>& block : blocks) {
      if (block) observer_.observe_read(extent, *block);
    }
    co_return blocks;
  }

  Task<Result<void>> reclaim_versions(ExtentId extent) override {
    return observe_request(extent, inner_->reclaim_versions(extent));
  }

  Task<Result<void>> write_lost_version(ExtentId extent, BlockInfo record,
                                        SpaceClass space_class) override {
    return observe_request(extent, inner_->write_lost_version(extent, record, space_class));
  }

  Task<Result<void>> erase_versions(ExtentId extent, std::vector<BlockInfo> records) override {
    return observe_request(extent, inner_->erase_versions(extent, std::move(records)));
  }

  Result<std::unique_ptr<Reservation>> reserve_space(ExtentId extent, uint32_t block_count,
                                                     SpaceClass space_class) override {
    return std::make_unique<ObservedReservation>(
        EVAC_TRY(inner_->reserve_space(extent, block_count, space_class)), observer_);
  }
  Result<std::unique_ptr<Reservation>> reserve_version_space(ExtentId extent, uint32_t block_count,
                                                             SpaceClass space_class) override {
    return std::make_unique<ObservedReservation>(
        EVAC_TRY(inner_->reserve_version_space(extent, block_count, space_class)), observer_);
  }
  Task<Result<void>> wait_for_logged_trims() override { return inner_->wait_for_logged_trims(); }
  void set_quota(ExtentId extent, uint32_t block_count) override {
    inner_->set_quota(extent, block_count);
  }

  Task<Result<void>> raise_floor(ExtentId extent, Version floor) override {
    observer_.observe_floor(extent, floor);
    return observe_request(extent, inner_->raise_floor(extent, floor));
  }
  bool has_incomplete_write(ExtentId extent, Version highest_version,
                            std::optional<uint32_t> index) const override {
    return inner_->has_incomplete_write(extent, highest_version, index);
  }
  std::vector<TrimmedExtent> list_trimmed_extents() const override {
    return inner_->list_trimmed_extents();
  }
  TrimPressure get_trim_pressure() const override {
    return observer_.is_reclamation_forced() ? TrimPressure::index_space
                                             : inner_->get_trim_pressure();
  }

  bool has_former_join(ExtentId extent, ReplicaJoin join) const override {
    return inner_->has_former_join(extent, join);
  }
  std::optional<Epoch> find_join_epoch(ExtentId extent) const override {
    return inner_->find_join_epoch(extent);
  }
  void join_extent(ExtentId extent, ReplicaJoin join) override {
    const bool is_dropped = inner_->has_former_join(extent, join);
    if (is_dropped) observer_.observe_change(*inner_, extent);
    inner_->join_extent(extent, join);
    if (is_dropped) observer_.observe_change(*inner_, extent);
  }
  void drop_extent(ExtentId extent) override {
    observer_.observe_change(*inner_, extent);
    inner_->drop_extent(extent);
    observer_.observe_change(*inner_, extent);
  }

 private:
  template <typename T>
  Task<T> observe_request(ExtentId extent, Task<T> request) {
    T result = co_await request;
    observer_.observe_change(*inner_, extent);
    co_return result;
  }

  std::unique_ptr<BlockStore> inner_;
  StoreObserver& observer_;
};

}  // namespace

std::unique_ptr<BlockStore> create_observed_store(std::unique_ptr<BlockStore> store,
                                                  StoreObserver& observer) {
  return std::make_unique<ObservedStore>(std::move(store), observer);
}

}  // namespace evac::simulation
