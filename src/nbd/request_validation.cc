#include "nbd/request_validation.h"

#include <array>

namespace evac::nbd {
namespace {

struct CommandRules {
  std::string_view name;
  /// Besides FUA, which every command accepts.
  uint16_t allowed_flags = 0;
  /// On a shared volume. A trim is advisory, and skips the partial blocks instead.
  bool needs_whole_blocks = false;
  bool has_payload = false;
  ErrorCode out_of_range_error = ErrorCode::invalid_argument;
};

/// Indexed by Command.
constexpr std::array<CommandRules, 8> kCommandRules = {{
    {.name = "read", .allowed_flags = kDoNotFragmentFlag, .has_payload = true},
    {.name = "write",
     .needs_whole_blocks = true,
     .has_payload = true,
     .out_of_range_error = ErrorCode::no_space},
    {.name = "disconnect"},
    {.name = "flush"},
    {.name = "trim"},
    {.name = "cache"},
    {.name = "write-zeroes",
     .allowed_flags = kNoHoleFlag,
     .needs_whole_blocks = true,
     .out_of_range_error = ErrorCode::no_space},
    {.name = "block-status", .allowed_flags = kRequestOneFlag},
}};

Result<void> validate_range(const CommandRules& rules, uint64_t offset, uint32_t length,
                            const Volume& volume) {
  if (length == 0) {
    return make_error(ErrorCode::invalid_argument, "{} rejected: length=0", rules.name);
  }
  if (rules.has_payload && length > kMaximumPayloadSize) {
    return make_error(ErrorCode::invalid_argument, "{} rejected: length={} exceeds maximum={}",
                      rules.name, length, kMaximumPayloadSize);
  }
  if (offset > volume.get_size() || length > volume.get_size() - offset) {
    return make_error(rules.out_of_range_error,
                      "{} rejected: offset={} length={} exceeds volume size={}", rules.name, offset,
                      length, volume.get_size());
  }
  if (rules.needs_whole_blocks && volume.is_shared() && (offset | length) % kBlockSize != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "{} rejected: offset={} and length={} must be multiples of {} on a shared "
                      "volume",
                      rules.name, offset, length, kBlockSize);
  }
  return {};
}

}  // namespace

Result<void> validate_request(const Request& request, const Volume& volume,
                              const SessionFeatures& features) {
  if (request.command >= kCommandRules.size()) {
    return make_error(ErrorCode::invalid_argument, "unknown command={}", request.command.value());
  }
  const CommandRules& rules = kCommandRules[request.command];
  uint32_t allowed_flags = rules.allowed_flags | kFuaFlag;
  if (!features.has_structured_replies) allowed_flags &= ~uint32_t{kDoNotFragmentFlag};
  if ((request.flags & ~allowed_flags) != 0) {
    return make_error(ErrorCode::invalid_argument, "{} rejected: flags={:#x} but allowed={:#x}",
                      rules.name, request.flags.value(), allowed_flags);
  }
  if (request.get_command() == Command::flush) {
    if (request.offset == 0 && request.length == 0) return {};
    return make_error(ErrorCode::invalid_argument,
                      "flush rejected: offset={} and length={} must be 0", request.offset.value(),
                      request.length.value());
  }
  if (request.get_command() == Command::block_status && !features.has_allocation_context &&
      features.bitmap_bases.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "block-status rejected: the client did not select base:allocation");
  }
  return validate_range(rules, request.offset, request.length, volume);
}

ErrorNumber to_error_number(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return ErrorNumber::invalid;
    case ErrorCode::no_space:
      return ErrorNumber::no_space;
    case ErrorCode::fenced:
    case ErrorCode::permission_denied:
      return ErrorNumber::permission;
    default:
      return ErrorNumber::io;
  }
}

}  // namespace evac::nbd
