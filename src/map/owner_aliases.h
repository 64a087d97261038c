#pragma once

#include <span>

#include "map/records.h"

/// A host with several interfaces has a different name at each controller. A volume's record keeps
/// them all, so that a controller recognizes the host while the others are down.
namespace evac {

/// Bounds the aliases of one owner.
inline constexpr size_t kMaximumAliasCount = 16;

/// True if the client that has `aliases` is `owner`, which is the owner or the former owner of
/// `volume`, or is fenced from it. A prediction or equal source addresses identify only a fenced
/// owner, because a private address can belong to several hosts.
bool is_alias_of(const VolumeRecord& volume, const std::string& owner,
                 std::span<const ClientAlias> aliases);

/// Stores `aliases` for the owner, and drops those of clients that are neither it nor fenced.
void record_owner_aliases(VolumeRecord& volume, std::vector<ClientAlias> aliases);

}  // namespace evac
