#pragma once

#include <array>
#include <utility>

#include "runtime/runtime.h"

namespace evac {

/// What a synchronization waits for. Its writes overlap the stages of the next batch.
enum class CopyStage : uint8_t { tables, yielding, source, buffers, transfer, writes, read_back };

/// Divides the duration of a synchronization among its stages, for bench/cluster.
class CopyTimer {
 public:
  void enter_stage(CopyStage stage) {
    const TimePoint now = get_now();
    durations_[std::to_underlying(std::exchange(stage_, stage))] +=
        now - std::exchange(entry_time_, now);
  }
  double get_seconds(CopyStage stage) const {
    return to_seconds(durations_[std::to_underlying(stage)] +
                      (stage == stage_ ? get_now() - entry_time_ : Duration(0)));
  }
  Duration get_age() const { return get_now() - start_time_; }

 private:
  CopyStage stage_ = CopyStage::tables;
  TimePoint start_time_ = get_now();
  TimePoint entry_time_ = start_time_;
  std::array<Duration, std::to_underlying(CopyStage::read_back) + 1> durations_{};
};

}  // namespace evac
