#include "controller/snapshots/snapshot_completer.h"

#include "controller/snapshots/snapshot_update.h"
#include "map/ownership.h"
#include "map/snapshot_creation.h"
#include "protocol/snapshot_messages.h"

namespace evac {
namespace {

constexpr Duration kCompletionInterval = 250ms;
constexpr size_t kConcurrentCreationSteps = 16;

/// For how long this leader has seen a creation, and the present phase of its attempt.
struct CreationAge {
  Duration total{};
  Duration phase_age{};
  std::pair<Layer, bool> phase;
};

Transaction build_creation_step(const MapState& state, const VolumeRecord& volume,
                                CreationAge& age) {
  const SnapshotCreation& creation = *volume.snapshots.creation;
  const std::pair phase(volume.layers.head, creation.has_group_paused);
  age.phase_age =
      std::exchange(age.phase, phase) == phase ? age.phase_age + kCompletionInterval : 0s;
  age.total += kCompletionInterval;
  std::vector<VolumeRecord> members = find_creation_members(state, volume);
  for (VolumeRecord& member : members) {
    if (age.total > get_creation_timeout(creation.options)) {
      abandon_snapshot_creation(member);
    } else if (age.phase_age >= creation.options.writer_timeout && awaits_writer_report(member)) {
      apply_ownership_event(member, SnapshotBarrierEvent{}, state.get_revision());
      member.snapshots.creation->fenced_writer = member.owner;
    }
  }
  Transaction transaction;
  add_creation_step(transaction, state, members);
  return transaction;
}

}  // namespace

Task<void> complete_snapshots(ControllerState& controller) {
  std::map<Uuid, CreationAge> ages;
  while (true) {
    co_await sleep_for(kCompletionInterval);
    if (!controller.check_reconciled() || !controller.cache.is_confirmed()) continue;
    const MapState& state = controller.get_map();
    auto previous_ages = std::exchange(ages, {});
    std::vector<Transaction> transactions;
    for (const auto& [id, volume] : state.get_volumes()) {
      const std::optional<SnapshotCreation>& creation = volume.snapshots.creation;
      if (!creation || ages.contains(creation->id)) continue;
      CreationAge& age = ages[creation->id] = previous_ages[creation->id];
      Transaction transaction = build_creation_step(state, volume, age);
      if (!transaction.changes.empty()) transactions.push_back(std::move(transaction));
    }
    // A failure here is retried in the next interval.
    std::ignore = co_await run_concurrently(
        transactions.size(), kConcurrentCreationSteps, [&](size_t index) -> Task<Result<void>> {
          std::ignore = co_await controller.cache.commit(std::move(transactions[index]));
          co_return {};
        });
  }
}

}  // namespace evac
