#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <expected>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "evac.h"

/// The C++23 interface of libevac; see docs/guide/library.md. Errors are returned, never thrown.
namespace evacstore {

struct Error {
  /// Never EVAC_OK.
  evac_status status = EVAC_INVALID_ARGUMENT;
  std::string message;
};

template <typename T>
using Result = std::expected<T, Error>;

/// Called exactly once, never from within the call that submitted the request. It may submit
/// further requests. It must not throw, block, or destroy the last handle (Client or Volume) of its
/// client. Blocking calls on its client fail with EVAC_INVALID_ARGUMENT.
using Completion = std::function<void(const Result<void>&)>;

struct ClientOptions {
  /// How long a request is retried while the cluster cannot serve it.
  std::chrono::milliseconds io_timeout{30000};
  /// False: the client has its own thread, which runs the completions, and all members of Client
  /// and Volume are thread-safe. True: it has no thread and makes progress only within `poll` and
  /// blocking calls, which saves two thread switches per request; the client and its volumes must
  /// then be used by one thread at a time.
  bool is_polled = false;
};

struct VolumeInfo {
  std::string name;
  uint64_t size_bytes = 0;
  bool is_shared = false;
};

class Executor;

/// A handle to an open volume. Copies refer to the same volume and keep its client alive.
///
/// A write succeeds when three replicas hold it durably. Each 64 KiB block is written atomically; a
/// failed write may or may not take effect. The caller's memory must stay valid, and that of a
/// write unchanged, until the request completes, and is not accessed afterwards. The destination of
/// a read has unspecified contents until the read has succeeded.
class Volume {
 public:
  /// The size at the time when the volume was opened.
  EVAC_API uint64_t get_size() const;
  /// A shared volume takes writes only in whole, aligned blocks.
  EVAC_API bool is_shared() const;

  EVAC_API Result<void> read(uint64_t offset, std::span<std::byte> destination) const;
  /// The first write to an ordinary volume takes its ownership, which ends once the owner has
  /// closed all its writable handles and connections to the volume; see docs/guide/ownership.md.
  EVAC_API Result<void> write(uint64_t offset, std::span<const std::byte> source) const;
  /// Whole blocks release their space.
  EVAC_API Result<void> write_zeroes(uint64_t offset, uint64_t length) const;

  /// These return at once. Requests that are in progress together can take effect in any order.
  EVAC_API void submit_read(uint64_t offset, std::span<std::byte> destination,
                            Completion completion) const;
  EVAC_API void submit_write(uint64_t offset, std::span<const std::byte> source,
                             Completion completion) const;
  EVAC_API void submit_write_zeroes(uint64_t offset, uint64_t length, Completion completion) const;

 private:
  friend class Client;
  struct State;

  explicit Volume(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

/// A handle to a connection to a cluster. All volumes opened through it and its copies are one
/// writer. Destroying the last handle (Client or Volume) waits for the submitted requests.
class Client {
 public:
  /// `cluster_path` is a local cluster directory or a client configuration file. The cluster is
  /// first contacted by the first request.
  EVAC_API static Result<Client> open(const std::string& cluster_path,
                                      const ClientOptions& options = {});

  EVAC_API Result<void> create_volume(const std::string& name, uint64_t size_bytes,
                                      bool is_shared = false) const;
  /// Sorted by name.
  EVAC_API Result<std::vector<VolumeInfo>> list_volumes() const;
  EVAC_API Result<void> grow_volume(const std::string& name, uint64_t size_bytes) const;
  /// Moves the volume to the trash. EVAC_FENCED while it has an owner, so close its handles first.
  EVAC_API Result<void> delete_volume(const std::string& name) const;
  EVAC_API Result<Volume> open_volume(const std::string& name) const;

  /// For a polled client: sends and receives until at least one completion has run or `timeout` has
  /// passed, and returns the number of completions that ran.
  EVAC_API Result<size_t> poll(std::chrono::nanoseconds timeout) const;

 private:
  explicit Client(std::shared_ptr<Executor> executor) : executor_(std::move(executor)) {}

  std::shared_ptr<Executor> executor_;
};

}  // namespace evacstore
