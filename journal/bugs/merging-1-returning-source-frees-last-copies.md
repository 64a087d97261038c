# A returning source freed the last intact copies

**Found by** an independent tester (a model) of the latest fixes. The attempt to fix
[durability-2](durability-2-blocked-move-loses-extent.md) caused it, and no release has it.

**Symptom.** Two disks died. The third misread 6 of 16 blocks for a while, was missing at one restart of its server,
and returned intact. It then freed its copy, and the 6 blocks were lost, although no operator had accepted a loss.

**Cause.** New members with lost blocks stood for sources that had become `failed` by themselves. The move cut over,
and a disk that is no member frees its copy.

**Fix.** That rule is reverted, so the failed sources stay members.

**Test.** `BlockedMoveTest.ReturningSourcesKeepTheirBlocks`. It replaces the three tests of the reverted rule.

**Cost.** durability-2 was open again, until [former holders](moves-1-returning-disk-frees-last-copy.md) made the rule safe.
