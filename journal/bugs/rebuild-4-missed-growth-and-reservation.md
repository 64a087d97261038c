# A growth or reservation that only absent disks recorded stayed undone

**Found by** an independent tester (a model) of the fixes of map recovery.

**How it showed.** After the disks had returned, the volume kept its former size, and 8 acknowledged blocks
got EINVAL. A reservation was lost likewise.

**Cause.** A returning disk kept its later record only for another name, trash state or fence.

**Fix.** It also keeps one with a larger size or a missed reservation, and the reconciliation merges it.

**Test.** `GrowthThatOnlyAbsentDisksRecordIsTakenIn`, `ReservationThatOnlyAbsentDisksRecordIsTakenIn` in
tests/simulation/incomplete_map_test.cc. Without the fix, they fail.

**Cost and limits.** A missed release of a reservation, or change of the owner without a fence, is not merged.

## A growth without data

**Found by** the seeded `SuccessiveRecoveryTest` (seeds 55, 184 and 268), in simulation only.

If the returning disks held only the new extents, and those were empty, they freed them with the volume's record, and the
growth stayed undone. They now report the recorded size, in one more tagged field, and keep the extents until the next
reconciliation.
