#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/signal.h"

namespace evac {

/// Bounds the pulls of a gateway that copy data, each of which needs up to 64 MiB. A source is the
/// path of a configuration, and so one certificate. It must outlive its permits.
class PullSlots {
 public:
  /// Beyond this number of pulls, and up to twice as many, only a source without one starts any.
  static constexpr size_t kSharedCount = 16;

  struct Releaser {
    void operator()(PullSlots* slots) const { slots->release_slot(source); }
    std::string source;
  };
  using Permit = std::unique_ptr<PullSlots, Releaser>;

  /// Returns null if `source` must wait.
  Permit try_acquire(const std::string& source);
  Task<Permit> acquire_slot(std::string source);

 private:
  void release_slot(const std::string& source);

  /// Has no zeros.
  std::map<std::string, size_t> counts_by_source_;
  size_t total_count_ = 0;
  Signal released_;
};

}  // namespace evac
