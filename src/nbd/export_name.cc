#include "nbd/export_name.h"

#include <charconv>

namespace evac::nbd {
namespace {

constexpr std::string_view kReadOnlySuffix = ":read-only";

}  // namespace

std::optional<Uuid> parse_uuid(std::string_view text) {
  constexpr size_t kHalfLength = 16;
  if (text.size() != 2 * kHalfLength) return std::nullopt;
  Uuid uuid;
  std::from_chars(text.begin(), text.begin() + kHalfLength, uuid.high, 16);
  std::from_chars(text.begin() + kHalfLength, text.end(), uuid.low, 16);
  return fmt::format("{}", uuid) == text ? std::optional(uuid) : std::nullopt;
}

ExportName parse_export_name(std::string_view text) {
  ExportName name{.is_read_only = text.ends_with(kReadOnlySuffix)};
  if (name.is_read_only) text.remove_suffix(kReadOnlySuffix.size());
  name.volume_name = text;
  const size_t uuid_separator = text.find('@');
  if (uuid_separator == std::string_view::npos) return name;
  const std::string_view suffix = text.substr(uuid_separator + 1);
  const size_t limit_separator = suffix.find('.');
  uint64_t limit = 0;
  uint64_t cache_id = 0;
  if (limit_separator != std::string_view::npos) {
    std::from_chars(suffix.begin() + limit_separator + 1, suffix.end(), limit);
  }
  if (const size_t cache_separator = suffix.rfind('.'); cache_separator != limit_separator) {
    std::from_chars(suffix.begin() + cache_separator + 1, suffix.end(), cache_id);
  }
  ExportName qualified_name{std::string(text.substr(0, uuid_separator)),
                            parse_uuid(suffix.substr(0, limit_separator)), false, Generation{limit},
                            HostCacheId{cache_id}};
  if (format_export_name(qualified_name) != text) return name;
  qualified_name.is_read_only = name.is_read_only;
  return qualified_name;
}

std::string format_export_name(const ExportName& name) {
  std::string text = name.volume_name;
  if (name.volume_uuid) text += fmt::format("@{}", *name.volume_uuid);
  if (name.volume_uuid && name.generation_limit != Generation::none) {
    text += fmt::format(".{}", name.generation_limit);
    if (name.cache_id != HostCacheId::none) {
      text += fmt::format(".{}", std::to_underlying(name.cache_id));
    }
  }
  if (name.is_read_only) text += kReadOnlySuffix;
  return text;
}

}  // namespace evac::nbd
