#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"
#include "base/ids.h"

namespace evac::store {

/// The magic number at the start of a metadata page: "evacSUPR", "evacJRN4", "evacJEND",
/// "evacSLOT" or "evacFRAM".
enum class PageType : uint64_t {
  superblock = 0x5250555363617665,
  journal = 0x344e524a63617665,
  end_marker = 0x444e454a63617665,
  slot_header = 0x544f4c5363617665,
  frame_header = 0x4d41524663617665,
};

struct PagePrefix {
  PageType type{};
  /// CRC32C of the disk's uuid and the payload, so that pages of another disk are invalid.
  uint32_t checksum = 0;
  uint32_t payload_size = 0;
};

inline constexpr size_t kPagePayloadCapacity = kPageSize - sizeof(PagePrefix);

/// Returns one page that holds `payload`, padded with zeros.
Buffer build_page(PageType type, Uuid uuid, std::string_view payload);
PagePrefix get_page_prefix(const Buffer& page);
/// Returns the payload of the page at the start of `page`, if its type and checksum are valid.
std::optional<std::string_view> get_page_payload(const Buffer& page, PageType type, Uuid uuid);

template <typename T>
std::optional<T> decode_page(const Buffer& page, PageType type, Uuid uuid) {
  const std::optional<std::string_view> payload = get_page_payload(page, type, uuid);
  if (!payload) return std::nullopt;
  Result<T> value = decode_value<T>(*payload);
  if (!value) return std::nullopt;
  return std::move(*value);
}

bool is_all_zero(const Buffer& buffer);

}  // namespace evac::store
