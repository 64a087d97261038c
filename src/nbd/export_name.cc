#include "nbd/export_name.h"

#include <charconv>
#include <ranges>

namespace evac::nbd {
namespace {

constexpr std::string_view kReadOnlySuffix = ":read-only";

/// `text` is "LIMIT[.ID[.PREDECESSOR...]]", in positive decimal numbers.
std::optional<SessionToken> parse_token(std::string_view text) {
  std::vector<uint64_t> numbers;
  for (const auto characters : std::views::split(text, '.')) {
    const std::string_view field(characters.begin(), characters.end());
    uint64_t number = 0;
    std::from_chars(field.begin(), field.end(), number);
    if (number == 0 || fmt::to_string(number) != field) return std::nullopt;
    numbers.push_back(number);
  }
  if (numbers.empty() || numbers.size() > 2 + kMaximumPredecessorCount) return std::nullopt;
  SessionToken token{TokenId{numbers[numbers.size() > 1 ? 1 : 0]}, Generation{numbers[0]}};
  for (size_t index = 2; index < numbers.size(); ++index) {
    token.predecessors.push_back(TokenId{numbers[index]});
  }
  return token;
}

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
  const size_t token_separator = suffix.find('.');
  const std::optional<Uuid> uuid = parse_uuid(suffix.substr(0, token_separator));
  const std::optional<SessionToken> token = token_separator == std::string_view::npos
                                                ? SessionToken()
                                                : parse_token(suffix.substr(token_separator + 1));
  if (!uuid || !token) return name;
  return {std::string(text.substr(0, uuid_separator)), uuid, name.is_read_only, *token};
}

std::string format_export_name(const ExportName& name) {
  std::string text = name.volume_name;
  if (name.volume_uuid) text += fmt::format("@{}", *name.volume_uuid);
  if (name.volume_uuid && name.token.id != TokenId::none) {
    text += fmt::format(".{}.{}", name.token.limit, std::to_underlying(name.token.id));
    for (const TokenId id : name.token.predecessors) {
      text += fmt::format(".{}", std::to_underlying(id));
    }
  }
  if (name.is_read_only) text += kReadOnlySuffix;
  return text;
}

}  // namespace evac::nbd
