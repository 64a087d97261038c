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
  }

  /// Calls `visit(stream, virtual_time, turn_time)` for the first streams of the first volumes.
  void visit_candidates(size_t streams_per_volume, auto visit) {
    for (Volume& volume : active_volumes_ | std::views::take(kExaminedVolumeCount)) {
      for (Stream& stream : volume.streams | std::views::take(streams_per_volume)) {
        visit(stream, volume.virtual_time, volume.turn_time);
      }
    }
  }

 private:
  /// A volume's virtual time runs ahead of the clock once it uses more than this fraction of the
  /// device.
  static constexpr int64_t kShareDivisor = 4;
  /// Five random requests to a hard disk, which a quiet volume can send at once.
  static constexpr Duration kMaximumLag = 250ms;
  /// Bounds the cost of a decision. The later volumes were served or became active more recently.
  static constexpr size_t kExaminedVolumeCount = 16;

  struct Volume : ListHook {
    IntrusiveList<Stream> streams;
    TimePoint virtual_time;
    /// Like `virtual_time`, but ahead by at most twice the last request's time. A volume that has
    /// used an idle device is thus not starved when others become active.
    TimePoint turn_time;
  };

  Volume& get_volume(VolumeId id) {
    if (volumes_.size() > 2 * retained_count_ + kExaminedVolumeCount) {
      std::erase_if(volumes_, [](const auto& element) {
        return element.second.streams.empty() &&
               element.second.virtual_time <= get_now() - kMaximumLag;
      });
      retained_count_ = volumes_.size();
    }
    return volumes_[id];
  }

  std::unordered_map<VolumeId, Volume> volumes_;
  /// The size of `volumes_` after the last removal of idle volumes.
  size_t retained_count_ = 0;
  /// Those with a waiting stream, least recently served first.
  IntrusiveList<Volume> active_volumes_;
};

}  // namespace evac::store
