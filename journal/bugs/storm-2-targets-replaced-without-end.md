# A storm replaced its healthy targets without end

**Found by** [the storm's check](../drain-acceptance-run.md), after the fixes of [storm-1](storm-1-last-source.md).

**Symptom.** Three extents with a member that hung for 7 s of every 20 had not moved after 19 minutes, and one had reached epoch 79.
They had evicted so many healthy disks that flagged ones became their targets. The copies slowed the other disks, whose extents then left them too.

| Cause | Fix | Test in `LastSourceTest` |
|---|---|---|
| After each hang, the waiting writes arrived at once on a disk that was busy with a critical copy. It was evicted as a bottleneck, which started the copy again on the next disk. | A busy disk is replaced only while two other members of `current` work, and no target has been replaced yet | `BusyMemberOfADegradedExtentIsNotReplaced` |
| Between two hangs, a drain took the member back, because it leaves one flagged copy for later. Each hang then chose a new substitute. | A drain or completion that has two new members keeps them, like a repair | `MembersThatPauseGetOneSubstituteEach`: 28 epochs before, at most 5 after |

Each test fails without its own fix.

**Cost.** Writes to a degraded extent wait for a saturated disk until the repair ends, unless it is slow; not measured. No format changes.
