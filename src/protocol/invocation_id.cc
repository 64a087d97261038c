#include "protocol/invocation_id.h"

namespace evac {
namespace {

constexpr uint64_t kInvocationFieldIndex = 65535;

}  // namespace

void append_invocation_id(Encoder& request, uint64_t invocation_id) {
  const std::string bytes(to_text(std::as_bytes(std::span(&invocation_id, 1))));
  request.add_tagged_field(0, kInvocationFieldIndex, bytes);
}

uint64_t take_invocation_id(std::string_view& body) {
  uint64_t invocation_id = 0;
  Encoder encoder;
  append_invocation_id(encoder, invocation_id);
  const size_t field_size = encoder.tagged_fields.size();
  const std::string tag = encoder.tagged_fields.substr(0, field_size - sizeof invocation_id);
  if (body.size() < field_size) return 0;
  const std::string_view field = body.substr(body.size() - field_size);
  if (!field.starts_with(tag)) return 0;
  std::memcpy(&invocation_id, &field[tag.size()], sizeof invocation_id);
  body.remove_suffix(field_size);
  return invocation_id;
}

}  // namespace evac
