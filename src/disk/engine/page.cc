#include "disk/engine/page.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"

namespace evac::store {
namespace {

uint32_t compute_page_checksum(Uuid uuid, std::string_view payload) {
  return compute_crc32c(to_bytes(payload), compute_crc32c(std::as_bytes(std::span(&uuid, 1))));
}

}  // namespace

Buffer build_page(PageType type, Uuid uuid, std::string_view payload) {
  EVAC_CHECK(payload.size() <= kPagePayloadCapacity);
  const PagePrefix prefix{type, compute_page_checksum(uuid, payload),
                          static_cast<uint32_t>(payload.size())};
  Buffer page = Buffer::allocate_zeroed(kPageSize);
  std::memcpy(page.data(), &prefix, sizeof prefix);
  std::ranges::copy(to_bytes(payload), page.data() + sizeof prefix);
  return page;
}

PagePrefix get_page_prefix(const Buffer& page) {
  PagePrefix prefix;
  std::memcpy(&prefix, page.data(), sizeof prefix);
  return prefix;
}

std::optional<std::string_view> get_page_payload(const Buffer& page, PageType type, Uuid uuid) {
  const PagePrefix prefix = get_page_prefix(page);
  if (prefix.type != type || prefix.payload_size > kPagePayloadCapacity) return std::nullopt;
  const std::string_view payload =
      to_text(page.get_span().subspan(sizeof prefix, prefix.payload_size));
  if (compute_page_checksum(uuid, payload) != prefix.checksum) return std::nullopt;
  return payload;
}

bool is_all_zero(const Buffer& buffer) {
  return buffer.empty() || (buffer.data()[0] == std::byte{0} &&
                            std::memcmp(buffer.data(), buffer.data() + 1, buffer.size() - 1) == 0);
}

}  // namespace evac::store
