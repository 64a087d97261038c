#include "map/map_keys.h"

#include <charconv>

#include "map/volume_id.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

/// The format version and the size of the positional fields.
constexpr size_t kTaggedHeaderSize = 1 + sizeof(uint32_t);

constexpr size_t kMinimumNumberDigits = 8;

/// Parses the hexadecimal number from `offset` up to the next slash or the end of `key`.
template <typename Number>
Result<Number> parse_number(std::string_view key, size_t offset) {
  std::string_view digits = key.substr(std::min(offset, key.size()));
  digits = digits.substr(0, digits.find('/'));
  Number number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, 16);
  if (error == std::errc() && end == digits.end() && digits.size() >= kMinimumNumberDigits) {
    return number;
  }
  return make_error(ErrorCode::corrupt, "malformed map key '{}'", key);
}

}  // namespace

bool is_copied_to_all_disks(std::string_view key) {
  return key == kClusterKey || key == kSettingsKey || key == kVolumeCounterKey ||
         key == kClusterTimeKey || key.starts_with(kPurgePrefix) ||
         key.starts_with(kRevocationPrefix);
}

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

std::string make_purge_key(VolumeId volume) {
  return fmt::format("{}{:02x}", kPurgePrefix, get_creation_number(volume) % kPurgeKeyCount);
}

Result<ExtentId> parse_page_key(std::string_view key) {
  const uint64_t volume = EVAC_TRY(parse_number<uint64_t>(key, kPagePrefix.size()));
  const uint32_t page =
      EVAC_TRY(parse_number<uint32_t>(key, key.find('/', kPagePrefix.size()) + 1));
  return ExtentId{VolumeId{volume}, page * kEntriesPerPage};
}

Result<VolumeId> parse_volume_key(std::string_view key) {
  return VolumeId{EVAC_TRY(parse_number<uint64_t>(key, kVolumePrefix.size()))};
}

Result<DiskId> parse_disk_key(std::string_view key) {
  return DiskId{EVAC_TRY(parse_number<uint32_t>(key, kDiskPrefix.size()))};
}

std::string format_record(const Encoder& record) {
  if (record.tagged_fields.empty()) return static_cast<char>(kFirstMapFormatVersion) + record.body;
  const auto positional_size =
      std::bit_cast<std::array<char, 4>>(static_cast<uint32_t>(record.body.size()));
  return static_cast<char>(kTaggedMapFormatVersion) +
         std::string(positional_size.begin(), positional_size.end()) + record.body +
         record.tagged_fields;
}

Result<std::string_view> parse_record(std::string_view value) {
  if (value.starts_with(kFirstMapFormatVersion)) return value.substr(1);
  if (value.starts_with(kTaggedMapFormatVersion) && value.size() >= kTaggedHeaderSize) {
    return value.substr(kTaggedHeaderSize);
  }
  return make_error(ErrorCode::corrupt, "unsupported map format: version={}, expected at most {}",
                    value.empty() ? 0 : static_cast<uint8_t>(value.front()),
                    kTaggedMapFormatVersion);
}

KeyValue encode_event(std::string kind, DiskId disk, std::string message) {
  const WallTime time = get_wall_time();
  return encode_record(fmt::format("{}{:016x}{:016x}", kEventPrefix,
                                   time.time_since_epoch().count(), get_random()()),
                       EventRecord{time, std::move(kind), disk, std::move(message)});
}

}  // namespace evac
