#pragma once

#include <cstring>
#include <string>

#include "nbd/wire_format.h"

namespace evac::nbd {

template <typename Message>
std::string encode(const Message& message) {
  return {reinterpret_cast<const char*>(&message), sizeof message};
}

inline std::string encode_string(const std::string& text) {
  return encode(Uint32(text.size())) + text;
}

inline std::string encode_option(Option option, const std::string& data = {}) {
  return encode(OptionHeader{.option = std::to_underlying(option),
                             .length = static_cast<uint32_t>(data.size())}) +
         data;
}

inline std::string encode_export_option(Option option, const std::string& name) {
  return encode_option(option, encode_string(name) + encode(Uint16(0)));
}

inline std::string encode_request(Command command, uint64_t offset = 0, uint32_t length = 0,
                                  uint16_t flags = 0, uint64_t cookie = 7) {
  return encode(Request{.flags = flags,
                        .command = std::to_underlying(command),
                        .cookie = cookie,
                        .offset = offset,
                        .length = length});
}

/// Removes and returns the first `size` bytes of `bytes`.
inline std::string take_bytes(std::string& bytes, size_t size) {
  EVAC_CHECK(size <= bytes.size());
  std::string prefix = bytes.substr(0, size);
  bytes.erase(0, size);
  return prefix;
}

template <typename Message>
Message take_message(std::string& bytes) {
  Message message;
  std::memcpy(get_writable_bytes(message).data(), take_bytes(bytes, sizeof message).data(),
              sizeof message);
  return message;
}

}  // namespace evac::nbd
