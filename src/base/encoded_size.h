#pragma once

#include <boost/pfr/tuple_size.hpp>
#include <limits>
#include <utility>

#include "base/codec.h"

namespace evac {

/// The number of the aggregate, the index and the length, which precede a tagged field.
inline constexpr size_t kMaximumTagSize = 15;

/// Returns an upper bound of the encoding of a `T`, without the elements of its strings and
/// vectors. The code that limits their number adds them.
template <typename T>
constexpr size_t get_fixed_size_bound() {
  if constexpr (std::is_enum_v<T>) {
    return get_fixed_size_bound<std::underlying_type_t<T>>();
  } else if constexpr (std::is_unsigned_v<T>) {
    return (std::numeric_limits<T>::digits + 6) / 7;
  } else if constexpr (std::is_same_v<T, std::string> || internal::kIsInstance<T, std::vector>) {
    return (std::numeric_limits<uint32_t>::digits + 6) / 7;
  } else if constexpr (internal::kIsInstance<T, std::optional>) {
    return 1 + get_fixed_size_bound<typename T::value_type>();
  } else {
    return []<size_t... kIndices>(std::index_sequence<kIndices...>) {
      return ((get_fixed_size_bound<boost::pfr::tuple_element_t<kIndices, T>>() +
               (kIndices < internal::kPositionalFieldCount<T> ? 0 : kMaximumTagSize)) +
              ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

}  // namespace evac
