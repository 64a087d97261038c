#pragma once

#include "etcd/client/gateway_json.h"
#include "map/map_store.h"

namespace evac {

/// Precedes every key of the map in etcd.
inline constexpr std::string_view kMapKeyPrefix = "evac/map/";

/// Converts etcd's KeyValue message. Returns no value for a key outside the map.
Result<std::optional<KeyValue>> decode_key_value(const Json& message);

/// The keys from `start` to before `end`. Both include kMapKeyPrefix.
struct KeyRange {
  std::string start;
  std::string end;
};

KeyRange get_map_range();

/// Returns how many keys of `range` one request reads. etcd has no limit in bytes, so it is lower
/// where values can be large.
size_t get_page_key_count(const KeyRange& range);

/// Returns consecutive ranges that cover the rest of `range` after a page from `first_key` to
/// `last_key`, which exclude kMapKeyPrefix.
///
/// etcd visits every key of a range, whatever the limit, so paging over one range is quadratic, and
/// it encodes each page on one core. The map's keys are hexadecimal numbers, so the rest is divided
/// at each digit of the prefix that the keys of the page share.
std::vector<KeyRange> divide_remainder(const KeyRange& range, std::string_view first_key,
                                       std::string_view last_key);

}  // namespace evac
