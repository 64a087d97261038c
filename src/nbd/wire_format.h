#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <span>

#include "base/ids.h"

/// The messages of the NBD protocol (doc/proto.md of the NBD project). The structures consist of
/// unaligned big-endian integers, so their object representation is the wire format.
namespace evac::nbd {

using Uint16 = boost::endian::big_uint16_t;
using Uint32 = boost::endian::big_uint32_t;
using Uint64 = boost::endian::big_uint64_t;

template <typename Message>
std::span<const std::byte> get_bytes(const Message& message) {
  static_assert(alignof(Message) == 1 && std::is_trivially_copyable_v<Message>);
  return std::as_bytes(std::span(&message, 1));
}

template <typename Message>
std::span<std::byte> get_writable_bytes(Message& message) {
  static_assert(alignof(Message) == 1 && std::is_trivially_copyable_v<Message>);
  return std::as_writable_bytes(std::span(&message, 1));
}

/// Limit of the protocol for names and error messages.
inline constexpr size_t kMaximumStringSize = 4096;
/// Limit of this server for the length of a read or write.
inline constexpr uint32_t kMaximumPayloadSize = 32 * kMiB;

// Handshake phase.

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;

inline constexpr uint16_t kFixedNewstyleFlag = 1U << 0U;
inline constexpr uint16_t kNoZeroesFlag = 1U << 1U;

struct Greeting {
  Uint64 magic = kGreetingMagic;
  Uint64 option_magic = kOptionMagic;
  Uint16 flags = kFixedNewstyleFlag | kNoZeroesFlag;
};

enum class Option : uint32_t {
  export_name = 1,
  abort = 2,
  list = 3,
  start_tls = 5,
  info = 6,
  go = 7,
  structured_reply = 8,
  list_meta_context = 9,
  set_meta_context = 10,
};

struct OptionHeader {
  Uint64 magic = kOptionMagic;
  Uint32 option = 0;
  Uint32 length = 0;
};

enum class OptionReply : uint32_t {
  acknowledgement = 1,
  server = 2,
  info = 3,
  meta_context = 4,
  error_unsupported = 0x80000001,
  error_policy = 0x80000002,
  error_invalid = 0x80000003,
  error_tls_required = 0x80000005,
  error_unknown_export = 0x80000006,
  error_too_big = 0x80000009,
};

struct OptionReplyHeader {
  Uint64 magic = kOptionReplyMagic;
  Uint32 option = 0;
  Uint32 type = 0;
  Uint32 length = 0;
};

// Transmission flags.
inline constexpr uint16_t kHasFlags = 1U << 0U;
inline constexpr uint16_t kIsReadOnly = 1U << 1U;
inline constexpr uint16_t kSupportsFlush = 1U << 2U;
inline constexpr uint16_t kSupportsFua = 1U << 3U;
inline constexpr uint16_t kSupportsTrim = 1U << 5U;
inline constexpr uint16_t kSupportsWriteZeroes = 1U << 6U;
inline constexpr uint16_t kSupportsDoNotFragment = 1U << 7U;
inline constexpr uint16_t kSupportsMultipleConnections = 1U << 8U;
inline constexpr uint16_t kSupportsCache = 1U << 10U;

struct ExportDescription {
  Uint64 size = 0;
  Uint16 flags = 0;
};

struct ExportInfo {
  Uint16 type = 0;
  ExportDescription description;
};

struct BlockSizeInfo {
  Uint16 type = 3;
  Uint32 minimum = 0;
  Uint32 preferred = 0;
  Uint32 maximum = 0;
};

/// The id that this server gives to the metadata context "base:allocation".
inline constexpr uint32_t kAllocationContextId = 1;
/// The selected "qemu:dirty-bitmap:" contexts have consecutive ids from this one.
inline constexpr uint32_t kFirstBitmapContextId = 2;
inline constexpr uint32_t kDirtyState = 1;

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

enum class Command : uint16_t {
  read = 0,
  write = 1,
  disconnect = 2,
  flush = 3,
  trim = 4,
  cache = 5,
  write_zeroes = 6,
  block_status = 7,
};

// Command flags.
inline constexpr uint16_t kFuaFlag = 1U << 0U;
inline constexpr uint16_t kNoHoleFlag = 1U << 1U;
inline constexpr uint16_t kDoNotFragmentFlag = 1U << 2U;
inline constexpr uint16_t kRequestOneFlag = 1U << 3U;

struct Request {
  Command get_command() const { return Command{command.value()}; }

  Uint32 magic = kRequestMagic;
  Uint16 flags = 0;
  Uint16 command = 0;
  Uint64 cookie = 0;
  Uint64 offset = 0;
  Uint32 length = 0;
};

/// The protocol's own error numbers, which do not depend on the platform.
enum class ErrorNumber : uint32_t {
  permission = 1,
  io = 5,
  invalid = 22,
  no_space = 28,
};

struct SimpleReply {
  Uint32 magic = kSimpleReplyMagic;
  Uint32 error = 0;
  Uint64 cookie = 0;
};

enum class ChunkType : uint16_t { none = 0, offset_data = 1, block_status = 5, error = 0x8001 };

inline constexpr uint16_t kFinalChunkFlag = 1U << 0U;

struct ChunkHeader {
  Uint32 magic = kStructuredReplyMagic;
  Uint16 flags = kFinalChunkFlag;
  Uint16 type = 0;
  Uint64 cookie = 0;
  Uint32 length = 0;
};

struct ErrorChunk {
  Uint32 error = 0;
  Uint16 message_length = 0;
};

/// NBD_STATE_HOLE | NBD_STATE_ZERO.
inline constexpr uint32_t kZeroHoleState = 3;

struct BlockDescriptor {
  Uint32 length = 0;
  Uint32 state = 0;
};

}  // namespace evac::nbd
