#pragma once

#include <memory>
#include <set>

#include "runtime/signal.h"

namespace evac {

/// One mutex for each integer key, for the coroutines of one thread.
class KeyLocks {
 public:
  struct Unlocker {
    void operator()(KeyLocks* locks) const {
      locks->keys_.erase(key);
      locks->unlocked_.notify_all();
    }
    uint64_t key = 0;
  };
  using Lock = std::unique_ptr<KeyLocks, Unlocker>;

  Task<Lock> lock_key(uint64_t key) {
    while (!keys_.insert(key).second) co_await unlocked_.wait();
    co_return Lock(this, {key});
  }
  bool is_locked(uint64_t key) const { return keys_.contains(key); }

 private:
  std::set<uint64_t> keys_;
  Signal unlocked_;
};

}  // namespace evac
