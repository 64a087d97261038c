#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "runtime/signal.h"

namespace evac {

struct AllocationRange {
  uint64_t length = 0;
  /// The range occupies no space and reads as zeros.
  bool is_hole = false;
};

/// How a block differs from an earlier snapshot: not at all, possibly, or by a trim.
enum class BlockChange : uint8_t { none, data, zeros };

struct ChangeRun {
  uint64_t length = 0;
  BlockChange change = BlockChange::none;
};

/// Keeps the writes that a remote peer has abandoned from following its later ones.
struct WriteGate {
  explicit operator bool() const { return hold_abandoned_write != nullptr; }
  Task<void> operator()() const { return hold_abandoned_write(); }

  /// Awaited right before each block is written. It never completes if the request was abandoned.
  std::function<Task<void>()> hold_abandoned_write;
  /// Optional. Returns true if the peer still had its connection open at some time after the call.
  /// Only then does its session supersede a later session of the same client, and only then is a
  /// request to a shared volume sent, after the reservation of its versions.
  std::function<Task<bool>()> probe_peer;
  /// Optional. Makes the end of the connection visible if unread requests can hide it. Completes
  /// soon, unless the connection has ended.
  std::function<Task<void>()> detect_closed_peer;
};

/// An open volume, used on the thread of its VolumeClient. Any number of requests may be in
/// progress. Redirects and retry hints are handled internally. A request outside the volume is
/// ErrorCode::invalid_argument. A cancelled or failed write may or may not take effect.
class Volume {
 public:
  virtual ~Volume() = default;

  virtual uint64_t get_size() const = 0;
  /// A shared volume takes writes only in whole, aligned blocks.
  virtual bool is_shared() const = 0;
  /// If true, writes are ErrorCode::permission_denied.
  virtual bool is_read_only() const = 0;
  /// Returns the extent of the byte at `offset`, or nothing if the volume has no extents.
  virtual std::optional<uint32_t> find_extent_index(uint64_t /*offset*/) const { return {}; }
  /// Precondition: no write is in progress. The former gate is not used afterwards.
  virtual void set_write_gate(WriteGate gate) = 0;
  /// Waits for the writes in progress, and refuses later ones. Once all of a session's handles are
  /// closed, it no longer owns the volume. A handle that is only destroyed releases nothing.
  virtual Task<void> close() = 0;
  /// Fails once a handle with an exported token has lost its activation. Its peer must get no
  /// further error reply: it reconnects with the token, and repeats its requests.
  virtual Result<void> get_connection_status() const { return {}; }
  /// Completes once `get_connection_status` fails.
  virtual Task<void> wait_for_disconnection() { co_await sleep_until(TimePoint::max()); }

  /// True if requests can wait for a limit of the volume.
  virtual bool has_limit() const { return false; }
  /// Waits for the limits in place of the next read or write of `byte_count`.
  virtual Task<void> prepay_request(uint64_t /*byte_count*/) { co_return; }

  /// Returns the bytes as consecutive chunks of at most kBlockSize.
  virtual Task<Result<std::vector<Buffer>>> read(uint64_t offset, size_t length) = 0;
  /// Like `read` of `destination.size()` bytes, but a chunk can be a view of its own part of
  /// `destination`, which saves a copy. The other parts have unspecified contents. `destination` is
  /// not accessed after completion or cancellation.
  virtual Task<Result<std::vector<Buffer>>> read_in_place(uint64_t offset,
                                                          std::span<std::byte> destination) {
    return read(offset, destination.size());
  }
  /// Completes when three replicas hold the data durably. Each block is written atomically. The
  /// first write to an ordinary volume takes its ownership. If that is refused or has ended, writes
  /// are ErrorCode::fenced. `data` stays referenced, and must not be
  /// modified, until the last copy of the Buffer is destroyed, which can be after completion.
  virtual Task<Result<void>> write(uint64_t offset, Buffer data) = 0;
  /// Like a write of zeros, but whole blocks release their space. Also implements trim.
  virtual Task<Result<void>> write_zeroes(uint64_t offset, uint64_t length) = 0;
  /// Does what the first write needs. On an ordinary volume, no write probes the peer afterwards.
  virtual Task<Result<void>> acquire_writer() { return write_zeroes(0, 0); }
  /// With an exported token, succeeds once no failed write of that token can change a block that
  /// the destination of a live migration reads afterwards. Acknowledged writes need no such call.
  virtual Task<Result<void>> fence_failed_writes() { co_return {}; }
  /// Describes a non-empty prefix of the range.
  virtual Task<Result<std::vector<AllocationRange>>> get_allocation(uint64_t offset,
                                                                    uint64_t length) = 0;
  /// Compares a non-empty prefix of the range with the volume's earlier snapshot `base`.
  virtual Task<Result<std::vector<ChangeRun>>> get_changes(Uuid base, uint64_t /*offset*/,
                                                           uint64_t /*length*/) {
    co_return make_error(ErrorCode::not_found, "the snapshot uuid={} does not exist", base);
  }
};

}  // namespace evac
