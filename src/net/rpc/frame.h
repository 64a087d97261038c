#pragma once

#include <functional>

#include "base/codec.h"
#include "base/ids.h"
#include "net/stream_reader.h"
#include "net/stream_writer.h"

namespace evac {

inline constexpr uint8_t kWireFormatVersion = 4;
inline constexpr size_t kFrameHeaderSize = 32;
/// The default limit of the body of a request.
inline constexpr size_t kMaximumBodySize = 64 * kMiB;
/// The limit of any body. The entries of one disk, its inventory and a restored backup each belong
/// to one revision of the map, so they are one message.
inline constexpr size_t kMaximumStateSize = kGiB;
inline constexpr size_t kMaximumPayloadSize = 16 * kMiB;
/// A request with this method carries the Uuid of the cluster for which all later requests of the
/// connection are meant, and gets no response.
inline constexpr uint16_t kBindClusterMethod = UINT16_MAX - 1;
/// A request with one of these methods can wait for long, and causes neither keepalives nor pings.
/// Only another call on its connection detects that the server is silent.
constexpr bool is_long_poll(uint16_t method) { return method >= 60000 && method < 61000; }
/// A request with this method gets an empty response as soon as it has been read.
inline constexpr uint16_t kPingMethod = UINT16_MAX - 8;
/// The body of a request with this method is a ForwardingPrefix and the body of another request.
inline constexpr uint16_t kForwardMethod = UINT16_MAX - 9;

struct ForwardingPrefix {
  /// The position of the addressee in the RpcServerGroup of the receiver.
  uint16_t server_index = 0;
  uint16_t method = 0;
};

enum class FrameKind : uint8_t {
  request = 1,
  response = 2,
  /// The body is an Error. With call id 0 it concerns the connection, which is then closed.
  error = 3,
  /// Sent by a server after accepting, and while it is busy with the connection's requests.
  keepalive = 4,
};

struct Frame {
  FrameKind kind = FrameKind::keepalive;
  uint16_t method = 0;
  uint64_t call_id = 0;
  std::string body;
  /// Block data, page-aligned by default. The blocks' own checksums cover it; the frame's does not.
  Buffer payload;
  /// Set once a request has been decoded; see get_request_volume.
  VolumeId volume = VolumeId::none;
};

/// The body of a server's first keepalive.
struct Greeting {
  static constexpr size_t kPositionalFieldCount = 1;

  /// A client that does not know one of these bits must not use the server. None is defined.
  uint64_t required_features = 0;
  /// The server's position in its RpcServerGroup, and the size of that group.
  uint16_t server_index = 0;
  uint16_t server_count = 0;
};

/// Returns `size` bytes of memory for the payload of a frame with `call_id`.
using PayloadAllocator = std::function<Buffer(uint64_t call_id, size_t size)>;

/// Returns the largest body that a frame with `method` may have. `frame_size` is the sum of the
/// sizes of the body and the payload in its header, which has not been validated yet.
using BodySizeLimit = std::function<size_t(uint16_t method, size_t frame_size)>;

/// Reads and validates one frame. A malformed frame is ErrorCode::invalid_argument.
Task<Result<Frame>> read_frame(StreamReader& reader, PayloadAllocator allocate_payload = {},
                               BodySizeLimit get_body_limit = {});

size_t get_payload_size(const Encoder& message);
/// Fails with ErrorCode::invalid_argument if every receiver would refuse `message` for its size.
Result<void> check_message_size(const Encoder& message);

void write_frame(StreamWriter& writer, FrameKind kind, uint16_t method, uint64_t call_id,
                 Encoder&& message);

template <typename T>
Encoder encode_message(const T& message) {
  Encoder encoder;
  encoder.body.reserve(96);
  encoder.encode(message);
  return encoder;
}

/// Returns the volume in whose share of a connection `request` and its response are sent.
template <typename Request>
VolumeId get_request_volume(const Request& request) {
  if constexpr (requires { request.header.extent.volume; }) return request.header.extent.volume;
  return VolumeId::none;
}

}  // namespace evac
