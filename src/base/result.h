#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <source_location>
#include <string>
#include <string_view>
#include <utility>

namespace evac {

/// The numeric values are part of the wire format.
enum class ErrorCode : uint8_t {
  invalid_argument = 0,
  not_found = 1,
  already_exists = 2,
  /// A newer writer has attached to the volume.
  fenced = 3,
  no_space = 4,
  /// Stored or received bytes fail validation.
  corrupt = 5,
  io_error = 6,
  /// The peer or disk cannot be reached. The outcome of the request is unknown.
  unavailable = 7,
  /// The peer is alive but cannot execute the request yet; the caller retries after a delay.
  retry = 8,
  /// The deadline passed. The outcome of the request is unknown.
  timeout = 9,
  /// A compare-and-swap or a precondition failed, and nothing changed.
  conflict = 10,
  permission_denied = 11,
  /// A controller sheds load; the caller tries another one, and retries with a long backoff.
  overloaded = 12,
};

/// True if repeating the request later can succeed.
constexpr bool is_transient(ErrorCode code) {
  return code == ErrorCode::unavailable || code == ErrorCode::retry || code == ErrorCode::timeout ||
         code == ErrorCode::overloaded;
}

struct Error {
  ErrorCode code = ErrorCode::invalid_argument;
  std::string message;
};

template <typename T>
using Result = std::expected<T, Error>;

template <typename... Args>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                  Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

/// Returns an error whose message is `operation` followed by the text of `error_number` (errno).
std::unexpected<Error> make_system_error(ErrorCode code, std::string_view operation,
                                         int error_number);

[[noreturn]] void abort_on_failed_check(const char* condition, std::source_location location);

}  // namespace evac

/// Aborts if an invariant is violated. Active in release builds.
#define EVAC_CHECK(...)   \
  ((__VA_ARGS__) ? void() \
                 : ::evac::abort_on_failed_check(#__VA_ARGS__, std::source_location::current()))

// NOLINTBEGIN(bugprone-macro-parentheses): `return_keyword` is a keyword, not an expression.
#define EVAC_TRY_WITH(return_keyword, ...)                                                    \
  ({                                                                                          \
    auto evac_try_result = (__VA_ARGS__);                                                     \
    if (!evac_try_result) return_keyword std::unexpected(std::move(evac_try_result).error()); \
    *std::move(evac_try_result);                                                              \
  })
// NOLINTEND(bugprone-macro-parentheses)

/// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define EVAC_TRY(...) EVAC_TRY_WITH(return, __VA_ARGS__)
/// EVAC_TRY for coroutines.
#define EVAC_CO_TRY(...) EVAC_TRY_WITH(co_return, __VA_ARGS__)
