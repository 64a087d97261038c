#include "base/checksum.h"

#include <isa-l/crc.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

#include <algorithm>
#include <climits>

#include "base/result.h"

namespace evac {

uint32_t compute_crc32c(std::span<const std::byte> bytes, uint32_t previous) {
  EVAC_CHECK(bytes.size() <= INT_MAX);
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

uint64_t compute_hash(std::span<const std::byte> bytes) {
  return std::max<uint64_t>(XXH3_64bits(bytes.data(), bytes.size()), 1);
}

}  // namespace evac
