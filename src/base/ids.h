#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace evac {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;
inline constexpr size_t kBlockSize = 64 * kKiB;

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return dividend / divisor + (dividend % divisor != 0 ? 1 : 0);
}

/// Disk and volume ids start at 1 and are never reused.
enum class DiskId : uint32_t { none = 0 };
enum class VolumeId : uint32_t { none = 0 };
/// Number of changes to one extent's map entry. A new entry has `Epoch::first`.
enum class Epoch : uint64_t { none = 0, first = 1 };
/// Position in the history of the whole map. Every commit has a higher revision than the last.
enum class Revision : uint64_t { none = 0 };
/// Identifies a writer of an ordinary volume. A higher generation fences all lower ones.
enum class Generation : uint64_t { none = 0 };

/// A random identifier of a cluster or a physical disk.
struct Uuid {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Uuid&) const = default;
};

struct ExtentId {
  VolumeId volume = VolumeId::none;
  uint32_t index = 0;

  auto operator<=>(const ExtentId&) const = default;
};

/// Customization point of boost::hash.
inline size_t hash_value(ExtentId extent) {
  return (static_cast<size_t>(extent.volume) << 32U) | extent.index;
}

/// Totally orders the writes of one block. Zero means that the block was never written.
/// Ordinary volume: (attach generation, write counter). Shared volume: (hybrid clock, client id).
struct Version {
  uint64_t major = 0;
  uint64_t minor = 0;

  auto operator<=>(const Version&) const = default;
};

/// The hybrid clock is a multiple of this many nanoseconds, whose low bits a disk need not store.
inline constexpr uint64_t kSharedClockStep = 4096;

/// Parses the printed form of a DiskId, such as "disk-17".
Result<DiskId> parse_disk_id(std::string_view text);

// Customization points of fmt.
inline auto format_as(VolumeId value) { return std::to_underlying(value); }
inline auto format_as(Epoch value) { return std::to_underlying(value); }
inline auto format_as(Revision value) { return std::to_underlying(value); }
inline auto format_as(Generation value) { return std::to_underlying(value); }

/// Base of the fmt formatters that take no format specification.
struct PlainFormatter {
  constexpr auto parse(fmt::format_parse_context& context) { return context.begin(); }
};

}  // namespace evac

template <>
struct fmt::formatter<evac::DiskId> : evac::PlainFormatter {
  auto format(evac::DiskId disk, format_context& context) const {
    return fmt::format_to(context.out(), "disk-{}", std::to_underlying(disk));
  }
};

template <>
struct fmt::formatter<evac::Uuid> : evac::PlainFormatter {
  auto format(evac::Uuid uuid, format_context& context) const {
    return fmt::format_to(context.out(), "{:016x}{:016x}", uuid.high, uuid.low);
  }
};

template <>
struct fmt::formatter<evac::ExtentId> : evac::PlainFormatter {
  auto format(evac::ExtentId extent, format_context& context) const {
    return fmt::format_to(context.out(), "{}/{}", extent.volume, extent.index);
  }
};

template <>
struct fmt::formatter<evac::Version> : evac::PlainFormatter {
  auto format(evac::Version version, format_context& context) const {
    return fmt::format_to(context.out(), "{}.{}", version.major, version.minor);
  }
};
