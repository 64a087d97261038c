#include "fleet/storm.h"

#include "fleet/fleet_setup.h"

namespace evac::fleet {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kSampleInterval = 100ms;
/// The run ends if nothing is copied for this much virtual time after the last event.
constexpr Duration kStallTimeout = 30s;
/// A disk that hangs before it dies does so beyond the default grace period.
constexpr double kHangMinutes = 15;
/// Bounds the time from onset to death, in multiples of its mean.
constexpr double kMaximumLifetime = 3;

struct Event {
  auto operator<=>(const Event&) const = default;

  double minute = 0;
  DiskId disk = DiskId::none;
  /// Absent for a flag.
  std::optional<DiskCondition> condition;
};

class Storm {
 public:
  Storm(ModelCluster& cluster, const StormOptions& options)
      : cluster_(cluster), map_(cluster.get_map()), model_(cluster.get_model()), options_(options) {
    const double scale = 1e6 * options.speedup;
    // A disk reads as much as it writes.
    model_.set_rates({2 * options.copy_megabytes * scale, options.critical_megabytes * scale,
                      options.link_megabytes * scale});
    cluster_.set_entry_observer(
        [this](ExtentId extent, const ExtentEntry*, const ExtentEntry& after) {
          if (!after.is_moving()) update_exposure(extent, after);
        });
  }
  Storm(const Storm&) = delete;
  ~Storm() { cluster_.set_entry_observer({}); }

  Result<Json> run(Random random) {
    Json result = {{"before", describe_placement()}};
    const std::vector<Event> events = draw_events(random);
    for (auto event = events.begin();; cluster_.run_for(kSampleInterval)) {
      SetDiskRiskRequest flags;
      for (; event != events.end() && event->minute <= get_minute(); ++event) {
        if (event->condition) {
          damage_disk(event->disk, *event->condition);
        } else {
          flags.scores.push_back({event->disk, 1.0});
        }
        mark_disk(event->disk);
      }
      if (!flags.scores.empty()) EVAC_TRY(cluster_.call_controller(flags));
      if (model_.get_copied_bytes() - start_bytes_ > progress_.back().second) {
        progress_.emplace_back(get_minute(), model_.get_copied_bytes() - start_bytes_);
      }
      const double idle_minutes =
          get_minute() - std::max(progress_.back().first, events.back().minute);
      if (get_minute() > options_.end_minutes || idle_minutes > to_minutes(kStallTimeout) ||
          (event == events.end() && count_remaining_copies() == 0)) {
        break;
      }
    }
    const auto [minutes, byte_count] = progress_.back();
    const auto [bulk_minutes, bulk_bytes] = *std::ranges::lower_bound(
        progress_, 0.9 * byte_count, {}, &std::pair<double, double>::second);
    const auto [early_minutes, early_bytes] = *std::ranges::lower_bound(
        progress_, std::min(10.0 / 60, minutes), {}, &std::pair<double, double>::first);
    const auto healthy_count = static_cast<double>(map_.get_disks().size() - marked_disks_.size());
    result.update(
        {{"lost_extents", lost_extents_.size()},
         {"extents_down_to_one_copy", single_copy_extents_.size()},
         {"minutes", minutes},
         {"minutes_for_90_percent", bulk_minutes},
         {"copied_terabytes", byte_count / 1e12},
         {"megabytes_per_second_per_disk", bulk_bytes / 1e6 / (60 * bulk_minutes) / healthy_count},
         {"megabytes_per_second_in_first_10_seconds",
          early_bytes / 1e6 / (60 * early_minutes) / healthy_count},
         {"peak_extents_at_risk", peak_at_risk_count_},
         {"longest_exposure_minutes", longest_exposure_minutes_},
         {"remaining_extents_at_risk", exposure_starts_.size()},
         {"remaining_copies", count_remaining_copies()},
         {"after", describe_placement()}});
    result["extents_blocked"] =
        EVAC_TRY(cluster_.call_controller(GetStatusRequest{})).extents_blocked;
    return result;
  }

 private:
  double to_minutes(Duration virtual_time) const {
    return to_seconds(virtual_time) * options_.speedup / 60;
  }
  double get_minute() const { return to_minutes(cluster_.get_elapsed() - start_time_); }

  std::vector<Event> draw_events(Random& random) const {
    std::vector<DiskId> disks;
    for (const auto& [id, record] : map_.get_disks()) disks.push_back(id);
    std::ranges::shuffle(disks, random);
    std::ranges::partition(disks, [&](DiskId id) {
      const DiskRecord& record = *map_.find_disk(id);
      if (options_.disk_order == "firmware") return record.firmware == kNewestFirmware;
      return options_.disk_order == "racks" &&
             (record.rack == "rack-0" || record.rack == "rack-1" || record.rack == "rack-2");
    });
    std::vector<Event> events;
    for (const DiskId disk :
         std::span(disks).last(std::min(disks.size(), options_.independent_count))) {
      events.push_back(
          {options_.onset_minutes * random.draw_fraction(), disk, DiskCondition::dead});
    }
    disks.resize(std::min(disks.size(), options_.flagged_count + options_.unflagged_count));
    for (size_t index = 0; index < disks.size(); ++index) {
      double minute = options_.onset_minutes * random.draw_fraction();
      if (index < options_.flagged_count) events.push_back({minute, disks[index]});
      if (!options_.death_minutes) continue;
      minute += *options_.death_minutes *
                std::min(-std::log(1 - random.draw_fraction()), kMaximumLifetime);
      if (random.draw_bool(options_.hang_share)) {
        events.push_back(
            {std::exchange(minute, minute + kHangMinutes), disks[index], DiskCondition::hung});
      }
      events.push_back({minute, disks[index], DiskCondition::dead});
    }
    std::ranges::sort(events);
    return events;
  }

  void damage_disk(DiskId disk, DiskCondition condition) {
    model_.set_condition(disk, condition);
    for (const ExtentId extent : map_.get_disk_extents(disk)) {
      const size_t copy_count = model_.count_intact_copies(extent);
      if (copy_count <= 1) single_copy_extents_.insert(extent);
      if (copy_count == 0) lost_extents_.insert(extent);
    }
  }

  void mark_disk(DiskId disk) {
    if (!marked_disks_.insert(disk).second) return;
    for (const ExtentId extent : map_.get_disk_extents(disk))
      update_exposure(extent, *map_.find_entry(extent));
  }

  /// An extent is at risk while two of its copies are on flagged or damaged disks.
  void update_exposure(ExtentId extent, const ExtentEntry& entry) {
    if (std::ranges::count_if(entry.current,
                              [&](DiskId id) { return marked_disks_.contains(id); }) > 1) {
      exposure_starts_.try_emplace(extent, get_minute());
      peak_at_risk_count_ = std::max(peak_at_risk_count_, exposure_starts_.size());
    } else if (const auto start = exposure_starts_.find(extent); start != exposure_starts_.end()) {
      longest_exposure_minutes_ = std::max(longest_exposure_minutes_, get_minute() - start->second);
      exposure_starts_.erase(start);
    }
  }

  size_t count_remaining_copies() const {
    size_t count = 0;
    for (const DiskId disk : marked_disks_) count += map_.get_disk_extents(disk).size();
    return count;
  }

  Json describe_placement() const {
    std::array<size_t, kReplicaCount + 1> batch_copy_counts{};
    size_t shared_rack_count = 0;
    cluster_.visit_extents([&](ExtentId, const ExtentEntry& entry) {
      std::array<std::string_view, kReplicaCount> racks;
      size_t batch_copy_count = 0;
      for (size_t index = 0; index < kReplicaCount; ++index) {
        const DiskRecord& record = *map_.find_disk(entry.current[index]);
        racks[index] = record.rack;
        batch_copy_count += record.firmware == kNewestFirmware ? 1 : 0;
      }
      ++batch_copy_counts[batch_copy_count];
      shared_rack_count +=
          racks[0] == racks[1] || racks[0] == racks[2] || racks[1] == racks[2] ? 1 : 0;
    });
    size_t highest_count = 0;
    for (const auto& [id, record] : map_.get_disks()) {
      highest_count = std::max(highest_count, map_.get_disk_extents(id).size());
    }
    return {{"extents_by_copies_in_newest_batch", batch_copy_counts},
            {"extents_with_shared_rack", shared_rack_count},
            {"extents_on_fullest_disk", highest_count}};
  }

  ModelCluster& cluster_;
  const MapState& map_;
  DiskModel& model_;
  const StormOptions& options_;
  Duration start_time_ = cluster_.get_elapsed();
  double start_bytes_ = model_.get_copied_bytes();
  /// Minutes, and the bytes copied by then.
  std::vector<std::pair<double, double>> progress_ = {{0, 0}};
  /// The flagged or damaged disks.
  boost::unordered_flat_set<DiskId> marked_disks_;
  boost::unordered_flat_map<ExtentId, double> exposure_starts_;
  size_t peak_at_risk_count_ = 0;
  double longest_exposure_minutes_ = 0;
  ExtentSet single_copy_extents_;
  ExtentSet lost_extents_;
};

}  // namespace

Result<Json> run_storm(ModelCluster& cluster, const StormOptions& options, uint64_t seed) {
  if (options.flagged_count + options.unflagged_count == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "--flagged-count and --unflagged-count are both 0");
  }
  EVAC_TRY(cluster.call_controller(UpdateSettingsRequest{
      .grace_period = from_seconds(to_seconds(Settings().grace_period) / options.speedup)}));
  // The shards report the space of a loaded placement first.
  cluster.run_for(1s);
  return Storm(cluster, options).run(Random(seed));
}

}  // namespace evac::fleet
