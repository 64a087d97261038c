#include "controller/moves/move_candidates.h"

#include <bit>

#include "base/checksum.h"
#include "controller/admission.h"
#include "controller/moves/extent_condition.h"

namespace evac {
namespace {

constexpr size_t kCandidateStepsPerRound = 65536;

/// The extents of a disk that is only absent differ in urgency, by the state of their other copies.
bool can_sample_disk(const FleetDisk& disk) {
  const DiskRecord& record = disk.record;
  return record.is_lost() || (record.is_flagged() && record.is_online() && !record.is_slow);
}

}  // namespace

Task<bool> MoveCandidates::collect_extents(const Fleet& fleet, const MapState& state,
                                           std::vector<ExtentId>& extents) {
  std::vector<DiskId> disks;
  std::vector<DiskId> suspect_disks;
  size_t population_size = 0;
  for (const FleetDisk& disk : fleet.get_disks()) {
    const DiskId id = disk.record.id;
    if (needs_attention(disk)) {
      disks.push_back(id);
      if (can_sample_disk(disk)) population_size += state.get_disk_extents(id).size();
    } else if (fleet.get_domains().is_avoided(fleet.get_domains().get_batch(id))) {
      suspect_disks.push_back(id);
    }
  }
  const uint64_t stride = std::bit_ceil(divide_rounding_up(population_size, sample_size_));
  const uint32_t residue = stride > 1 ? sample_count_++ : 0;
  ExtentNumberSet visited;
  LoopSlicer slicer(kCandidateStepsPerRound);
  for (const DiskId disk : disks) {
    const DiskExtents all = state.get_disk_extents(disk);
    const uint64_t mask = can_sample_disk(fleet.get_disk(disk)) ? stride - 1 : 0;
    for (const uint32_t number : all.get_numbers()) {
      const bool is_second_copy = stride > 1 && !visited.insert_number(number);
      if (is_second_copy || ((mix_bits(number) + residue) & mask) == 0) {
        extents.push_back(all.get_extent(number));
      }
    }
    if (slicer.add_steps(all.size())) co_await yield_round();
  }
  if (stride == 1) co_return true;
  for (const DiskId disk : suspect_disks) {
    const DiskExtents all = state.get_disk_extents(disk);
    for (const uint32_t number : all.get_numbers()) {
      if (visited.contains(number)) extents.push_back(all.get_extent(number));
    }
    if (slicer.add_steps(all.size())) co_await yield_round();
  }
  co_return false;
}

}  // namespace evac
