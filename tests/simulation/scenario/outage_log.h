#pragma once

#include <map>
#include <string>

#include "simulation/environment/simulator.h"

namespace evac::simulation {

/// The injected faults that can keep a client from getting a controller's response.
class OutageLog {
 public:
  explicit OutageLog(Simulator& simulator) : simulator_(simulator) {}

  /// A fault of `host` starts now, and lasts for at most `duration`.
  void record_host_fault(const std::string& host, Duration duration);
  /// The same for the link between two hosts.
  void record_link_fault(const std::string& source, const std::string& destination,
                         Duration duration);
  /// True if an open on `client_host` that has lasted from `start` until now can have timed out.
  bool can_explain_timeout(const std::string& client_host, Duration start) const;

 private:
  Simulator& simulator_;
  /// When the last fault of each client, or of one of its links to a controller, ends.
  std::map<std::string, Duration> client_end_times_;
  /// The same for the controllers and the map store.
  Duration service_end_time_ = Duration::min();
};

}  // namespace evac::simulation
