#include "controller/moves/rebalance_selector.h"

namespace evac {
namespace {

/// Leveling starts when two disks differ by this share of their capacity and this many extents,
/// and ends when no two differ by the second pair of values.
constexpr double kStartFillGap = 0.2;
constexpr double kStartExtentGap = 6;
constexpr double kStopFillGap = 0.05;
constexpr double kStopExtentGap = 2;

constexpr size_t kMaximumRunningMoves = 16384;

/// These bound the work of one call.
constexpr size_t kMaximumProposals = 1024;
constexpr size_t kMaximumAttempts = 8192;
constexpr size_t kAttemptsPerMove = 16;
constexpr size_t kSampledExtentsPerDisk = 64;
constexpr size_t kMaximumAlternatives = 512;
constexpr size_t kScannedExtents = 32768;
/// A search that fails examines every disk.
constexpr size_t kFailedSearchesPerVolume = 16;
constexpr size_t kMaximumFailedSearches = 64;

}  // namespace

bool is_overfull(const Fleet& fleet, DiskId disk, uint64_t departing_bytes) {
  return fleet.get_ledger().get_committed_bytes(disk) >
         fleet.get_disk(disk).report.usage.get_limit(SpaceClass::planned_move) + departing_bytes;
}

size_t RebalanceSelector::count_startable_moves(size_t running_count) const {
  const size_t limit = std::min(
      fleet_.get_disks().size() * get_moves_per_disk(*state_.get_cluster()), kMaximumRunningMoves);
  return std::min(limit - std::min(running_count, limit), kMaximumProposals);
}

std::vector<RebalanceSelector::Proposal> RebalanceSelector::select_moves(size_t running_count) {
  const size_t maximum_count = count_startable_moves(running_count);
  // Restoring a limit could undo a move that has freed space for a blocked one.
  if (!has_blocked_moves()) {
    if (auto proposals = select_limit_moves(maximum_count); !proposals.empty()) return proposals;
  }
  std::vector<Proposal> proposals;
  for (const DiskKind kind : kDiskKinds) {
    const std::vector<Level> levels = list_uneven_levels(kind);
    select_fill_moves(levels, levels, maximum_count, Purpose::leveling, proposals);
  }
  return proposals;
}

std::vector<RebalanceSelector::Proposal> RebalanceSelector::select_room_moves(
    size_t running_count) {
  std::vector<Level> targets = list_levels(Purpose::making_room, std::nullopt);
  const auto sources = std::ranges::partition(
      targets, [&](const Level& level) { return !is_overfull(fleet_, level.disk); });
  if (sources.empty()) return {};
  const std::span other_levels(targets.begin(), sources.begin());
  std::ranges::sort(sources);
  std::ranges::sort(other_levels);
  std::vector<Proposal> proposals;
  // The emptiest disks can all have a kind that no source may use.
  for (const DiskKind kind : kDiskKinds) {
    std::vector<Level> kind_levels;
    std::ranges::copy_if(other_levels, std::back_inserter(kind_levels), [&](const Level& level) {
      return fleet_.get_disk(level.disk).record.kind == kind;
    });
    select_fill_moves(kind_levels, sources, count_startable_moves(running_count),
                      Purpose::making_room, proposals);
  }
  return proposals;
}

/// Each call starts at a random volume and extent, so those that cannot move delay no others.
std::vector<RebalanceSelector::Proposal> RebalanceSelector::select_class_moves(
    size_t running_count) const {
  if (!fleet_.get_domains().has_both_kinds()) return {};
  const auto volumes = fleet_.get_census().list_misplaced_volumes(state_);
  if (volumes.empty()) return {};
  const ClusterRecord& cluster = *state_.get_cluster();
  std::vector<Proposal> proposals;
  size_t scanned_count = 0;
  size_t failure_count = 0;
  const size_t first_volume = get_random().draw_below(volumes.size());
  for (size_t offset = 0; offset < volumes.size(); ++offset) {
    const VolumeRecord& volume = *volumes[(first_volume + offset) % volumes.size()];
    const DiskKind kind = *volume.settings.disk_class;
    if (get_disk_class(fleet_, state_, volume.id) != kind) continue;
    // Blocked drains and repairs get the space first.
    if (state_.get_leader() && state_.get_leader()->blocked.class_extent_counts[kind] > 0 &&
        has_blocked_moves())
      continue;
    const size_t move_limit =
        fleet_.get_domains().get_group(kind).disks.size() * get_moves_per_disk(cluster);
    const size_t maximum_count = std::min(move_limit - std::min(running_count, move_limit),
                                          count_startable_moves(running_count));
    const size_t failure_limit =
        std::min(failure_count + kFailedSearchesPerVolume, kMaximumFailedSearches);
    const Placement placement(fleet_, state_, kind);
    const uint32_t extent_count = state_.get_extent_count(volume.id);
    const auto first_index = static_cast<uint32_t>(get_random().draw_below(extent_count));
    for (uint32_t count = 0; count < extent_count && scanned_count < kScannedExtents &&
                             failure_count < failure_limit && proposals.size() < maximum_count;
         ++count, ++scanned_count) {
      const ExtentId extent{volume.id, (first_index + count) % extent_count};
      const FoundEntry entry = find_settled_entry(extent, Purpose::class_change);
      if (entry == nullptr || fleet_.get_domains().find_common_kind(entry->current) == kind)
        continue;
      const auto has_target = [&](uint64_t size_bytes) {
        return placement.improve_write_set(*entry, Constraint::wrong_class, size_bytes) !=
               entry->current;
      };
      // A sparse extent needs less room than its extent size, but only the move learns how much.
      const bool has_full_room = has_target(state_.get_extent_size(volume.id));
      failure_count += has_full_room ? 0 : 1;
      if (has_full_room || has_target(kBlockSize)) proposals.push_back({extent});
    }
  }
  return proposals;
}

bool RebalanceSelector::has_blocked_moves() const {
  return state_.get_leader() && state_.get_leader()->blocked.byte_count > 0;
}

bool RebalanceSelector::is_healthy(DiskId disk, Purpose purpose) const {
  const FleetDisk& candidate = fleet_.get_disk(disk);
  const bool is_settled = get_now() >= candidate.condition_change_time + kSettlingTime;
  return (is_settled || purpose != Purpose::leveling) && fleet_.is_writable(candidate) &&
         !candidate.record.is_flagged() &&
         candidate.report.degraded_extent_count <= candidate.report.degraded_extents.size() &&
         !Placement(fleet_, state_).is_unreachable(disk);
}

FoundEntry RebalanceSelector::find_settled_entry(ExtentId extent, Purpose purpose) const {
  const FoundEntry entry = state_.find_entry(extent);
  const bool is_settled =
      entry != nullptr && !entry->is_moving() &&
      std::ranges::all_of(entry->current, [&](DiskId disk) {
        return is_healthy(disk, purpose) && !fleet_.get_disk(disk).is_degraded(extent);
      });
  return is_settled ? entry : FoundEntry();
}

std::vector<RebalanceSelector::Proposal> RebalanceSelector::select_limit_moves(
    size_t maximum_count) {
  const FailureDomains& domains = fleet_.get_domains();
  const ExtentCensus& census = fleet_.get_census();
  if (census.count_over_limit(domains) + census.count_wholly_suspect(domains) == 0) return {};
  std::vector<Proposal> proposals;
  size_t attempt_count = 0;
  for (size_t count = 0; count < kScannedExtents && attempt_count < kMaximumProposals &&
                         proposals.size() < maximum_count;
       ++count) {
    const ExtentId extent = scan_position_;
    if (state_.find_entry(extent) == nullptr) {
      const auto next = state_.get_volumes().upper_bound(extent.volume);
      scan_position_ = next == state_.get_volumes().end() ? ExtentId() : ExtentId{next->first, 0};
      if (scan_position_.volume == VolumeId::none) break;
      continue;
    }
    ++scan_position_.index;
    const FoundEntry entry = find_settled_entry(extent, Purpose::leveling);
    if (entry == nullptr ||
        Placement(fleet_, state_).count_violations(entry->current) == Violations())
      continue;
    ++attempt_count;
    if (Placement(fleet_, state_, extent.volume)
            .choose_rebalanced_set(*entry, state_.get_extent_size(extent.volume)) !=
        entry->current) {
      proposals.push_back({extent});
    }
  }
  return proposals;
}

/// Returns the greater of `fill_gap` and the share of `extent_count` extents in the smaller disk.
double RebalanceSelector::get_gap(double fill_gap, double extent_count, const Level& first,
                                  const Level& second) const {
  const uint64_t capacity_bytes = std::min(fleet_.get_disk(first.disk).record.capacity_bytes,
                                           fleet_.get_disk(second.disk).record.capacity_bytes);
  const auto get_mean_size = [&](DiskId disk) {
    return state_.get_assigned_bytes(disk) / std::max(state_.get_disk_extents(disk).size(), 1UZ);
  };
  const auto extent_size =
      static_cast<double>(std::max({state_.get_cluster()->get_extent_size(),
                                    get_mean_size(first.disk), get_mean_size(second.disk)}));
  return std::max(fill_gap, extent_count * extent_size / static_cast<double>(capacity_bytes));
}

std::vector<ExtentId> RebalanceSelector::sample_extents(DiskId disk) const {
  const auto& extents = state_.get_disk_extents(disk);
  const size_t count = std::min(extents.size(), kSampledExtentsPerDisk);
  const auto first = std::next(
      extents.begin(), static_cast<ptrdiff_t>(get_random().draw_below(extents.size() - count + 1)));
  return {first, std::next(first, static_cast<ptrdiff_t>(count))};
}

bool RebalanceSelector::can_move(const Proposal& proposal) const {
  const FoundEntry entry = find_settled_entry(
      proposal.extent, proposal.makes_room ? Purpose::making_room : Purpose::leveling);
  return entry != nullptr && Placement(fleet_, state_, proposal.extent.volume)
                                 .can_replace(entry->current, proposal.source, proposal.target,
                                              proposal.last_constraint);
}

std::vector<ExtentId> RebalanceSelector::list_alternatives(DiskId source) const {
  const DiskExtents all = state_.get_disk_extents(source);
  std::vector<ExtentId> extents;
  // Every extent has the same probability, so no volume is skipped however its extents are ordered.
  const size_t stride = all.size() / kMaximumAlternatives + 1;
  size_t position = get_random().draw_below(stride);
  for (const uint32_t number : all.get_numbers()) {
    if (position++ % stride != 0) continue;
    extents.push_back(all.get_extent(number));
    std::swap(extents.back(), extents[get_random().draw_below(extents.size())]);
  }
  return extents;
}

/// Returns the healthy disks.
std::vector<RebalanceSelector::Level> RebalanceSelector::list_levels(Purpose purpose,
                                                                     DiskClass disk_class) const {
  std::vector<Level> levels;
  for (const FleetDisk& disk : fleet_.get_disks()) {
    const DiskId id = disk.record.id;
    if (is_in_class(disk.record.kind, disk_class) && is_healthy(id, purpose))
      levels.emplace_back(get_fill_level(fleet_, id), id);
  }
  return levels;
}

/// Returns the healthy disks of `kind`, the emptiest first; none if they are level.
std::vector<RebalanceSelector::Level> RebalanceSelector::list_uneven_levels(DiskKind kind) {
  bool& is_leveling = is_leveling_[kind];
  std::vector<Level> levels = list_levels(Purpose::leveling, kind);
  const bool is_disk_absent = std::cmp_less(
      levels.size(), std::ranges::count_if(fleet_.get_disks(), [&](const FleetDisk& disk) {
        return disk.record.kind == kind && disk.record.has_capacity() && !disk.record.is_flagged();
      }));
  is_leveling |= std::ranges::any_of(levels, [&](const Level& level) {
    return fleet_.get_disk(level.disk).report.usage.get_overcommitted_bytes() > 0;
  });
  if (levels.size() <= kReplicaCount) return {};
  // Any difference may be what keeps a blocked extent from its only possible targets.
  is_leveling |= has_blocked_moves();
  const auto [lowest, highest] = std::ranges::minmax(levels);
  const bool has_gap = highest.fill - lowest.fill >
                       (is_leveling ? get_gap(kStopFillGap, kStopExtentGap, lowest, highest)
                                    : get_gap(kStartFillGap, kStartExtentGap, lowest, highest));
  // The absent disk may be the one that is being filled.
  is_leveling = has_gap || (is_leveling && is_disk_absent);
  if (!has_gap) return {};
  std::ranges::sort(levels);
  return levels;
}

/// Both lists are in ascending order. Any sufficiently fuller disk is a source, because racks can
/// confine a target to few sources.
void RebalanceSelector::select_fill_moves(std::span<const Level> targets,
                                          std::span<const Level> all_sources, size_t maximum_count,
                                          Purpose purpose, std::vector<Proposal>& proposals) {
  const bool makes_room = purpose == Purpose::making_room;
  const bool is_space_needed = makes_room || has_blocked_moves();
  const FailureDomains& domains = fleet_.get_domains();
  const uint64_t moves_per_disk = get_moves_per_disk(*state_.get_cluster());
  std::map<DiskId, std::vector<ExtentId>> samples;
  ExtentSet selected;
  for (const Proposal& proposal : proposals) selected.insert(proposal.extent);
  size_t attempt_count = 0;
  // The emptiest disk that can be filled. Its sources are no targets, or data would move twice.
  const Level* first_target = nullptr;
  for (const Level& target : targets) {
    if (first_target != nullptr && target.fill > first_target->fill + kStopFillGap) break;
    if (!is_space_needed && (domains.is_avoided(domains.get_batch(target.disk)) ||
                             domains.has_avoidable_risk(target.disk))) {
      continue;
    }
    const std::span sources(
        std::ranges::upper_bound(all_sources, target.fill + kStopFillGap, {}, &Level::fill),
        all_sources.end());
    size_t copy_count = fleet_.get_ledger().get_copy_count(target.disk);
    const size_t attempt_limit =
        std::min(attempt_count + moves_per_disk * kAttemptsPerMove, kMaximumAttempts);
    for (; !sources.empty() && copy_count < moves_per_disk && proposals.size() < maximum_count &&
           attempt_count < attempt_limit;
         ++attempt_count) {
      // The fuller of two random sources: the fullest one may have no extent that fits the target.
      const Level& source = sources[std::max(get_random().draw_below(sources.size()),
                                             get_random().draw_below(sources.size()))];
      if (source.fill - target.fill <= get_gap(kStopFillGap, kStopExtentGap, source, target)) {
        continue;
      }
      const auto [sample, is_new] = samples.try_emplace(source.disk);
      if (is_new) sample->second = sample_extents(source.disk);
      if (sample->second.empty()) continue;
      const ExtentId extent = sample->second[get_random().draw_below(sample->second.size())];
      // Batches must not keep a disk too full for writes or moves. The first attempts respect them.
      const bool do_batches_yield =
          is_space_needed &&
          2 * (attempt_limit - attempt_count) < moves_per_disk * kAttemptsPerMove &&
          get_free_bytes(fleet_, source.disk, SpaceClass::planned_move) <
              state_.get_extent_size(extent.volume);
      const Constraint last_constraint =
          do_batches_yield ? Constraint::wholly_suspect : Constraint::elevated_risk_target;
      const Proposal proposal{extent, source.disk, target.disk, makes_room, last_constraint};
      if (can_move(proposal) && selected.insert(extent).second) {
        proposals.push_back(proposal);
        ++copy_count;
      }
    }
    if (first_target == nullptr && copy_count > 0) first_target = &target;
  }
}

}  // namespace evac
