#include "map/packed_page.h"

#include <gtest/gtest.h>

namespace evac::packed_page_test {
namespace {

constexpr ReplicaSet kDisks{DiskId{1}, DiskId{70000}, DiskId{131071}};
constexpr ReplicaSet kTarget{DiskId{1}, DiskId{2}, DiskId{70000}};

/// The first two are plain, and the others are just beyond that.
ExtentPage make_entries() {
  const ExtentEntry first{Epoch::first, kDisks};
  return {first,
          {Epoch{4095}, kDisks},
          {Epoch{4096}, kDisks},
          {Epoch{UINT64_MAX}, kDisks},
          {Epoch::first, {DiskId{1}, DiskId{2}, DiskId{131072}}},
          {.epoch = Epoch::first, .current = kDisks, .is_unconfirmed = true},
          {.epoch = Epoch::first, .current = kDisks, .origins = {EntryOrigin()}},
          first.start_transition(kTarget),
          first.start_transition(kTarget).cut_over(),
          first.omit_member(DiskId{1})};
}

TEST(PackedPageTest, ReturnsEveryEntryUnchanged) {
  const ExtentPage entries = make_entries();
  const PackedPage page(entries);
  EXPECT_EQ(page.decode_entries(), entries);
  for (uint32_t index = 0; index < entries.size(); ++index) {
    EXPECT_EQ(page.get_current_set(index), entries[index].current) << index;
    EXPECT_EQ(page.is_plain(index), index < 2) << index;
  }
  EXPECT_EQ(page.find_entry(entries.size()), nullptr);
}

TEST(PackedPageTest, ComparesEntriesWhateverPrecedesThemInThePage) {
  const ExtentPage entries = make_entries();
  const PackedPage page(entries);
  for (uint32_t changed_index = 0; changed_index < entries.size(); ++changed_index) {
    ExtentPage changed = entries;
    changed[changed_index] = entries[(changed_index + 1) % entries.size()];
    const PackedPage other(changed);
    for (uint32_t index = 0; index < kEntriesPerPage; ++index) {
      EXPECT_EQ(page.has_equal_entry(other, index),
                index != changed_index && index < entries.size());
    }
  }
}

}  // namespace
}  // namespace evac::packed_page_test
