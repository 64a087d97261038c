#include "etcd/client/key_space.h"

#include <algorithm>

#include "map/map_keys.h"
#include "map/snapshots.h"
#include "net/http/http.h"

namespace evac {

Result<std::optional<KeyValue>> decode_key_value(const Json& message) {
  std::string key = EVAC_TRY(get_bytes(message, "key"));
  if (!key.starts_with(kMapKeyPrefix)) return std::nullopt;
  key.erase(0, kMapKeyPrefix.size());
  std::string value = EVAC_TRY(get_bytes(message, "value"));
  return KeyValue{std::move(key), std::move(value)};
}

KeyRange get_map_range() {
  KeyRange range{std::string(kMapKeyPrefix), std::string(kMapKeyPrefix)};
  ++range.end.back();
  return range;
}

size_t get_page_key_count(const KeyRange& range) {
  constexpr size_t kVolumesPerPage = 256;
  constexpr size_t kBackupPartsPerPage = 32;
  static_assert(2 * kVolumesPerPage * kMaximumVolumeRecordSize <= kMaximumHttpBodySize);
  const auto overlaps_prefix = [&](std::string_view prefix) {
    const std::string first_key = std::string(kMapKeyPrefix).append(prefix);
    return range.end > first_key && range.start < first_key + '\xff';
  };
  if (overlaps_prefix(kBackupPrefix)) return kBackupPartsPerPage;
  return overlaps_prefix(kVolumePrefix) ? kVolumesPerPage : 2048;
}

std::vector<KeyRange> divide_remainder(const KeyRange& range, std::string_view first_key,
                                       std::string_view last_key) {
  std::vector<KeyRange> ranges = {{std::string(kMapKeyPrefix).append(last_key) + '\0', range.end}};
  const auto common_size = std::ranges::mismatch(first_key, last_key).in1 - first_key.begin();
  for (size_t size = common_size; size-- > 0;) {
    const char next_character = static_cast<char>(last_key[size] + 1);
    for (const char character : next_character + std::string("0123456789abcdef")) {
      std::string boundary = std::string(kMapKeyPrefix).append(last_key, 0, size) + character;
      if (boundary <= ranges.back().start || boundary >= range.end) continue;
      ranges.back().end = boundary;
      ranges.push_back({std::move(boundary), range.end});
    }
  }
  return ranges;
}

}  // namespace evac
