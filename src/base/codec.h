#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/buffer.h"
#include "base/immortal.h"
#include "base/result.h"

/// The binary encoding of messages and records; see docs/reference/wire-format.md.
///
/// An aggregate is encoded as its fields in declaration order. To extend one, declare
/// `static constexpr size_t kPositionalFieldCount` as its present number of fields, and append the
/// new ones. Those are tagged with their index, follow the whole value, and are omitted while they
/// have their default value. They contain no Buffer.
///
/// A field of a stored record is never removed or reordered, because that changes the tags of the
/// later ones. Replace it with a Reserved or a ReservedTag. A record that groups its members in
/// another way lists them in their stored order with `static auto tie_fields(auto& record)`.
namespace evac {

static_assert(std::endian::native == std::endian::little);

inline std::span<const std::byte> to_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

inline std::string_view to_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// As the last field of an extended aggregate, holds the tagged fields that this version does not
/// know, so that they survive a rewrite.
struct UnknownFields {
  bool operator==(const UnknownFields&) const = default;

  /// The index and the encoding of each field.
  std::vector<std::pair<uint64_t, std::string>> fields;
};

/// Replaces a positional or tagged field of type `T` that is no longer written. It is encoded as
/// `T{}`, so a rewrite discards the stored value.
template <typename T>
struct Reserved {
  bool operator==(const Reserved&) const { return true; }

  /// The decoded value. Only migrations read it.
  T stored_value{};
};

/// Replaces a tagged field, of any type, that is no longer written or read.
struct ReservedTag {
  bool operator==(const ReservedTag&) const = default;
};

template <typename T>
std::string encode_value(const T& value);
template <typename T>
Result<T> decode_value(std::string_view body, Buffer payload = {});

namespace internal {

template <typename T>
inline constexpr size_t kPositionalFieldCount = SIZE_MAX;
template <typename T>
  requires requires { T::kPositionalFieldCount; }
inline constexpr size_t kPositionalFieldCount<T> = T::kPositionalFieldCount;

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool kIsInstance<Template<Args...>, Template> = true;

template <typename T>
concept FixedArray = requires(T value) { std::tuple_size<T>::value, value.begin(); };

template <typename T>
concept TiesFields = requires(T& value) { T::tie_fields(value); };

template <size_t kIndex, typename T>
const auto& get_field(const T& value) {
  if constexpr (TiesFields<T>) {
    return std::get<kIndex>(T::tie_fields(value));
  } else {
    return boost::pfr::get<kIndex>(value);
  }
}

/// Calls `visit` with each field of `value` and its index, in their stored order.
template <typename T, typename Visitor>
void for_each_field(T& value, Visitor visit) {
  if constexpr (TiesFields<T>) {
    const auto fields = T::tie_fields(value);
    [&]<size_t... kIndices>(std::index_sequence<kIndices...>) {
      (visit(std::get<kIndices>(fields), std::integral_constant<size_t, kIndices>()), ...);
    }(std::make_index_sequence<std::tuple_size_v<decltype(fields)>>());
  } else {
    boost::pfr::for_each_field(value, visit);
  }
}

}  // namespace internal

struct Encoder {
  template <typename T>
  void encode(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      encode(std::to_underlying(value));
    } else if constexpr (std::is_integral_v<T>) {
      auto rest = static_cast<uint64_t>(value);
      for (; rest >= 0x80; rest >>= 7U) body.push_back(static_cast<char>(rest | 0x80U));
      body.push_back(static_cast<char>(rest));
    } else if constexpr (std::is_floating_point_v<T>) {
      body.append(reinterpret_cast<const char*>(&value), sizeof value);
    } else if constexpr (internal::kIsInstance<T, std::chrono::duration>) {
      encode(value.count());
    } else if constexpr (internal::kIsInstance<T, std::chrono::time_point>) {
      encode(value.time_since_epoch());
    } else if constexpr (std::is_same_v<T, std::string>) {
      encode(value.size());
      body.append(value);
    } else if constexpr (std::is_same_v<T, Buffer>) {
      encode(value.size());
      if (!value.empty()) payload.push_back(value);
    } else if constexpr (internal::kIsInstance<T, std::optional>) {
      encode(value.has_value());
      if (value) encode(*value);
    } else if constexpr (internal::kIsInstance<T, std::vector> || internal::FixedArray<T>) {
      if constexpr (!internal::FixedArray<T>) encode(value.size());
      for (const auto& element : value) encode(element);
    } else if constexpr (internal::kIsInstance<T, Reserved>) {
      encode(T{}.stored_value);
    } else {
      encode_aggregate(value);
    }
  }

  template <typename T>
  void encode_aggregate(const T& value) {
    const uint64_t number = aggregate_count++;
    internal::for_each_field(value, [&]<typename Field>(const Field& field, auto position) {
      constexpr size_t kIndex = decltype(position)::value;
      if constexpr (kIndex < internal::kPositionalFieldCount<T>) {
        static_assert(!std::is_same_v<Field, ReservedTag>, "a positional field needs Reserved<T>");
        this->encode(field);
      } else if constexpr (std::is_same_v<Field, UnknownFields>) {
        for (const auto& [index, bytes] : field.fields) add_tagged_field(number, index, bytes);
      } else if constexpr (!std::is_same_v<Field, ReservedTag>) {
        const std::string& default_bytes = get_immortal(
            [] { return encode_value(internal::get_field<decltype(position)::value>(T{})); });
        const std::string bytes = encode_value(field);
        if (bytes != default_bytes) add_tagged_field(number, kIndex, bytes);
      }
    });
  }

  void add_tagged_field(uint64_t aggregate_number, uint64_t index, const std::string& bytes) {
    body.swap(tagged_fields);
    encode(aggregate_number);
    encode(index);
    encode(bytes);
    body.swap(tagged_fields);
  }

  /// The positional fields.
  std::string body;
  std::string tagged_fields;
  uint64_t aggregate_count = 0;
  /// The contents of Buffer fields, which are referenced instead of copied.
  std::vector<Buffer> payload;
};

/// Decodes untrusted bytes. After the first violation it is invalid and yields default values.
/// Enumerations are not range-checked.
class Decoder {
 public:
  explicit Decoder(std::string_view body, Buffer payload = {})
      : body_(body), payload_(std::move(payload)) {}

  /// True if every value was well-formed and the input was consumed exactly.
  bool is_complete() const { return is_valid_ && body_.empty() && payload_.empty(); }

  template <typename T>
  void decode(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read<std::underlying_type_t<T>>());
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t number = read_varint();
      value = static_cast<T>(number);
      is_valid_ &= static_cast<uint64_t>(value) == number;
    } else if constexpr (std::is_floating_point_v<T>) {
      const std::string_view bytes = take_bytes(sizeof value);
      if (is_valid_) std::memcpy(&value, bytes.data(), bytes.size());
    } else if constexpr (internal::kIsInstance<T, std::chrono::duration>) {
      value = T(read<typename T::rep>());
    } else if constexpr (internal::kIsInstance<T, std::chrono::time_point>) {
      value = T(read<typename T::duration>());
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = take_bytes(read_varint());
    } else if constexpr (std::is_same_v<T, Buffer>) {
      value = take_payload(read_varint());
    } else if constexpr (internal::kIsInstance<T, std::optional>) {
      value.reset();
      if (read<bool>()) value = read<typename T::value_type>();
    } else if constexpr (internal::kIsInstance<T, std::vector>) {
      const uint64_t count = read_varint();
      is_valid_ &= count <= body_.size();
      value.clear();
      // Bounded, because `count` is untrusted and an element can be larger than its encoding.
      value.reserve(std::min<uint64_t>(count, 32));
      while (is_valid_ && value.size() < count) value.push_back(read<typename T::value_type>());
    } else if constexpr (internal::FixedArray<T>) {
      for (auto& element : value) decode(element);
    } else if constexpr (internal::kIsInstance<T, Reserved>) {
      decode(value.stored_value);
    } else {
      internal::for_each_field(value, [&](auto& field, auto position) {
        if constexpr (decltype(position)::value < internal::kPositionalFieldCount<T>) {
          this->decode(field);
        }
      });
    }
  }

  /// Completes `value`, which `decode` has just read, by visiting its aggregates again.
  template <typename T>
  void decode_tagged_fields(T& value) {
    if (body_.empty()) return;
    if constexpr (internal::kIsInstance<T, std::optional>) {
      if (value) decode_tagged_fields(*value);
    } else if constexpr (internal::kIsInstance<T, std::vector> || internal::FixedArray<T>) {
      if constexpr (std::is_class_v<typename T::value_type>) {
        for (auto& element : value) decode_tagged_fields(element);
      }
    } else if constexpr (internal::kIsInstance<T, Reserved>) {
      decode_tagged_fields(value.stored_value);
    } else if constexpr (std::is_aggregate_v<T>) {
      const uint64_t number = aggregate_count_++;
      internal::for_each_field(value, [&](auto& field, auto position) {
        if constexpr (decltype(position)::value < internal::kPositionalFieldCount<T>) {
          this->decode_tagged_fields(field);
        }
      });
      while (is_valid_ && !body_.empty() && Decoder(body_).read_varint() == number) {
        read_varint();
        const uint64_t index = read_varint();
        assign_tagged_field(value, index, take_bytes(read_varint()));
      }
    }
  }

  template <typename T>
  T read() {
    T value{};
    decode(value);
    return value;
  }

 private:
  template <typename T>
  void assign_tagged_field(T& value, uint64_t index, std::string_view bytes) {
    is_valid_ &= index >= std::min(internal::kPositionalFieldCount<T>, boost::pfr::tuple_size_v<T>);
    if constexpr (internal::kPositionalFieldCount<T> != SIZE_MAX) {
      internal::for_each_field(value, [&]<typename Field>(Field& field, auto position) {
        if constexpr (std::is_same_v<Field, UnknownFields>) {
          if (index >= position) field.fields.emplace_back(index, bytes);
        } else if constexpr (decltype(position)::value >= internal::kPositionalFieldCount<T> &&
                             !std::is_same_v<Field, ReservedTag>) {
          if (index != position) return;
          Result<Field> decoded = decode_value<Field>(bytes);
          is_valid_ &= decoded.has_value();
          if (decoded) field = *std::move(decoded);
        }
      });
    }
  }

  uint64_t read_varint() {
    uint64_t number = 0;
    for (unsigned shift = 0; shift < 64 && !body_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(body_.front());
      body_.remove_prefix(1);
      if (shift == 63 && byte > 1) break;
      number |= static_cast<uint64_t>(byte & 0x7FU) << shift;
      if (byte < 0x80) return number;
    }
    is_valid_ = false;
    return 0;
  }

  std::string_view take_bytes(uint64_t size) {
    is_valid_ &= size <= body_.size();
    const std::string_view bytes = body_.substr(0, is_valid_ ? size : 0);
    body_.remove_prefix(bytes.size());
    return bytes;
  }

  Buffer take_payload(uint64_t size) {
    is_valid_ &= size <= payload_.size();
    if (!is_valid_ || size == 0) return {};
    Buffer bytes = payload_.slice(0, size);
    payload_ = payload_.slice(size, payload_.size() - size);
    return bytes;
  }

  std::string_view body_;
  Buffer payload_;
  uint64_t aggregate_count_ = 0;
  bool is_valid_ = true;
};

/// Encodes a value that has no Buffer field.
template <typename T>
std::string encode_value(const T& value) {
  Encoder encoder;
  encoder.encode(value);
  EVAC_CHECK(encoder.payload.empty());
  return std::move(encoder.body) + encoder.tagged_fields;
}

template <typename T>
Result<T> decode_value(std::string_view body, Buffer payload) {
  Decoder decoder(body, std::move(payload));
  T value = decoder.read<T>();
  decoder.decode_tagged_fields(value);
  if (!decoder.is_complete()) {
    return make_error(ErrorCode::corrupt, "malformed encoding: body_size={}", body.size());
  }
  return value;
}

}  // namespace evac
