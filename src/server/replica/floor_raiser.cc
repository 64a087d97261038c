#include "server/replica/floor_raiser.h"

#include "protocol/table_set.h"

namespace evac {
namespace {

/// A write in progress makes one block differ in one round.
constexpr size_t kMaximumRounds = 4;
/// Comparing this many blocks takes about 0.2 ms, for which the thread's clients wait.
constexpr size_t kBlocksPerYield = 1024;
/// An abandoned trim can cover the whole extent.
constexpr size_t kCompletionsInParallel = 16;

class FloorRaiser {
 public:
  FloorRaiser(ShardState& shard, HostedDisk& disk, std::shared_ptr<Replica> replica)
      : shard_(shard), disk_(disk), replica_(std::move(replica)), extent_(replica_->extent) {}

  Task<Result<void>> run(Version version) {
    EVAC_CO_TRY(observe_entry());
    // Spares the map a change while a member is absent.
    EVAC_CO_TRY(co_await collect_tables(0));
    if (!has_equal_floors()) co_return co_await synchronize_members();
    if (get_fence().version <= get_floor(disk_.id) || has_restarted_member()) {
      EVAC_CO_TRY(co_await commit_fence(version));
    }
    EVAC_CO_TRY(co_await wait_for_agreement());
    if (replica_->entry.epoch != observed_.entry.epoch) co_return make_refusal("it has changed");
    EVAC_CO_TRY(co_await disk_.store->raise_floor(extent_, get_fence().version));
    co_return co_await synchronize_members();
  }

 private:
  const WriteFence& get_fence() const { return observed_.entry.fence; }
  Version get_floor(DiskId disk) const {
    return tables_.get_tables().at(disk).response.summary.version_floor;
  }
  bool has_equal_floors() const {
    return std::ranges::all_of(observed_.entry.current,
                               [&](DiskId disk) { return get_floor(disk) == get_floor(disk_.id); });
  }
  bool has_restarted_member() const {
    return tables_.get_quorum(observed_.entry).has_restart_since(get_fence().revision);
  }
  std::unexpected<Error> make_refusal(std::string_view reason) const {
    return make_error(ErrorCode::retry, "the floor of extent={} cannot rise: {}", extent_, reason);
  }

  Result<void> observe_entry() {
    observed_ = {replica_->entry, std::max(shard_.view.get_revision(), replica_->offer_revision)};
    if (observed_.entry.is_moving() || !observed_.entry.has_member(disk_.id)) {
      return make_refusal("it is moving");
    }
    return {};
  }

  Task<Result<void>> commit_fence(Version version) {
    const auto response = EVAC_CO_TRY(co_await shard_.controllers.call(
        RaiseFenceRequest{extent_, observed_.entry.epoch, observed_.revision, version}));
    if (!co_await shard_.view.wait_for_revision(response.revision)) {
      co_return make_refusal("its fence has not arrived");
    }
    co_return observe_entry();
  }

  /// Succeeds if all three members are verified, and can store no further write below the fence.
  Task<Result<void>> collect_tables(uint32_t block_count) {
    tables_ = {};
    ReplicaRound round(shard_.directory, extent_, observed_);
    tables_.request_tables(round, observed_.entry.get_members(), {.block_count = block_count});
    co_await round.wait_for_responses();
    if (!tables_.get_quorum(observed_.entry).has_lowest_read_floor()) {
      co_return std::unexpected(round.describe_failure());
    }
    for (const auto& [disk, table] : tables_.get_tables()) {
      if (table.response.has_write_below_fence) co_return make_refusal("a write is incomplete");
    }
    co_return {};
  }

  /// Blocks are independent, so each one has to agree in only one round.
  Task<Result<void>> wait_for_agreement() {
    std::vector<uint32_t> indices;
    for (size_t round = 0; round < kMaximumRounds; ++round) {
      if (round == kMaximumRounds / 2) {
        EVAC_CO_TRY(co_await run_concurrently(
            indices.size(), kCompletionsInParallel,
            [&](size_t position) { return complete_write(indices[position]); }));
        EVAC_CO_TRY(co_await synchronize_members());
      }
      EVAC_CO_TRY(co_await collect_tables(kMaximumExtentBlocks));
      if (has_restarted_member()) co_return make_refusal("a member has restarted");
      // Another member has been faster.
      if (tables_.get_highest_floor() >= get_fence().version)
        co_return make_refusal("it has risen");
      if (round == 0) indices = tables_.get_written_indices();
      indices = co_await list_disputed_blocks(std::move(indices));
      if (indices.empty()) co_return {};
    }
    co_return make_refusal(fmt::format("its members differ in block_index={}", indices.front()));
  }

  Task<std::vector<uint32_t>> list_disputed_blocks(std::vector<uint32_t> indices) const {
    std::vector<uint32_t> disputed;
    for (size_t count = 0; const uint32_t index : indices) {
      if (++count % kBlocksPerYield == 0) co_await yield_round();
      if (!tables_.get_quorum(observed_.entry, index).permits_floor()) disputed.push_back(index);
    }
    co_return disputed;
  }

  /// Spreads an abandoned write, as a read of it would. That of a fenced writer is left to the
  /// volume's owner, because it may have been refused. Only a filling index justifies the use of
  /// the repair reserve.
  Task<Result<void>> complete_write(uint32_t index) {
    const Quorum quorum = tables_.get_quorum(observed_.entry, index);
    const Version version = quorum.get_highest_version();
    if (is_fenced_version(version, shard_.view.get_generation(extent_.volume))) co_return {};
    const ReplicaSet& members = observed_.entry.current;
    const auto has_version = [&](DiskId disk) {
      return quorum.find_answer(disk)->version == version;
    };
    const RepairBlockRequest request{
        .index = index,
        .version = version,
        .source = *std::ranges::find_if(members, has_version),
        .is_optional = disk_.store->get_trim_pressure() != TrimPressure::index_space};
    ReplicaRound round(shard_.directory, extent_, observed_);
    for (const DiskId disk : members) {
      if (!has_version(disk)) round.send(disk, request, [](const auto&) {});
    }
    co_await round.wait_for_responses();
    co_return {};
  }

  /// Also passes the highest floor to every member.
  Task<Result<void>> synchronize_members() {
    ReplicaRound round(shard_.directory, extent_, observed_);
    for (const DiskId disk : observed_.entry.current) {
      round.send(disk, SynchronizeRequest{.priority = IoPriority::repair}, [](const auto&) {});
    }
    co_await round.wait_for_responses();
    if (round.get_failures().empty() && !round.get_redirect()) co_return {};
    co_return std::unexpected(round.describe_failure());
  }

  ShardState& shard_;
  HostedDisk& disk_;
  std::shared_ptr<Replica> replica_;
  ExtentId extent_;
  ObservedEntry observed_;
  TableSet tables_;
};

}  // namespace

Task<Result<void>> raise_extent_floor(ShardState& shard, HostedDisk& disk, ExtentId extent,
                                      Version version) {
  const auto found = disk.replicas.find(extent);
  if (found == disk.replicas.end()) {
    co_return make_error(ErrorCode::not_found, "{} is no member of extent={}", disk.id, extent);
  }
  if (version <= disk.store->get_summary(extent).version_floor) co_return {};
  co_return co_await FloorRaiser(shard, disk, found->second).run(version);
}

}  // namespace evac
