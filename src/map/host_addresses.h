#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/codec.h"

/// A host with several interfaces or translated addresses has a different name at each controller.
/// Its addresses let one controller recognize it as the owner, or as fenced, while the others are
/// down. No cache is identified by them.
namespace evac {

struct VolumeRecord;

struct HostAddress {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const HostAddress&) const = default;

  bool is_observed() const { return !controller.empty(); }

  /// The controller that sees the host as `name`. Empty for the source address of a route.
  std::string controller;
  /// Has the form of VolumeRecord::owner.
  std::string name;
  ReservedTag is_source;
  /// Of a source address, which several hosts can share; 0 if it is unknown.
  uint64_t machine_id = 0;
};

struct OwnerAddresses {
  std::string owner;
  std::vector<HostAddress> addresses;
};

/// True if the host that has `addresses` is the one that `volume` names `owner`.
bool is_same_host(const VolumeRecord& volume, const std::string& owner,
                  std::span<const HostAddress> addresses);

/// Stores `addresses` for the owner, and drops those of hosts that are neither it nor fenced.
void record_owner_addresses(VolumeRecord& volume, std::vector<HostAddress> addresses);

}  // namespace evac
