#include "server/replica/served_versions.h"

#include <algorithm>

namespace evac {
namespace {

/// Below the default io_timeout, so that reads outlast a writer that ends during its undo.
constexpr Duration kWithholdingTime = 20s;
/// Twice the blocks that one client can have in flight.
constexpr size_t kMaximumUndoCount = 1024;

}  // namespace

Duration ServedVersions::withhold_versions(const Undo& undo) {
  std::erase_if(withheld_, [&](const WithheldVersions& versions) {
    return versions.expiry_time <= get_now() || versions.undo == undo;
  });
  if (highest_version_ >= undo.first_version || withheld_.size() >= kMaximumUndoCount) return {};
  withheld_.push_back({undo, get_now() + kWithholdingTime});
  return get_now() - start_time_;
}

Result<void> ServedVersions::check_blocks(std::span<const Block> blocks,
                                          Generation generation) const {
  for (const auto& [undo, expiry_time] : withheld_) {
    if (expiry_time <= get_now() || generation > undo.undo_version.get_generation()) continue;
    for (const Block& block : blocks) {
      if (block.index >= undo.first_index && block.index < undo.end_index &&
          block.version >= undo.first_version && block.version < undo.undo_version) {
        return make_error(ErrorCode::unavailable, "version={} of block index={} is being undone",
                          block.version, block.index);
      }
    }
  }
  return {};
}

void ServedVersions::record_blocks(std::span<const Block> blocks) {
  for (const Block& block : blocks) highest_version_ = std::max(highest_version_, block.version);
}

}  // namespace evac
