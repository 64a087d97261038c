#pragma once

#include "disk/engine/layout.h"

namespace evac::store {

/// A formatted disk whose journal and slots are accessible.
struct UnlockedDisk {
  /// Decrypts and encrypts if the disk is encrypted.
  std::unique_ptr<Device> device;
  Layout layout;
};

/// Reads the superblock, and refuses a disk that `options` do not describe. Writes nothing.
Task<Result<UnlockedDisk>> unlock_disk(std::unique_ptr<Device> device, StoreOptions options);

}  // namespace evac::store
