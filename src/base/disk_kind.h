#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

namespace evac {

enum class DiskKind : uint8_t { hdd = 0, ssd = 1 };

inline constexpr std::array kDiskKinds = {DiskKind::hdd, DiskKind::ssd};

/// The kind of disk that holds a volume. Absent for any kind.
using DiskClass = std::optional<DiskKind>;

constexpr std::string_view get_kind_name(DiskKind kind) {
  return kind == DiskKind::hdd ? "hdd" : "ssd";
}

constexpr DiskKind get_other_kind(DiskKind kind) {
  return kind == DiskKind::hdd ? DiskKind::ssd : DiskKind::hdd;
}

constexpr bool is_in_class(DiskKind kind, DiskClass disk_class) {
  return disk_class.value_or(kind) == kind;
}

/// One value for each DiskKind.
template <typename T>
struct ByKind {
  T& operator[](DiskKind kind) { return kind == DiskKind::hdd ? hdd : ssd; }
  const T& operator[](DiskKind kind) const { return kind == DiskKind::hdd ? hdd : ssd; }

  T hdd{};
  T ssd{};
};

}  // namespace evac
