#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace evac {

class CertificateRegistry;

/// The subject of a verified certificate: its organizational unit, common name and descriptions.
struct PeerIdentity {
  std::string role;
  std::string name;
  /// The names of the volumes to which a client is restricted.
  std::vector<std::string> volumes;
  /// Unless it is empty, the holder also reaches every volume whose name starts with it.
  std::string volume_prefix;
  /// Of a provisioner: the most that the sizes of those volumes may add up to.
  uint64_t quota_bytes = 0;

  bool operator==(const PeerIdentity&) const = default;
};

/// A reliable byte stream. One read and one write may be pending at a time; both can be cancelled.
class Stream {
 public:
  virtual ~Stream() = default;

  /// Reads at least one byte. The end of the stream is ErrorCode::unavailable.
  virtual Task<Result<size_t>> read_some(std::span<const iovec> buffers) = 0;
  /// Lets the caller change the addresses in the `buffers` of a suspended read, until it suspends
  /// itself. The read can already have stored bytes at the old addresses.
  virtual void pause_read() {}
  /// Writes at least one byte.
  virtual Task<Result<size_t>> write_some(std::span<const iovec> buffers) = 0;
  /// Sends TLS's close_notify if the stream is encrypted. No write may be pending or follow.
  virtual Task<Result<void>> send_closure_alert() { co_return {}; }
  /// Absent unless the stream authenticates its peer.
  virtual std::optional<PeerIdentity> get_peer_identity() const { return std::nullopt; }
  /// The numeric address of the peer, without its port; empty if it is unknown.
  virtual std::string get_peer_host() const { return {}; }
  /// Marks what the stream sends, so that a network can serve other traffic first.
  virtual void mark_as_bulk() {}
  /// Keeps large transfers, too, on the calling thread.
  virtual void disable_workers() {}
};

Task<Result<void>> write_all(Stream& stream, std::span<const std::byte> bytes);

class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<std::unique_ptr<Stream>> accept() = 0;
};

/// Creates streams on the current runtime. An address has the form "host:port".
class Network {
 public:
  virtual ~Network() = default;

  /// Has no timeout of its own.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(std::string address) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address) = 0;
  /// The numeric address from which `connect` would reach `address`; empty if it is unknown.
  virtual Task<std::string> find_source_host(std::string /*address*/) { co_return ""; }
  /// Is the same for all processes of the host, also after its restart; 0 if it is unknown.
  virtual uint64_t get_machine_id() const { return 0; }
  /// Where a client records the revocations that it learns. Null if it need not learn any.
  virtual CertificateRegistry* get_client_registry() const { return nullptr; }
};

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

/// Parses "host:port" or "[ipv6]:port".
Result<HostPort> parse_address(std::string_view address);
std::string format_address(const HostPort& address);

}  // namespace evac
