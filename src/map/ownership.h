#pragma once

#include "map/records.h"

/// The rules of "Ownership" in docs/protocol.md, as changes of a VolumeRecord.
namespace evac {

/// What a connection learned when it opened an ordinary volume.
struct OwnershipClaim {
  /// False if the open showed another owner than `client`, or `client` as fenced. The connection
  /// can then never write.
  bool permits_writes(const std::string& client) const {
    return !was_fenced && std::ranges::count(observed_fenced_owners, client) == 0 &&
           (observed_owner.empty() || observed_owner == client);
  }

  /// Unique, and above that of every earlier open.
  Generation generation = Generation::none;
  Generation observed_generation = Generation::none;
  std::string observed_owner;
  bool was_fenced = false;
  /// Set if the connection continues an earlier one; see compute_generation_limit.
  Generation generation_limit = Generation::none;
  /// Identify the host's cache and the open, if it has a limit.
  HostCacheId cache_id = HostCacheId::none;
  Uuid open_id;
  /// See find_uncompared_generation.
  Generation uncompared_generation = Generation::none;
  bool has_lost_provisional_reads = false;
  /// An open without controllers can lack the name of its client, and so `was_fenced`.
  std::vector<std::string> observed_fenced_owners;
};

/// Returns the lowest generation at which `volume` can change from now on. A host that starts to
/// cache the volume presents it at each reconnection.
Generation compute_generation_limit(const VolumeRecord& volume);

/// Makes `claim` permit writes only to a client that had every generation from its limit onwards.
/// Also sets its `uncompared_generation` and `has_lost_provisional_reads`.
void apply_generation_limit(OwnershipClaim& claim, const VolumeRecord& volume);

/// Makes `client` the owner at `claim.generation`. Repeating it changes nothing. A refusal is
/// ErrorCode::fenced.
Result<void> take_ownership(VolumeRecord& volume, const std::string& client,
                            const OwnershipClaim& claim);

/// Ends the writer of `generation`, but keeps the owner. Returns false if it has ended already.
/// `has_failed_write` means that a write of `generation` can still reach a replica, and
/// `has_unanswered_write` that a client does not know when one took effect.
bool close_writer(VolumeRecord& volume, Generation generation, bool has_failed_write,
                  bool has_unanswered_write);

/// Ends the writer of `generation`, which has never written, or else keeps it from starting.
void withdraw_claim(VolumeRecord& volume, Generation generation);

/// True if the owner's writer has closed, so that only its other connections keep the ownership.
bool is_release_pending(const VolumeRecord& volume);

/// Ends the ownership if its release is pending at `generation`.
void release_ownership(VolumeRecord& volume, Generation generation);

/// Fences the owner, if any, and every connection that was opened up to the map's `revision`.
void evict_owner(VolumeRecord& volume, Revision revision);

}  // namespace evac
