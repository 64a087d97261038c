#include "mirror/pull_plan.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace evac {
namespace {

bool is_superseded_set(const SnapshotSet& set) {
  return std::ranges::any_of(set, &SnapshotRecord::is_superseded);
}

/// True if `predicate` accepts an index of `set`.
bool has_member(const SnapshotSet& set, const std::function<bool(size_t)>& predicate) {
  return std::ranges::any_of(std::views::iota(size_t{0}, set.size()), predicate);
}

/// True if `copy` has a last snapshot after `snapshot` that `source` has not given up.
bool has_later_last_snapshot(const VolumeRecord& source, const VolumeRecord& copy,
                             const SnapshotRecord& snapshot) {
  const Result<SnapshotRecord> last = find_ready_snapshot(source, copy.mirror.last_snapshot);
  return last && !last->is_superseded && last->limit > snapshot.limit &&
         find_ready_snapshot(copy, last->uuid);
}

/// The selection for one state of both clusters.
class PullPlanner {
 public:
  PullPlanner(std::span<const VolumeRecord> sources, std::span<const VolumeRecord> copies,
              Duration cluster_time)
      : sources_(sources), copies_(copies), cluster_time_(cluster_time) {}

  Result<PullPlan> plan_pull() const {
    const std::optional<SnapshotSet> current = find_current_set(sources_);
    const bool is_rollback = current && has_member(*current, [&](size_t index) {
                               return !is_named_by_role(index, (*current)[index]) &&
                                      precedes_last_snapshot(index, (*current)[index]);
                             });
    const std::optional<SnapshotSet> next =
        current && !is_rollback ? std::optional(find_next_set(*current)) : std::nullopt;
    if (std::optional<PlannedCopy> locked = find_single_locked_snapshot(next))
      return PullPlan{{*std::move(locked)}, true};
    if (is_rollback) return report_rollback(*current);
    PullPlan plan;
    if (!next || !has_member(*next, [&](size_t index) {
          return copies_[index].transfer || !is_last_snapshot(index, (*next)[index]);
        })) {
      return plan;
    }
    for (size_t index = 0; index < next->size(); ++index)
      plan.copies.push_back(plan_copy(index, (*next)[index], false));
    plan.is_intermediate = next->front().uuid != current->front().uuid;
    return plan;
  }

 private:
  bool is_last_snapshot(size_t index, const SnapshotRecord& snapshot) const {
    return copies_[index].mirror.last_snapshot == snapshot.uuid;
  }

  bool is_named_by_role(size_t index, const SnapshotRecord& snapshot) const {
    const MirrorState& mirror = sources_[index].mirror;
    return mirror.role != MirrorRole::primary && mirror.last_snapshot == snapshot.uuid;
  }

  /// True if the source has taken `snapshot` before the last snapshot of its secondary.
  bool precedes_last_snapshot(size_t index, const SnapshotRecord& snapshot) const {
    const MirrorState& mirror = copies_[index].mirror;
    const SnapshotRecord* last = find_snapshot(copies_[index], mirror.last_snapshot);
    if (last == nullptr) return false;
    if (const SnapshotRecord* original = find_snapshot(sources_[index], last->uuid))
      return snapshot.limit < original->limit;
    return mirror.source_limit ? snapshot.limit < *mirror.source_limit
                               : snapshot.creation_time < last->creation_time;
  }

  /// A damaged snapshot cannot be read, so it would stop the mirror.
  bool is_pullable(size_t index, const SnapshotRecord& snapshot) const {
    return !precedes_last_snapshot(index, snapshot) &&
           !sources_[index].layers.has_loss(snapshot.limit);
  }

  bool is_missing(size_t index, const SnapshotRecord& snapshot) const {
    return find_snapshot(copies_[index], snapshot.uuid) == nullptr;
  }

  /// Returns the oldest missing set that is locked or outlives a later one, or else `current`.
  SnapshotSet find_next_set(const SnapshotSet& current) const {
    const std::vector<SnapshotSet> sets = list_snapshot_sets(sources_);
    const SnapshotSet* next = &current;
    Duration earliest_expiry = Duration::max();
    for (const SnapshotSet& set : std::views::reverse(sets)) {
      if (set.front().limit > current.front().limit || is_superseded_set(set)) continue;
      const std::optional<RetentionTime>& expiry = set.front().expiry_time;
      const bool outlives_later_set = expiry && expiry->cluster_time > earliest_expiry;
      if (expiry) earliest_expiry = std::min(earliest_expiry, expiry->cluster_time);
      const auto is_needed = [&](size_t index) {
        return (outlives_later_set || is_locked(set[index], cluster_time_)) &&
               is_missing(index, set[index]);
      };
      const auto is_excluded = [&](size_t index) {
        return set[index].limit > current[index].limit || !is_pullable(index, set[index]);
      };
      if (has_member(set, is_needed) && !has_member(set, is_excluded)) next = &set;
    }
    return *next;
  }

  /// Returns a missing locked snapshot that is superseded, is not part of a set, or precedes the
  /// last snapshot. The first two are due before a later `next`. The third waits until `next` is
  /// complete, and has that as its base.
  std::optional<PlannedCopy> find_single_locked_snapshot(
      const std::optional<SnapshotSet>& next) const {
    const bool is_next_pending = next && has_member(*next, [&](size_t index) {
                                   return !is_last_snapshot(index, (*next)[index]);
                                 });
    const bool is_complete = next && !is_next_pending && !has_member(*next, [&](size_t index) {
                               return copies_[index].transfer.has_value();
                             });
    for (size_t index = 0; index < sources_.size(); ++index) {
      for (const SnapshotRecord& snapshot : list_ready_snapshots(sources_[index])) {
        if (is_next_pending && snapshot.limit >= (*next)[index].limit) break;
        if (!is_locked(snapshot, cluster_time_) || !is_missing(index, snapshot) ||
            sources_[index].layers.has_loss(snapshot.limit)) {
          continue;
        }
        PlannedCopy copy = plan_copy(index, snapshot, true);
        if (!precedes_last_snapshot(index, snapshot)) return copy;
        if (!is_complete || snapshot.limit > (*next)[index].limit) continue;
        copy.base = (*next)[index].uuid;
        return copy;
      }
    }
    return std::nullopt;
  }

  PlannedCopy plan_copy(size_t index, const SnapshotRecord& snapshot, bool is_superseded) const {
    PlannedCopy copy{index, snapshot};
    copy.snapshot.is_superseded = is_superseded;
    for (const SnapshotRecord& base : list_ready_snapshots(sources_[index])) {
      if (base.limit <= snapshot.limit && find_ready_snapshot(copies_[index], base.uuid))
        copy.base = base.uuid;
    }
    return copy;
  }

  Result<PullPlan> report_rollback(const SnapshotSet& current) const {
    // A revert ends with a snapshot.
    if (has_member(current, [&](size_t index) { return sources_[index].transfer.has_value(); }))
      return PullPlan();
    return make_error(ErrorCode::not_found,
                      "the source's current snapshot '{}' is older than the last one of the "
                      "secondary, which does not go back; take a snapshot of '{}' in the source",
                      current.front().name, copies_.front().mirror.target);
  }

  std::span<const VolumeRecord> sources_;
  std::span<const VolumeRecord> copies_;
  Duration cluster_time_;
};

}  // namespace

std::optional<SnapshotSet> find_current_set(std::span<const VolumeRecord> sources) {
  SnapshotSet named;
  for (const VolumeRecord& volume : sources) {
    if (volume.mirror.role == MirrorRole::primary) break;
    const Result<SnapshotRecord> snapshot =
        find_ready_snapshot(volume, volume.mirror.last_snapshot);
    // Such a secondary has at most the writes that it has given up.
    if (volume.transfer &&
        (!snapshot || (snapshot->is_superseded && volume.mirror.role == MirrorRole::secondary))) {
      return std::nullopt;
    }
    if (snapshot) named.push_back(*snapshot);
  }
  if (named.size() == sources.size()) return named;
  const std::vector<SnapshotSet> sets = list_snapshot_sets(sources);
  for (const SnapshotSet& set : std::views::reverse(sets)) {
    if (!is_superseded_set(set)) return set;
  }
  return std::nullopt;
}

std::optional<SnapshotSet> find_common_set(std::span<const VolumeRecord> sources,
                                           std::span<const VolumeRecord> copies) {
  const std::optional<SnapshotSet> current = find_current_set(sources);
  if (!current) return std::nullopt;
  const std::vector<SnapshotSet> sets = list_snapshot_sets(sources);
  for (const SnapshotSet& set : std::views::reverse(sets)) {
    const auto is_excluded = [&](size_t index) {
      const Layer current_limit = (*current)[index].limit;
      return set[index].limit > current_limit ||
             (set[index].limit < current_limit && set[index].is_superseded) ||
             has_later_last_snapshot(sources[index], copies[index], set[index]) ||
             !find_ready_snapshot(copies[index], set[index].uuid);
    };
    if (!has_member(set, is_excluded)) return set;
  }
  return std::nullopt;
}

ChangedRanges reverse_changed_ranges(const ChangedRanges& changes, uint64_t later_size_bytes,
                                     uint64_t earlier_size_bytes) {
  const uint64_t compared_end = earlier_size_bytes <= later_size_bytes
                                    ? earlier_size_bytes
                                    : later_size_bytes / kBlockSize * kBlockSize;
  ChangedRanges ranges;
  for (const ChangedRange& range : changes) {
    if (range.offset >= compared_end) break;
    append_changed_range(ranges,
                         {range.offset, std::min(range.length, compared_end - range.offset)});
  }
  if (compared_end < earlier_size_bytes)
    append_changed_range(ranges, {compared_end, earlier_size_bytes - compared_end});
  return ranges;
}

ChangedRanges mark_reverse_holes(const ChangedRanges& reverse_changes, ChangedRanges allocation,
                                 uint64_t later_size_bytes, uint64_t earlier_size_bytes) {
  if (earlier_size_bytes <= later_size_bytes) return reverse_changes;
  std::erase_if(allocation, std::mem_fn(&ChangedRange::is_zero));
  const ChangedRanges holes = subtract_ranges(
      {{later_size_bytes, earlier_size_bytes - later_size_bytes, true}}, allocation);
  return merge_changed_ranges(holes, reverse_changes, earlier_size_bytes);
}

std::vector<SnapshotRecord> list_missing_locks(const VolumeRecord& source, RetentionTime source_now,
                                               const VolumeRecord& copy, RetentionTime now) {
  std::vector<SnapshotRecord> snapshots;
  for (const SnapshotRecord& snapshot : list_ready_snapshots(source)) {
    const Result<SnapshotRecord> copied = find_ready_snapshot(copy, snapshot.uuid);
    if (!copied || !is_locked(snapshot, source_now.cluster_time)) continue;
    // The wall time identifies a lock, because the clusters' times advance differently.
    const RetentionTime end_time = copied->lock_end_time.value_or(RetentionTime());
    if (end_time.wall_time != snapshot.lock_end_time->wall_time &&
        end_time.cluster_time - now.cluster_time <
            snapshot.lock_end_time->cluster_time - source_now.cluster_time) {
      snapshots.push_back(snapshot);
    }
  }
  return snapshots;
}

Result<PullPlan> plan_next_pull(std::span<const VolumeRecord> sources,
                                std::span<const VolumeRecord> copies, Duration cluster_time) {
  return PullPlanner(sources, copies, cluster_time).plan_pull();
}

}  // namespace evac
