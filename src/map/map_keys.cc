#include "map/map_keys.h"

#include <charconv>

#include "runtime/runtime.h"

namespace evac {
namespace {

constexpr size_t kNumberDigits = 8;

Result<uint32_t> parse_number(std::string_view key, size_t offset) {
  const std::string_view digits = key.substr(std::min(offset, key.size()), kNumberDigits);
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, 16);
  if (error == std::errc() && end == digits.begin() + kNumberDigits) return number;
  return make_error(ErrorCode::corrupt, "malformed map key '{}'", key);
}

}  // namespace

std::string make_disk_key(DiskId disk) {
  return fmt::format("{}{:08x}", kDiskPrefix, std::to_underlying(disk));
}

std::string make_volume_key(VolumeId volume) {
  return fmt::format("{}{:08x}", kVolumePrefix, std::to_underlying(volume));
}

std::string make_page_key(ExtentId extent) {
  return fmt::format("{}{:08x}/{:08x}", kPagePrefix, std::to_underlying(extent.volume),
                     extent.index / kEntriesPerPage);
}

std::string make_totals_key(size_t lane) { return fmt::format("{}{}", kTotalsPrefix, lane); }

Result<ExtentId> parse_page_key(std::string_view key) {
  const uint32_t volume = EVAC_TRY(parse_number(key, kPagePrefix.size()));
  const uint32_t page = EVAC_TRY(parse_number(key, kPagePrefix.size() + kNumberDigits + 1));
  return ExtentId{VolumeId{volume}, page * kEntriesPerPage};
}

Result<VolumeId> parse_volume_key(std::string_view key) {
  return VolumeId{EVAC_TRY(parse_number(key, kVolumePrefix.size()))};
}

KeyValue encode_event(std::string kind, DiskId disk, std::string message) {
  const WallTime time = get_wall_time();
  return encode_record(fmt::format("{}{:016x}{:016x}", kEventPrefix,
                                   time.time_since_epoch().count(), get_random()()),
                       EventRecord{time, std::move(kind), disk, std::move(message)});
}

}  // namespace evac
