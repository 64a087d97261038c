#include "map/volume_change_log.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace evac::volume_change_log_test {
namespace {

TEST(VolumeChangeLogTest, VisitsTheSameChangesAsAScanBeforeAndAfterItIsFull) {
  constexpr uint64_t kChangesPerRevision = 7;
  constexpr uint64_t kDiskCount = 200;
  Random random(1);
  const auto draw_disk = [&] {
    return DiskId{static_cast<uint32_t>(random.draw_below(kDiskCount))};
  };
  VolumeChangeLog log;
  // The index is the volume's id.
  std::vector<DiskBitset> changes;
  while (changes.size() < VolumeChangeLog::kCapacity + 1000) {
    DiskBitset members;
    for (uint64_t count = random.draw_below(20); count > 0; --count)
      members.insert_disk(draw_disk());
    const uint64_t latest_revision = 1 + changes.size() / kChangesPerRevision;
    log.add_change(Revision{latest_revision}, VolumeId{changes.size()}, members);
    changes.push_back(members);
    if (changes.size() % 13 != 0) continue;

    const uint64_t revision = random.draw_below(2) == 0
                                  ? random.draw_below(latest_revision / 16 + 1)
                                  : latest_revision - random.draw_below(latest_revision / 16 + 1);
    const std::array disks{draw_disk(), draw_disk()};
    const uint64_t first_index = revision * kChangesPerRevision;
    const bool is_complete = first_index + VolumeChangeLog::kCapacity >= changes.size();
    std::vector<VolumeId> expected;
    for (uint64_t index = changes.size(); is_complete && index-- > first_index;) {
      if (changes[index].contains(disks[0]) || changes[index].contains(disks[1])) {
        expected.push_back(VolumeId{index});
      }
    }
    std::vector<VolumeId> visited;
    const auto add_volume = [&](VolumeId volume) {
      visited.push_back(volume);
      return true;
    };
    ASSERT_EQ(log.visit_changes(disks, Revision{revision}, add_volume), is_complete);
    ASSERT_EQ(visited, expected);
  }
}

}  // namespace
}  // namespace evac::volume_change_log_test
