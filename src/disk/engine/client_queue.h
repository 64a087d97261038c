#pragma once

#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "base/ids.h"
#include "runtime/signal.h"

namespace evac::store {

/// The client streams that wait for one device, in a queue for each volume.
///
/// Each volume has a virtual time, as in the Virtual Clock algorithm. The device time that it uses
/// advances that time, and its streams count as enqueued no earlier than its turn time. Volumes
/// that use little are thus served in the order of arrival, and the others in turn after them.
template <typename Stream>
class ClientQueue {
 public:
  /// The furthest that a virtual time is ahead of the clock.
  static constexpr Duration kMaximumLead = 250ms;

  bool is_empty() const { return active_volumes_.empty(); }

  /// A stream that `is_continuing` a sequential transfer precedes the others of its volume.
  void insert_stream(Stream& stream, VolumeId id, bool is_continuing) {
    Volume& volume = get_volume(id);
    if (volume.streams.empty()) active_volumes_.push_back(volume);
    volume.streams.insert(is_continuing ? volume.streams.begin() : volume.streams.end(), stream);
  }

  void erase_stream(Stream& stream, VolumeId id) {
    Volume& volume = volumes_.at(id);
    stream.unlink();
    volume.unlink();
    if (!volume.streams.empty()) active_volumes_.push_back(volume);
  }

  void charge_volume(VolumeId id, Duration device_time) {
    const TimePoint now = get_now();
    Volume& volume = get_volume(id);
    volume.virtual_time =
        std::min(std::max(volume.virtual_time, now - kMaximumLag) + kShareDivisor * device_time,
                 now + kMaximumLead);
    volume.turn_time = std::min(volume.virtual_time, now + 2 * device_time);
    const int64_t other_count =
        std::ranges::count_if(active_volumes_ | std::views::take(kExaminedVolumeCount),
                              [&](const Volume& other) { return &other != &volume; });
    volume.light_time = std::min(std::max(volume.light_time, now - kMaximumLightLag) +
                                     3 * (other_count + 1) * device_time / 2,
                                 now + kMaximumLead);
  }

  /// Calls `visit(stream, virtual_time, turn_time)` for the first streams of the first volumes.
  void visit_candidates(size_t streams_per_volume, auto visit) {
    const TimePoint now = get_now();
    const auto is_light = [&](const Volume& volume) { return volume.light_time <= now; };
    const bool has_light_volume = std::ranges::any_of(
        active_volumes_ | std::views::take(kExaminedVolumeCount),
        [&](const Volume& volume) { return volume.id != VolumeId::none && is_light(volume); });
    for (Volume& volume : active_volumes_ | std::views::take(kExaminedVolumeCount)) {
      const bool yields = has_light_volume && !is_light(volume);
      const TimePoint turn_time =
          yields ? std::max(volume.turn_time, now + kYieldTime) : volume.turn_time;
      for (Stream& stream : volume.streams | std::views::take(streams_per_volume)) {
        visit(stream, volume.virtual_time, turn_time);
      }
    }
  }

 private:
  /// A volume's virtual time runs ahead of the clock once it uses more than this fraction of the
  /// device.
  static constexpr int64_t kShareDivisor = 4;
  /// Five random requests to a hard disk, which a quiet volume can send at once.
  static constexpr Duration kMaximumLag = 250ms;
  /// A volume stays light during a burst of about this length.
  static constexpr Duration kMaximumLightLag = 500ms;
  /// Exceeds the time for which a write lets reads overtake it.
  static constexpr Duration kYieldTime = 10ms;
  /// Bounds the cost of a decision. The later volumes were served or became active more recently.
  static constexpr size_t kExaminedVolumeCount = 16;

  struct Volume : ListHook {
    VolumeId id = VolumeId::none;
    IntrusiveList<Stream> streams;
    TimePoint virtual_time;
    /// Like `virtual_time`, but ahead by at most twice the last request's time. A volume that has
    /// used an idle device is thus not starved when others become active.
    TimePoint turn_time;
    /// Like `virtual_time`, for two thirds of an equal share among the waiting volumes. Several
    /// busy volumes can saturate the device although each stays below the fixed share.
    TimePoint light_time;
  };

  Volume& get_volume(VolumeId id) {
    if (volumes_.size() > 2 * retained_count_ + kExaminedVolumeCount) {
      std::erase_if(volumes_, [](const auto& element) {
        return element.second.streams.empty() &&
               std::max(element.second.virtual_time, element.second.light_time) <=
                   get_now() - kMaximumLag;
      });
      retained_count_ = volumes_.size();
    }
    Volume& volume = volumes_[id];
    volume.id = id;
    return volume;
  }

  std::unordered_map<VolumeId, Volume> volumes_;
  /// The size of `volumes_` after the last removal of idle volumes.
  size_t retained_count_ = 0;
  /// Those with a waiting stream, least recently served first.
  IntrusiveList<Volume> active_volumes_;
};

}  // namespace evac::store
