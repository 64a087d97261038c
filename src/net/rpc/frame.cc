#include "net/rpc/frame.h"

#include "base/checksum.h"

namespace evac {
namespace {

constexpr uint32_t kMagic = 0x43415645;  // "EVAC"

struct FrameHeader {
  uint32_t magic;
  uint8_t version;
  FrameKind kind;
  uint16_t method;
  uint64_t call_id;
  uint32_t body_size;
  uint32_t payload_size;
  uint32_t body_checksum;
  uint32_t header_checksum;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderSize);

uint32_t compute_header_checksum(const FrameHeader& header) {
  return compute_crc32c(
      std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, header_checksum)));
}

Result<void> check_frame_size(size_t body_size, size_t payload_size,
                              size_t body_limit = kMaximumStateSize) {
  if (body_size <= body_limit && payload_size <= kMaximumPayloadSize) return {};
  return make_error(ErrorCode::invalid_argument,
                    "frame too large: body_size={} (limit {}) payload_size={} (limit {})",
                    body_size, body_limit, payload_size, kMaximumPayloadSize);
}

Result<void> validate_header(const FrameHeader& header, size_t body_limit) {
  if (header.magic != kMagic) {
    return make_error(ErrorCode::invalid_argument, "malformed frame: magic={:#x}, expected {:#x}",
                      header.magic, kMagic);
  }
  if (header.version != kWireFormatVersion) {
    // Earlier releases send their first frame as version 1, so that names no release.
    return make_error(
        ErrorCode::invalid_argument,
        "the peer runs {} release of evacstore: wire format version={}, expected {}; upgrade {}",
        header.version < kWireFormatVersion ? "an earlier" : "a later", header.version,
        kWireFormatVersion, header.version < kWireFormatVersion ? "the peer" : "this program");
  }
  if (header.header_checksum != compute_header_checksum(header)) {
    return make_error(ErrorCode::invalid_argument, "malformed frame: header checksum mismatch");
  }
  return check_frame_size(header.body_size, header.payload_size, body_limit);
}

}  // namespace

Task<Result<Frame>> read_frame(StreamReader& reader, PayloadAllocator allocate_payload,
                               BodySizeLimit get_body_limit) {
  FrameHeader header{};
  EVAC_CO_TRY(co_await reader.read_exact(std::as_writable_bytes(std::span(&header, 1))));
  const size_t frame_size = size_t{header.body_size} + header.payload_size;
  EVAC_CO_TRY(validate_header(
      header, get_body_limit ? get_body_limit(header.method, frame_size) : kMaximumStateSize));
  Frame frame{.kind = header.kind, .method = header.method, .call_id = header.call_id};
  // The body grows as it arrives, so a header alone cannot commit the maximum size.
  while (frame.body.size() < header.body_size) {
    const size_t offset = frame.body.size();
    frame.body.resize(std::min<size_t>(header.body_size, 2 * offset + kBlockSize));
    const auto rest =
        reader.read_buffered(std::as_writable_bytes(std::span(frame.body).subspan(offset)));
    if (!rest.empty()) EVAC_CO_TRY(co_await reader.read_exact(rest));
  }
  if (header.body_checksum != compute_crc32c(to_bytes(frame.body))) {
    co_return make_error(ErrorCode::invalid_argument, "malformed frame: body checksum mismatch");
  }
  if (header.payload_size > 0) {
    frame.payload = allocate_payload ? allocate_payload(header.call_id, header.payload_size)
                                     : Buffer::allocate(header.payload_size);
    EVAC_CO_TRY(co_await reader.read_exact(frame.payload.get_span()));
  }
  co_return frame;
}

size_t get_payload_size(const Encoder& message) {
  size_t size = 0;
  for (const Buffer& buffer : message.payload) size += buffer.size();
  return size;
}

Result<void> check_message_size(const Encoder& message) {
  return check_frame_size(message.body.size() + message.tagged_fields.size(),
                          get_payload_size(message));
}

void write_frame(StreamWriter& writer, FrameKind kind, uint16_t method, uint64_t call_id,
                 Encoder&& message) {
  message.body += message.tagged_fields;
  FrameHeader header{.magic = kMagic,
                     .version = kWireFormatVersion,
                     .kind = kind,
                     .method = method,
                     .call_id = call_id,
                     .body_size = static_cast<uint32_t>(message.body.size()),
                     .payload_size = static_cast<uint32_t>(get_payload_size(message)),
                     .body_checksum = compute_crc32c(to_bytes(message.body))};
  header.header_checksum = compute_header_checksum(header);
  writer.append_copy(std::as_bytes(std::span(&header, 1)));
  writer.append_copy(to_bytes(message.body));
  for (Buffer& buffer : message.payload) writer.append_buffer(std::move(buffer));
}

}  // namespace evac
