#include "etcd/key_space.h"

#include <algorithm>

namespace evac {

Result<std::optional<KeyValue>> decode_key_value(const Json& message) {
  std::string key = EVAC_TRY(get_bytes(message, "key"));
  if (!key.starts_with(kMapKeyPrefix)) return std::nullopt;
  key.erase(0, kMapKeyPrefix.size());
  std::string value = EVAC_TRY(get_bytes(message, "value"));
  return KeyValue{std::move(key), std::move(value)};
}

std::string ScanCursor::get_range_end() const {
  std::string end = start_.substr(0, prefix_size_);
  while (end.back() == '\xff') end.pop_back();
  end.back() = static_cast<char>(end.back() + 1);
  return end;
}

void ScanCursor::advance_past_page(std::string_view first_key, std::string_view last_key) {
  const auto common_size = std::ranges::mismatch(first_key, last_key).in1 - first_key.begin();
  prefix_size_ = kMapKeyPrefix.size() + common_size;
  start_ = std::string(kMapKeyPrefix).append(last_key) + '\0';
}

void ScanCursor::advance_past_range() {
  start_ = get_range_end();
  is_complete_ = !start_.starts_with(kMapKeyPrefix);
  prefix_size_ = start_.size() - 1;
}

}  // namespace evac
