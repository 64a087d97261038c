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
inline constexpr uint32_t kMaximumExtentBlocks = 16 * kGiB / kBlockSize;

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return dividend / divisor + (dividend % divisor != 0 ? 1 : 0);
}

/// Disk ids start at 1 and are never reused.
enum class DiskId : uint32_t { none = 0 };
/// See map/volume_id.h.
enum class VolumeId : uint64_t { none = 0 };
/// Number of changes to one extent's map entry. A new entry has `Epoch::first`.
enum class Epoch : uint64_t { none = 0, first = 1 };
/// Position in the history of the whole map. Every commit has a higher revision than the last.
enum class Revision : uint64_t { none = 0 };
/// Identifies a writer of an ordinary volume. A higher generation fences all lower ones.
enum class Generation : uint64_t { none = 0 };
/// Orders the writes of a volume among its snapshots. A disk keeps one version of a block in each.
enum class Layer : uint64_t { base = 0 };
/// A read with this limit includes all layers. No write has this layer.
inline constexpr Layer kHeadLimit{UINT64_MAX};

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

enum class VersionKind : uint8_t {
  /// The block was never written.
  none,
  /// (generation, counter): a write to an ordinary volume.
  exclusive,
  /// (generation, map revision, round): above all versions of earlier generations, and below the
  /// writes of its own.
  ballot,
  /// (time in nanoseconds, client id): a write to a shared volume in formats 1 to 3.
  timestamp,
  /// (map revision, counter, issuer): a write to a shared volume. It exceeds every other kind.
  reserved,
};

/// Totally orders the writes of one block. The kind is encoded in `major` and `minor`, which only
/// code that stores or prints a version may access.
struct Version {
  static constexpr uint64_t kBallotRoundCount = uint64_t{1} << 11U;
  static constexpr uint64_t kIssuerCount = 8;

  static constexpr Version make_exclusive(Generation generation, uint64_t counter) {
    return {std::to_underlying(generation), counter};
  }
  /// Preconditions: `generation` is not none, and `round` is below kBallotRoundCount.
  static constexpr Version make_ballot(Generation generation, Revision revision, uint64_t round) {
    return {std::to_underlying(generation) - 1,
            kBallotBit | (std::to_underlying(revision) * kBallotRoundCount + round)};
  }
  /// Precondition: `issuer` is below kIssuerCount.
  static constexpr Version make_reserved(Revision revision, uint64_t counter, uint64_t issuer = 0) {
    return {kMinimumReservedMajor + std::to_underlying(revision), counter * kIssuerCount + issuer};
  }

  constexpr VersionKind get_kind() const {
    if (major >= kMinimumReservedMajor) return VersionKind::reserved;
    if (major >= kMinimumTimestampMajor) return VersionKind::timestamp;
    if (minor >= kBallotBit) return VersionKind::ballot;
    return major == 0 && minor == 0 ? VersionKind::none : VersionKind::exclusive;
  }
  constexpr bool is_shared() const { return get_kind() >= VersionKind::timestamp; }
  /// Returns the generation of an exclusive version or a ballot, and otherwise Generation::none.
  constexpr Generation get_generation() const {
    if (is_shared()) return Generation::none;
    return Generation{get_kind() == VersionKind::ballot ? major + 1 : major};
  }
  /// Returns the lowest version above this one.
  constexpr Version get_successor() const { return {major, minor + 1}; }
  /// Returns this reserved version with a counter that is higher by `step`, and with `issuer`.
  constexpr Version advance_counter(uint64_t step, uint64_t issuer = 0) const {
    return {major, (minor / kIssuerCount + step) * kIssuerCount + issuer};
  }

  auto operator<=>(const Version&) const = default;

  uint64_t major = 0;
  uint64_t minor = 0;

 private:
  static constexpr uint64_t kBallotBit = uint64_t{1} << 63U;
  /// A generation is a map revision, which a recovery raises to the time in microseconds.
  static constexpr uint64_t kMinimumTimestampMajor = uint64_t{1} << 56U;
  /// A clock shows less than 2^63 ns, and each later write has added at most 4,096 to a timestamp.
  static constexpr uint64_t kMinimumReservedMajor = uint64_t{3} << 62U;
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
inline auto format_as(Layer value) { return std::to_underlying(value); }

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
