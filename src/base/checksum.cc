#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/result.h"

namespace evac {

uint32_t compute_crc32c(std::span<const std::byte> bytes, uint32_t previous) {
  EVAC_CHECK(bytes.size() <= INT_MAX);
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace evac
