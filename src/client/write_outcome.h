#pragma once

#include <variant>

#include "base/ids.h"
#include "runtime/task_scope.h"

/// A refusal tells its caller that no byte of the write ever takes effect; see "Refused writes" in
/// docs/design/takeover.md.
namespace evac {

inline bool is_refusal(ErrorCode code) {
  return code == ErrorCode::fenced || code == ErrorCode::permission_denied;
}

inline bool is_refusal(const Result<void>& result) {
  return !result && is_refusal(result.error().code);
}

/// Returns the error of a write that can take effect despite `cause`.
inline std::unexpected<Error> make_unknown_outcome(const Error& cause) {
  return make_error(ErrorCode::unavailable, "the write was interrupted, and can take effect: {}",
                    cause.message);
}

/// Replaces the ErrorCode::no_space of `cause`, which tells the caller that the data is not stored.
inline std::unexpected<Error> make_partial_refusal(const Error& cause) {
  return make_error(ErrorCode::io_error,
                    "only some replicas have refused the write, so it can take effect: {}",
                    cause.message);
}

/// The write is saved.
struct WriteAcknowledged {};
/// The write never takes effect.
struct WriteRejected {
  Error cause;
};
/// A replica can hold the write, or still receive it.
struct WriteOutcomeUnknown {
  Error cause;
  /// A disk was sent its data and has not refused it, so ErrorCode::no_space needs a discard.
  bool has_possible_holder = false;
};
using WriteOutcome = std::variant<WriteAcknowledged, WriteRejected, WriteOutcomeUnknown>;

/// Returns the result for the application, which is a refusal only if the write was rejected.
inline Result<void> convert_to_result(const WriteOutcome& outcome) {
  if (const auto* rejected = std::get_if<WriteRejected>(&outcome)) {
    return std::unexpected(rejected->cause);
  }
  const auto* unknown = std::get_if<WriteOutcomeUnknown>(&outcome);
  if (unknown == nullptr) return {};
  return is_refusal(unknown->cause.code) ? make_unknown_outcome(unknown->cause)
                                         : std::unexpected(unknown->cause);
}

/// Combines the results of the parts of one write, which is refused only if every part is.
class MultipartWrite {
 public:
  void add_part(const Result<void>& part) {
    can_take_effect_ |= !is_refusal(part);
    if (result_) result_ = part;
  }
  Result<void> get_result() const {
    if (can_take_effect_ && is_refusal(result_)) return make_unknown_outcome(result_.error());
    return result_;
  }

 private:
  Result<void> result_;
  bool can_take_effect_ = false;
};

/// Like run_concurrently, but returns the combined result of the parts that were started.
template <typename Function>
Task<Result<void>> run_write_parts(size_t count, size_t concurrency, Function write_part) {
  if (count == 1) co_return co_await write_part(size_t{0});
  MultipartWrite outcome;
  std::ignore =
      co_await run_concurrently(count, concurrency, [&](size_t index) -> Task<Result<void>> {
        const Result<void> part = co_await write_part(index);
        outcome.add_part(part);
        co_return part;
      });
  co_return outcome.get_result();
}

}  // namespace evac
