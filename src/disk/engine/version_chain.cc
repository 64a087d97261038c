#include "disk/engine/version_chain.h"

#include <algorithm>

namespace evac::store {

const StoredVersion* find_version(std::span<const StoredVersion> chain, Layer limit) {
  const auto end = std::ranges::upper_bound(chain, limit, {}, &StoredVersion::layer);
  return end == chain.begin() ? nullptr : &*std::prev(end);
}

const StoredVersion* find_slot_owner(std::span<const StoredVersion> chain, uint32_t slot) {
  const auto owner = std::ranges::find_if(chain, [&](const StoredVersion& stored) {
    return stored.entry.has_slot() && stored.entry.slot == slot;
  });
  return owner == chain.end() ? nullptr : &*owner;
}

void insert_version(VersionChain& chain, const StoredVersion& added, Version replaced_version) {
  const Version version = added.entry.version;
  const auto replaced = std::ranges::remove_if(chain, [&](const StoredVersion& stored) {
    return stored.entry.version < version
               ? stored.layer >= added.layer
               : stored.entry.version <= std::max(version, replaced_version);
  });
  chain.erase(replaced.begin(), replaced.end());
  if (version == Version{}) return;
  const auto next = std::ranges::find_if(
      chain, [&](const StoredVersion& stored) { return stored.entry.version > version; });
  EVAC_CHECK(next == chain.end() || next->layer > added.layer);
  chain.insert(next, added);
}

void erase_unneeded_versions(VersionChain& chain, const VolumeLayers& layers,
                             Version kept_version) {
  size_t kept_count = 0;
  for (size_t position = 0; position < chain.size(); ++position) {
    if (position + 1 == chain.size() || chain[position].entry.version == kept_version ||
        layers.needs_record(chain[position].layer, chain[position + 1].layer)) {
      chain[kept_count++] = chain[position];
    }
  }
  chain.resize(kept_count);
}

void erase_leading_trims(VersionChain& chain, Version floor) {
  chain.erase(chain.begin(), std::ranges::find_if(chain, [&](const StoredVersion& stored) {
                return stored.entry.has_data() || stored.entry.version > floor;
              }));
}

std::vector<LayerChange> make_layer_changes(uint32_t index, const VersionChain& previous,
                                            const VersionChain& next) {
  std::span<const StoredVersion> erased = get_retained_versions(previous);
  std::span<const StoredVersion> added = get_retained_versions(next);
  std::vector<LayerChange> changes;
  bool is_in_run = false;
  while (!erased.empty() || !added.empty()) {
    if (!erased.empty() && !added.empty() && erased.front().is_same_record(added.front())) {
      erased = erased.subspan(1);
      added = added.subspan(1);
      is_in_run = false;
      continue;
    }
    if (!std::exchange(is_in_run, true)) changes.push_back({.index = index});
    LayerChange& change = changes.back();
    if (erased.empty() || (!added.empty() && added.front().layer < erased.front().layer)) {
      change.retained.push_back(LayerRecord::encode(added.front()));
      added = added.subspan(1);
    } else {
      if (change.end_erased_layer == Layer::base) change.first_erased_layer = erased.front().layer;
      change.end_erased_layer = Layer{std::to_underlying(erased.front().layer) + 1};
      erased = erased.subspan(1);
    }
  }
  if (changes.empty()) changes.push_back({.index = index});
  changes.back().head = encode_head(next);
  return changes;
}

}  // namespace evac::store
