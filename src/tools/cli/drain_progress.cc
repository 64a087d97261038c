#include "tools/cli/drain_progress.h"

#include <sys/ioctl.h>

#include <cmath>
#include <deque>
#include <map>

#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr Duration kDrainPollInterval = 100ms;
constexpr Duration kMinimumPollInterval = 10ms;
constexpr Duration kPlainLineInterval = 1s;
constexpr Duration kRateWindow = 5s;
/// The drain itself survives an outage of the controllers, so the wait does too.
constexpr Duration kControllerTimeout = 2min;
/// A controller can lag behind the one that committed the order.
constexpr Duration kOrderPropagationTimeout = 3s;
constexpr size_t kBarWidth = 20;

bool has_usage(const DiskSummary& disk) {
  return disk.state != DiskState::failed && disk.state != DiskState::offline;
}

/// The mean size of a copy on the disks that report their usage.
double compute_mean_extent_bytes(const std::vector<DiskSummary>& disks) {
  uint64_t byte_count = 0;
  uint64_t extent_count = 0;
  for (const DiskSummary& disk : disks) {
    if (!has_usage(disk)) continue;
    byte_count += disk.used_bytes;
    extent_count += disk.extent_count;
  }
  return static_cast<double>(byte_count) / static_cast<double>(std::max<uint64_t>(extent_count, 1));
}

/// Progress is counted in extents, because a disk frees its copies some time after their cutover.
class DrainTracker {
 public:
  /// `mean_extent_bytes` is the estimate for disks that do not report their usage.
  DrainTracker(const std::vector<DiskSummary>& disks, double mean_extent_bytes) {
    for (const DiskSummary& disk : disks) {
      disks_[disk.record.id] = {disk.extent_count, get_now()};
      total_extents_ += disk.extent_count;
      total_bytes_ += has_usage(disk) ? static_cast<double>(disk.used_bytes)
                                      : mean_extent_bytes * static_cast<double>(disk.extent_count);
    }
  }

  /// Returns true once every disk is drained.
  Result<bool> update(const std::vector<DiskSummary>& all_disks) {
    std::map<DiskId, const DiskSummary*> summaries;
    for (const DiskSummary& disk : all_disks) summaries[disk.record.id] = &disk;
    bool is_complete = true;
    remaining_extents_ = 0;
    has_planned_moves_ = false;
    for (auto& [id, tracked] : disks_) {
      if (const DiskSummary* disk = summaries[id]) {
        is_complete &= EVAC_TRY(update_disk(*disk, tracked));
        has_planned_moves_ |= disk->extent_count != 0 && disk->state != DiskState::failed;
      } else if (tracked.extent_count != 0) {
        return make_error(ErrorCode::not_found, "{} was removed before it was seen as drained", id);
      }
      remaining_extents_ += tracked.extent_count;
    }
    total_extents_ = std::max(total_extents_, remaining_extents_);
    samples_.push_back({get_now(), get_fraction()});
    while (samples_.size() > 2 && get_now() - samples_.front().time > kRateWindow) {
      samples_.pop_front();
    }
    return is_complete;
  }

  double get_fraction() const {
    if (total_extents_ == 0) return 1;
    return 1 - static_cast<double>(remaining_extents_) / static_cast<double>(total_extents_);
  }

  /// Limits `interval` to half of the estimated remaining time, so that the wait ends soon after
  /// the drain.
  Duration limit_poll_interval(Duration interval) const {
    const double rate = get_fraction_per_second();
    if (rate == 0) return interval;
    const double seconds = std::min((1 - get_fraction()) / rate / 2, to_seconds(interval));
    return std::max(from_seconds(seconds), kMinimumPollInterval);
  }

  std::string describe_progress(const ClusterStatus& status) const {
    std::string line = fmt::format("{:3.0f}% {}/{} extents", std::floor(100 * get_fraction()),
                                   total_extents_ - remaining_extents_, total_extents_);
    if (const double rate = get_fraction_per_second(); rate > 0) {
      line += fmt::format(", {}/s", format_size(static_cast<uint64_t>(rate * total_bytes_)));
      if (remaining_extents_ != 0) {
        const double seconds_left = std::ceil((1 - get_fraction()) / rate);
        line += fmt::format(", {} left", format_duration(from_seconds(seconds_left)));
      }
    }
    if (has_planned_moves_ && status.settings.is_evacuation_paused) {
      return line + "; paused until `evac evacuation resume`";
    }
    if (remaining_extents_ != 0 && status.extents_blocked != 0) {
      return line + "; blocked: " + describe_blocked_extents(status);
    }
    return line + "; client p99: " + describe_client_latency(status);
  }

 private:
  struct TrackedDisk {
    uint64_t extent_count = 0;
    TimePoint last_flagged_time;
  };

  struct Sample {
    TimePoint time;
    double fraction = 0;
  };

  double get_fraction_per_second() const {
    const double advance = samples_.back().fraction - samples_.front().fraction;
    return advance > 0 ? advance / to_seconds(samples_.back().time - samples_.front().time) : 0;
  }

  static Result<bool> update_disk(const DiskSummary& disk, TrackedDisk& tracked) {
    tracked.extent_count = disk.extent_count;
    if (disk.record.is_flagged() || disk.record.is_lost()) {
      tracked.last_flagged_time = get_now();
      return disk.extent_count == 0 && !disk.record.is_unreconciled &&
             disk.state != DiskState::draining;
    }
    if (get_now() - tracked.last_flagged_time < kOrderPropagationTimeout) return false;
    return make_error(
        ErrorCode::conflict,
        "{} is not draining: its drain was cancelled or never started; see `evac events`",
        disk.record.id);
  }

  std::map<DiskId, TrackedDisk> disks_;
  uint64_t total_extents_ = 0;
  uint64_t remaining_extents_ = 0;
  double total_bytes_ = 0;
  /// False if only repairs remain, which a pause does not stop.
  bool has_planned_moves_ = false;
  std::deque<Sample> samples_;
};

/// Redraws one line on a terminal; otherwise prints a line from time to time.
class ProgressDisplay {
 public:
  ProgressDisplay() = default;
  ProgressDisplay(const ProgressDisplay&) = delete;
  ~ProgressDisplay() {
    if (is_terminal_) std::fputs("\n", stderr);
  }

  void show_line(double fraction, const std::string& text, bool is_final) {
    std::string line;
    if (is_terminal_) {
      const auto filled_width = static_cast<size_t>(fraction * kBarWidth);
      line = fmt::format("[{:-<{}}] {}", std::string(filled_width, '#'), kBarWidth, text);
      line = "\r" + line.substr(0, get_terminal_width() - 1) + "\x1b[K";
    } else if (is_final || get_now() >= next_line_time_) {
      line = text + "\n";
      next_line_time_ = get_now() + kPlainLineInterval;
    }
    std::fputs(line.c_str(), stderr);
  }

 private:
  static size_t get_terminal_width() {
    winsize size{};
    return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col != 0 ? size.ws_col : 120;
  }

  bool is_terminal_ = ::isatty(STDERR_FILENO) != 0;
  TimePoint next_line_time_;
};

}  // namespace

Result<void> wait_for_drain(ClusterSession& session, const std::vector<DiskSummary>& disks) {
  const auto first_listing =
      EVAC_TRY(session.call_controller(ListDisksRequest{}, kControllerTimeout));
  DrainTracker tracker(disks, compute_mean_extent_bytes(first_listing.disks));
  ProgressDisplay display;
  while (true) {
    const TimePoint poll_time = get_now();
    const auto listing = EVAC_TRY(session.call_controller(ListDisksRequest{}, kControllerTimeout));
    const bool is_complete = EVAC_TRY(tracker.update(listing.disks));
    const auto status = EVAC_TRY(session.call_controller(GetStatusRequest{}, kControllerTimeout));
    display.show_line(tracker.get_fraction(), tracker.describe_progress(status), is_complete);
    if (is_complete) return {};
    // Keeps a controller of a large fleet at most 10% busy with these requests, except near the
    // end.
    const Duration interval =
        std::clamp<Duration>(9 * (get_now() - poll_time), kDrainPollInterval, 1s);
    session.wait_for(tracker.limit_poll_interval(interval));
  }
}

}  // namespace evac
