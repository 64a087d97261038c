#include "controller/recovery/extent_evidence.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "map/entry_lineage.h"
#include "support/expected_failure.h"

namespace evac::extent_evidence_test {
namespace {

constexpr uint32_t kDiskCount = 7;

/// A random history of one extent, on disks in distinct servers that go offline, fail and return.
class ExtentHistory {
 public:
  /// Without `timeline_length`, the entries have no member changes, as before format 3.
  ExtentHistory(uint64_t seed, std::optional<size_t> timeline_length)
      : random_(seed), timeline_length_(timeline_length) {
    publish_entry();
  }

  void run_step(size_t step) {
    const ExtentEntry previous = entry_;
    Disk& disk = disks_[random_.draw_below(kDiskCount)];
    const uint64_t kind = random_.draw_below(10);
    if (kind < 2) {
      disk.presence =
          kind == 0 ? DiskPresence::failed : std::max(disk.presence, DiskPresence::offline);
    } else if (kind < 5) {
      disk.presence = DiskPresence::online;
    } else if (kind < 7) {
      std::set<DiskId> target;
      while (target.size() < kReplicaCount) target.insert(get_id(random_.draw_below(kDiskCount)));
      entry_ = entry_.start_transition({*target.begin(), *++target.begin(), *target.rbegin()});
    } else if (entry_.is_moving() && count_disks(*entry_.next) == kReplicaCount &&
               can_synchronize()) {
      for (const DiskId id : *entry_.next) get_disk(id).version = saved_version_;
      entry_ = entry_.cut_over();
    }
    if (timeline_length_) record_member_change(entry_, previous, {0, step / *timeline_length_});
    publish_entry();
    if (count_disks(entry_.get_write_set()) < kReplicaCount ||
        count_disks(entry_.current) < kMajority) {
      return;
    }
    ++saved_version_;
    for (const DiskId id : entry_.get_active_members()) {
      if (get_disk(id).presence == DiskPresence::online) get_disk(id).version = saved_version_;
    }
  }

  struct Outcome {
    bool is_confirmed;
    bool has_saved_version;
  };

  /// Bit i of `missing_mask` is set if disk i takes no part.
  Outcome reconcile_extent(uint32_t missing_mask) {
    DiskTable table;
    ExtentEvidence evidence;
    std::vector<DiskId> ids;
    for (uint32_t index = 0; index < kDiskCount; ++index) {
      const Disk& disk = disks_[index];
      const bool is_present = (missing_mask & (1U << index)) == 0;
      ids.push_back(
          table.add_disk({.is_present = is_present,
                          .is_witness = is_present && disk.presence != DiskPresence::failed}));
      if (is_present && disk.entry) evidence.add_holding(index, {{}, disk.entry, disk.version > 0});
    }
    const ExtentEntry entry = evidence.resolve_entry(
        {table, ids, std::cmp_less(std::popcount(missing_mask), kReplicaCount)});
    return {!entry.is_unconfirmed, std::ranges::any_of(entry.get_members(), [&](DiskId id) {
              return table.get_disk(id).is_present && get_disk(id).version == saved_version_;
            })};
  }

  bool has_outdated_copy(uint32_t missing_mask) const {
    for (uint32_t index = 0; index < kDiskCount; ++index) {
      const std::optional<ExtentEntry>& stored = disks_[index].entry;
      if ((missing_mask & (1U << index)) == 0 && stored && stored->epoch < entry_.epoch)
        return true;
    }
    return false;
  }

 private:
  struct Disk {
    DiskPresence presence = DiskPresence::online;
    std::optional<ExtentEntry> entry;
    uint64_t version = 0;
  };

  static DiskId get_id(uint64_t index) { return DiskId{static_cast<uint32_t>(index + 1)}; }
  Disk& get_disk(DiskId id) { return disks_.at(std::to_underlying(id) - 1); }

  size_t count_disks(const ReplicaSet& disks, DiskPresence presence = DiskPresence::online) {
    return std::ranges::count_if(disks,
                                 [&](DiskId id) { return get_disk(id).presence == presence; });
  }

  bool can_synchronize() {
    return count_disks(entry_.current) >= kMajority ||
           std::ranges::all_of(entry_.get_copy_sets(), [&](const ReplicaSet& disks) {
             return count_disks(disks) >= kMajority ||
                    (count_disks(disks) == 1 && count_disks(disks, DiskPresence::failed) == 2);
           });
  }

  void publish_entry() {
    for (size_t index = 0; index < kDiskCount; ++index) {
      if (disks_[index].presence != DiskPresence::online) continue;
      disks_[index].entry = entry_;
      if (!entry_.has_member(get_id(index))) disks_[index] = {};
    }
  }

  Random random_;
  std::optional<size_t> timeline_length_;
  std::vector<Disk> disks_ = std::vector<Disk>(kDiskCount);
  ExtentEntry entry_{Epoch::first, {DiskId{1}, DiskId{2}, DiskId{3}}};
  uint64_t saved_version_ = 0;
};

void check_histories(std::optional<size_t> timeline_length) {
  size_t refusal_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    ExtentHistory history(seed, timeline_length);
    for (size_t step = 0; step < 60; ++step) {
      history.run_step(step);
      for (uint32_t missing_mask = 0; missing_mask < 1U << kDiskCount; ++missing_mask) {
        const auto [is_confirmed, has_saved_version] = history.reconcile_extent(missing_mask);
        // Without member changes, an outdated copy can equal one of a rolled-back map.
        if (!timeline_length && !is_confirmed && history.has_outdated_copy(missing_mask)) {
          refusal_count += std::popcount(missing_mask) < 3 ? 1 : 0;
          continue;
        }
        ASSERT_TRUE(is_confirmed ? has_saved_version : std::popcount(missing_mask) >= 3)
            << fmt::format("seed={} step={} missing_mask={:07b} is_confirmed={}", seed, step,
                           missing_mask, is_confirmed);
      }
    }
  }
  if (!timeline_length) EXPECT_KNOWN_FAILURE(EXPECT_EQ(refusal_count, 0));
}

TEST(ExtentEvidenceTest, ConfirmsOnlyWithTheLatestSavedWriteAndAlwaysWithUpToTwoMissingDisks) {
  check_histories(10);
}

TEST(ExtentEvidenceTest, ConfirmsEntriesOfFormat2OnlyWithTheLatestSavedWrite) {
  check_histories(std::nullopt);
}

}  // namespace
}  // namespace evac::extent_evidence_test
