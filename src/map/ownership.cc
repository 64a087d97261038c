#include "map/ownership.h"

#include "map/host_caches.h"

namespace evac {
namespace {

constexpr size_t kMaximumWithdrawnClaimCount = 16;

Result<void> check_claim(const VolumeRecord& volume, const std::string& client,
                         const OwnershipClaim& claim) {
  if (std::ranges::count(volume.fenced_owners, client) > 0) {
    return make_error(ErrorCode::fenced,
                      "write refused: {0} is fenced from volume '{1}'{2} until an operator runs "
                      "`evac volume unfence {1} {0}`",
                      client, volume.name,
                      volume.has_owner() ? fmt::format(" (owned by {})", volume.owner) : "");
  }
  if (volume.has_owner() && volume.owner != client) {
    return make_error(ErrorCode::fenced, "write refused: volume '{}' is owned by {}", volume.name,
                      volume.owner);
  }
  const bool is_superseded = claim.generation < volume.generation;
  const bool is_released =
      (claim.generation == volume.generation && !volume.former_owner.empty()) ||
      std::ranges::count(volume.withdrawn_claims, claim.generation) > 0;
  const bool is_latest_owner = (volume.owner == client || volume.former_owner == client) &&
                               volume.preceding_generation <= claim.observed_generation;
  const bool is_unchanged = claim.observed_generation == volume.generation;
  if (!is_superseded && !is_released && (is_latest_owner || is_unchanged) &&
      claim.permits_writes(client)) {
    return {};
  }
  return make_error(ErrorCode::fenced,
                    "write refused: volume '{}' was fenced or has had another writer since this "
                    "connection was opened; reconnect to write",
                    volume.name);
}

void record_unfinished_writer(VolumeRecord& volume) {
  volume.earlier_unfinished_generation =
      std::exchange(volume.unfinished_generation, volume.generation);
}

}  // namespace

Generation compute_generation_limit(const VolumeRecord& volume) {
  return Generation{std::to_underlying(volume.generation) + (volume.has_owner() ? 0 : 1)};
}

void apply_generation_limit(OwnershipClaim& claim, const VolumeRecord& volume) {
  const Generation limit = claim.generation_limit;
  claim.has_lost_provisional_reads =
      has_lost_provisional_reads(volume, claim.cache_id, claim.open_id);
  claim.uncompared_generation = find_uncompared_generation(volume, claim.cache_id, claim.open_id);
  if (claim.uncompared_generation != Generation::none) {
    // The host's reads have fenced the writers below its limit.
    claim.uncompared_generation = std::max(claim.uncompared_generation, limit);
  }
  if (limit == Generation::none || volume.generation < limit) return;
  claim.observed_owner = volume.has_owner() ? volume.owner : volume.former_owner;
  claim.was_fenced |= claim.observed_owner.empty() || volume.preceding_generation >= limit;
}

Result<void> take_ownership(VolumeRecord& volume, const std::string& client,
                            const OwnershipClaim& claim) {
  EVAC_TRY(check_claim(volume, client, claim));
  const bool has_no_writer = volume.generation == Generation::none || !volume.former_owner.empty();
  if (has_no_writer && volume.is_settled()) volume.settled_generation = claim.generation;
  if (!volume.has_owner() && volume.former_owner != client &&
      claim.generation > volume.generation) {
    volume.preceding_generation = volume.generation;
  }
  if (!has_no_writer && claim.generation > volume.generation) {
    if (volume.has_owner()) record_unfinished_writer(volume);
    volume.has_unconfirmed_fence = true;
  }
  std::erase_if(volume.withdrawn_claims,
                [&](Generation generation) { return generation < claim.generation; });
  volume.generation = claim.generation;
  volume.owner = client;
  volume.former_owner.clear();
  volume.challenge_count = 0;
  return {};
}

bool close_writer(VolumeRecord& volume, Generation generation, bool has_failed_write,
                  bool has_unanswered_write) {
  if (!volume.has_owner() || volume.generation != generation) return false;
  if (is_release_pending(volume)) return false;
  volume.former_owner = volume.owner;
  if (has_failed_write || has_unanswered_write) record_unfinished_writer(volume);
  if (has_failed_write) volume.generation = Generation{std::to_underlying(generation) + 1};
  return true;
}

void withdraw_claim(VolumeRecord& volume, Generation generation) {
  std::vector<Generation>& claims = volume.withdrawn_claims;
  close_writer(volume, generation, false, false);
  if (generation <= volume.generation || std::ranges::count(claims, generation) > 0) return;
  if (claims.size() >= kMaximumWithdrawnClaimCount) claims.erase(claims.begin());
  claims.push_back(generation);
}

bool is_release_pending(const VolumeRecord& volume) {
  return volume.has_owner() && volume.owner == volume.former_owner;
}

void release_ownership(VolumeRecord& volume, Generation generation) {
  if (is_release_pending(volume) && volume.generation == generation) volume.owner.clear();
}

void evict_owner(VolumeRecord& volume, Revision revision) {
  if (volume.has_owner()) {
    volume.fenced_owners.push_back(std::exchange(volume.owner, {}));
    volume.fence_revision = Revision{std::to_underlying(revision) + 1};
  }
  volume.former_owner.clear();
  volume.challenge_count = 0;
  volume.generation = Generation{std::to_underlying(revision) + 1};
}

}  // namespace evac
