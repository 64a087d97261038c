#pragma once

#include <string>

#include "base/codec.h"
#include "net/tls/record_cipher.h"

namespace evac {

/// Returns the next TLS 1.3 record of `cipher`. `text` includes the content type and the padding.
inline std::string seal_tls_record(RecordCipher& cipher, std::string text) {
  const size_t length = text.size() + std::tuple_size_v<AesGcm::Tag>;
  std::string record{23, 3, 3, static_cast<char>(length >> 8U), static_cast<char>(length)};
  AesGcm& message = cipher.start_record(to_bytes(record));
  message.transform_text(to_bytes(text), reinterpret_cast<std::byte*>(text.data()));
  return record.append(text).append(to_text(message.compute_tag()));
}

}  // namespace evac
