#pragma once

#include <atomic>

namespace evac {

/// Returns one object for each type of `create_value`, which must be a lambda. Unlike a static
/// variable it outlives `exit`, and takes no lock that a forked child could inherit.
template <typename Factory>
auto& get_immortal(Factory create_value) {
  using Value = decltype(create_value());
  static constinit std::atomic<Value*> instance = nullptr;
  Value* existing = instance.load(std::memory_order_acquire);
  if (existing != nullptr) return *existing;
  auto* const created = new Value(create_value());
  if (instance.compare_exchange_strong(existing, created)) return *created;
  delete created;
  return *existing;
}

}  // namespace evac
