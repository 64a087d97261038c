#pragma once

#include "etcd/gateway_json.h"
#include "map/map_store.h"

namespace evac {

/// Precedes every key of the map in etcd.
inline constexpr std::string_view kMapKeyPrefix = "evac/map/";

/// Converts etcd's KeyValue message. Returns no value for a key outside the map.
Result<std::optional<KeyValue>> decode_key_value(const Json& message);

/// Chooses the ranges of a paged scan of the map, in key order.
///
/// etcd visits every key up to the end of a range, whatever the limit, so paging over one range is
/// quadratic. Each range therefore ends with the prefix that the keys of the last full page share,
/// and that prefix loses one byte whenever its range is exhausted.
class ScanCursor {
 public:
  bool is_complete() const { return is_complete_; }
  /// Both include kMapKeyPrefix.
  const std::string& get_range_start() const { return start_; }
  std::string get_range_end() const;

  /// Continues after a page that did not exhaust its range. The keys exclude kMapKeyPrefix.
  void advance_past_page(std::string_view first_key, std::string_view last_key);
  void advance_past_range();

 private:
  std::string start_{kMapKeyPrefix};
  size_t prefix_size_ = kMapKeyPrefix.size();
  bool is_complete_ = false;
};

}  // namespace evac
