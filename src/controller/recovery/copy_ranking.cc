#include "controller/recovery/copy_ranking.h"

namespace evac {
namespace {

/// Above every revision.
constexpr uint64_t kPreferredRank = uint64_t{1} << 62U;

bool is_purge(const RecordCopy& copy) {
  if (!copy.key.starts_with(kVolumePrefix)) return copy.key.starts_with(kPurgePrefix);
  const Result<VolumeRecord> volume = decode_record<VolumeRecord>(copy.value);
  return volume && volume->state == VolumeState::deleting;
}

}  // namespace

CopyRanking::CopyRanking(std::span<const Source> sources) {
  std::set<std::string_view> lost_history_servers;
  Revision first_lost_revision{UINT64_MAX};
  for (const Source& source : sources) {
    if (!source.has_lost_history) continue;
    lost_history_servers.insert(source.server);
    first_lost_revision = std::min(first_lost_revision, source.revision);
  }
  if (lost_history_servers.empty()) return;
  std::set<std::string_view> diverged_servers;
  for (const Source& source : sources) {
    if (source.has_lost_history) continue;
    suspect_disks_.insert(source.disk);
    if (source.revision > first_lost_revision) diverged_servers.insert(source.server);
  }
  prefers_lost_history_ = lost_history_servers.size() >= diverged_servers.size();
}

Revision CopyRanking::rank_copy(Uuid disk, const RecordCopy& copy) const {
  if (suspect_disks_.empty() ||
      (suspect_disks_.contains(disk) && (prefers_lost_history_ || is_purge(copy)))) {
    return copy.revision;
  }
  return Revision{std::to_underlying(copy.revision) + kPreferredRank};
}

Revision CopyRanking::get_revision(Revision rank) {
  return Revision{std::to_underlying(rank) % kPreferredRank};
}

}  // namespace evac
