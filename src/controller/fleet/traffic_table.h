#pragma once

#include <array>
#include <map>

#include "protocol/client_messages.h"
#include "protocol/monitoring_messages.h"
#include "runtime/runtime.h"

namespace evac {

/// What clients have reported about each volume. A volume with traffic takes about 5 KB.
class TrafficTable {
 public:
  /// The requests that one connection last reported as waiting.
  struct WaitingRequests {
    TimePoint expiry_time;
    std::vector<Duration> reads;
    std::vector<Duration> writes;
    uint32_t stalled_count = 0;
  };

  /// The waiting requests of `report` count until `expiry_time` or the connection's next report.
  void record_report(const VolumeReport& report, uint64_t connection_number, TimePoint expiry_time);
  void forget_volume(VolumeId volume) { volumes_.erase(volume); }

  /// Sets `reads`, `writes` and `stalled_count` of `statistics`.
  void summarize_volume(VolumeId volume, VolumeStatistics& statistics) const;
  /// Calls `visitor(VolumeId, const WaitingRequests&)` in the order of the volumes.
  void visit_waiting_requests(auto visitor) const {
    for (const auto& [key, waiting] : waiting_) {
      if (get_now() < waiting.expiry_time) visitor(key.first, waiting);
    }
  }

 private:
  class RequestHistory {
   public:
    void record_report(const RequestReport& report);
    /// `latencies` holds the waiting requests.
    RequestStatistics summarize_requests(CoarseHistogram latencies) const;

   private:
    struct Period {
      int64_t number = 0;
      CoarseHistogram latencies;
      uint64_t byte_count = 0;
    };

    RequestStatistics totals_;
    /// The present and the previous period, indexed by the parity of their numbers.
    std::array<Period, 2> periods_;
  };

  struct VolumeHistory {
    RequestHistory reads;
    RequestHistory writes;
  };

  std::map<VolumeId, VolumeHistory> volumes_;
  /// By volume and connection number.
  std::map<std::pair<VolumeId, uint64_t>, WaitingRequests> waiting_;
  TimePoint next_cleanup_time_;
};

}  // namespace evac
