#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/ids.h"
#include "runtime/signal.h"

namespace evac::nbd {

/// What one connection's requests and unsent read replies may hold.
inline constexpr size_t kConnectionMemoryLimit = 64 * kMiB;
/// The part of it that no other connection can take.
inline constexpr size_t kReservedConnectionMemory = 4 * kMiB + kBlockSize;
/// Replaces it for the further connections of a certificate that has many.
inline constexpr size_t kMinimumConnectionMemory = 2 * kBlockSize;

/// What only a connection without other requests may take of a budget. It fits the largest request,
/// so the queues of waiting connections leave it for the others.
inline constexpr size_t kBudgetHeadroom = 32 * kMiB;

/// The memory from which all connections of a gateway take what exceeds their reservations.
class MemoryBudget {
 public:
  static constexpr size_t kShareBytes = 128 * kMiB;

  explicit MemoryBudget(size_t byte_count = 512 * kMiB, MemoryBudget* parent = nullptr)
      : capacity_bytes_(byte_count), free_bytes_(byte_count), parent_(parent) {}

  /// All four are thread-safe. The first fails unless `headroom` bytes stay free.
  bool try_acquire(size_t byte_count, size_t headroom = 0);
  void release_bytes(size_t byte_count);
  /// True if taking `byte_count` would leave less than half of this budget or of its parent.
  bool is_scarce(size_t byte_count) const;
  /// Returns the budget through which the connections of `client_name` take at most kShareBytes of
  /// this one. It lives as long as this one.
  MemoryBudget& get_share(const std::string& client_name);

 private:
  bool try_subtract(size_t byte_count, size_t headroom);

  size_t capacity_bytes_;
  std::atomic<size_t> free_bytes_;
  MemoryBudget* parent_;
  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<MemoryBudget>> shares_;
};

/// Accounts for the memory of one connection. It must outlive its permits.
class RequestMemory {
 public:
  struct Releaser {
    void operator()(RequestMemory* memory) const { memory->release_bytes(byte_count); }
    size_t byte_count;
  };
  using Permit = std::unique_ptr<RequestMemory, Releaser>;

  explicit RequestMemory(std::shared_ptr<MemoryBudget> budget,
                         size_t reserved_bytes = kReservedConnectionMemory)
      : budget_(std::move(budget)), reserved_bytes_(reserved_bytes) {}

  /// True if `byte_count` would take from the budget, and that is scarce.
  bool needs_scarce_memory(size_t byte_count) const;

  /// Returns null instead of waiting once `is_cancelled` holds. Precondition: `byte_count` is at
  /// most kConnectionMemoryLimit.
  Task<Permit> acquire_bytes(size_t byte_count, std::function<bool()> is_cancelled = {});

 private:
  size_t get_shared_part(size_t used_bytes) const;
  bool try_acquire(size_t byte_count);
  void release_bytes(size_t byte_count);

  std::shared_ptr<MemoryBudget> budget_;
  size_t reserved_bytes_;
  size_t used_bytes_ = 0;
  Signal released_;
};

}  // namespace evac::nbd
