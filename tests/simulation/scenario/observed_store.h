#pragma once

#include "disk/engine/block_store.h"

namespace evac::simulation {

/// Is told about every step of a store that can change what it holds.
class StoreObserver {
 public:
  virtual ~StoreObserver() = default;

  virtual void observe_open(BlockStore& store) = 0;
  virtual void observe_close(BlockStore& store) = 0;
  /// `block` is about to be written.
  virtual void observe_write(ExtentId extent, const Block& block) = 0;
  /// The contents that a block has at `stored_version` are about to get `new_version`.
  virtual void observe_version_change(ExtentId extent, uint32_t index, Version stored_version,
                                      Version new_version) = 0;
  virtual void observe_read(ExtentId extent, const Block& block) = 0;
  /// `floor` is about to be installed.
  virtual void observe_floor(ExtentId extent, Version floor) = 0;
  /// True if the store is to ask for floors as if its index were filling.
  virtual bool is_reclamation_forced() const = 0;
  /// A request to `extent` has ended, or the extent was dropped.
  virtual void observe_change(BlockStore& store, ExtentId extent) = 0;
  virtual void observe_reservations(int count_change) = 0;
};

/// Returns a store that forwards every call to `store`, without changing its timing.
std::unique_ptr<BlockStore> create_observed_store(std::unique_ptr<BlockStore> store,
                                                  StoreObserver& observer);

}  // namespace evac::simulation
