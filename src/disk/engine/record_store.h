#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "runtime/task.h"

namespace evac {

/// Small key-value records in the journal of one disk.
///
/// Puts, erases and BlockStore::drop_extent become durable in the order of their calls, each one
/// atomically, within a second. They are not ordered with block writes.
class RecordStore {
 public:
  using Records = std::map<std::string, std::string, std::less<>>;
  static constexpr size_t kMaximumKeySize = 128;

  virtual ~RecordStore() = default;

  /// Includes the changes that are not durable yet.
  virtual const Records& list_records() const = 0;
  /// Does nothing if `key` already has `value`. Fails with ErrorCode::no_space above the capacity.
  /// Fails with ErrorCode::retry while the disk has format 1, or while more than the capacity is
  /// waiting for a commit.
  virtual Result<void> put_record(std::string key, std::string value) = 0;
  virtual void erase_record(std::string_view key) = 0;
  /// Completes when all earlier puts, erases and drops are durable.
  virtual Task<Result<void>> commit_records() = 0;
  /// A record takes its key, its value, and 20 bytes for each 320 bytes of the value.
  virtual uint64_t get_free_bytes() const = 0;
};

}  // namespace evac
