#pragma once

#include <memory>

#include "protocol/block.h"
#include "protocol/store_statistics.h"
#include "runtime/task.h"

namespace evac {

/// What the trim records of a disk are about to exhaust.
enum class TrimPressure : uint8_t { none, memory, index_space };

/// The used and the promised space of one disk.
class SpaceControl {
 public:
  virtual ~SpaceControl() = default;

  /// Space held for a copy. Writes to its extent consume it; destruction releases the rest.
  struct Reservation {
    virtual ~Reservation() = default;
    /// Returns the blocks that no write has consumed.
    virtual uint32_t get_remaining_count() const = 0;
  };

  virtual StoreUsage get_usage() const = 0;
  virtual TrimPressure get_trim_pressure() const = 0;
  virtual Result<std::unique_ptr<Reservation>> reserve_space(ExtentId extent, uint32_t block_count,
                                                             SpaceClass space_class) = 0;
  /// Like reserve_space, for further versions of blocks with data, which no quota covers.
  virtual Result<std::unique_ptr<Reservation>> reserve_version_space(ExtentId extent,
                                                                     uint32_t block_count,
                                                                     SpaceClass space_class) = 0;
  /// Completes when the acknowledged trims have freed their space, which those in the write log
  /// have not.
  virtual Task<Result<void>> wait_for_logged_trims() = 0;
  /// Holds space for `extent` to reach `block_count` data blocks, which only SpaceClass::lost_copy
  /// can take from it. It lasts until the next call, drop_extent or the destruction of the store.
  virtual void set_quota(ExtentId extent, uint32_t block_count) = 0;
};

}  // namespace evac
