#pragma once

#include <map>
#include <memory>

#include "runtime/signal.h"

namespace evac {

/// Lets one operation probe an unavailable extent while the others wait for it, so that the work of
/// retrying does not grow with the backlog of an outage. It must outlive its probes.
class RetryGate {
 public:
  /// The index of the extent, and whether the operations are writes.
  using Key = std::pair<uint32_t, bool>;

  struct Releaser {
    void operator()(RetryGate* gate) const { gate->probes_.extract(key).mapped().notify_all(); }
    Key key;
  };
  /// Wakes the waiting operations when it is destroyed.
  using Probe = std::unique_ptr<RetryGate, Releaser>;

  /// Returns null if `key` has a probe.
  Probe start_probe(Key key) { return {probes_.try_emplace(key).second ? this : nullptr, {key}}; }
  /// Precondition: `key` has a probe.
  WaitAwaiter wait_for_probe(Key key, Duration timeout) {
    return probes_.at(key).wait_for(timeout);
  }

 private:
  std::map<Key, Signal> probes_;
};

}  // namespace evac
