#pragma once

#include <memory>

#include "disk/device/device.h"

namespace evac {

/// Returns a device that encrypts the pages of `inner` in [start_offset, end_offset) with
/// `disk_key`. A page that is all zeros on `inner` was never written, and reads as zeros.
std::unique_ptr<Device> create_encrypted_device(std::unique_ptr<Device> inner,
                                                std::string_view disk_key, uint64_t start_offset,
                                                uint64_t end_offset);

}  // namespace evac
