#include "nbd/export_name.h"

#include <charconv>

namespace evac::nbd {
namespace {

constexpr std::string_view kReadOnlySuffix = ":read-only";

std::optional<Uuid> parse_uuid(std::string_view text) {
  constexpr size_t kHalfLength = 16;
  if (text.size() != 2 * kHalfLength) return std::nullopt;
  Uuid uuid;
  std::from_chars(text.begin(), text.begin() + kHalfLength, uuid.high, 16);
  std::from_chars(text.begin() + kHalfLength, text.end(), uuid.low, 16);
  return fmt::format("{}", uuid) == text ? std::optional(uuid) : std::nullopt;
}

}  // namespace

ExportName parse_export_name(std::string_view text) {
  ExportName name{.is_read_only = text.ends_with(kReadOnlySuffix)};
  if (name.is_read_only) text.remove_suffix(kReadOnlySuffix.size());
  const size_t separator = text.find('@');
  if (separator != std::string_view::npos)
    name.volume_uuid = parse_uuid(text.substr(separator + 1));
  name.volume_name = name.volume_uuid ? text.substr(0, separator) : text;
  return name;
}

std::string format_export_name(const ExportName& name) {
  std::string text = name.volume_name;
  if (name.volume_uuid) text += fmt::format("@{}", *name.volume_uuid);
  if (name.is_read_only) text += kReadOnlySuffix;
  return text;
}

}  // namespace evac::nbd
