# A corrupt unacknowledged write was never repaired, and erased the last intact copy

**Found by** an independent tester (a model) of the disk engine.

**Symptom.** A salvage indexed a torn write. The extent stayed at two copies. After a second disk had died
and the third had restarted, that one replaced its intact block with a lost block.

**Cause.** Write-if-newer cannot lower a version. And an unverified replica cannot prove that the corrupt
version was never saved, so it adopted that version and freed its slot.

**Fix.**

1. A corrupt version above the read floor is atomically replaced with the floor's version. The replica may
   have acknowledged it to a writer or reader that is still running, so it then acts as if restarted:
   it is unverified, and announces a revision that voids its earlier answers.
2. A lost block replaces a stored block only after `evac disk accept-loss`.

**Rejected on paper.** Erasing the block and copying it as usual: zeros at a version floor outrank older data.

**Tests.** `LastCopyTest.Reverts*` and `ReplacesIntactBlockWithLostBlockOnlyForOperator`; all fail
without the fix. The rule is not in the Spin model.

**Cost.** Disk format 3 permits a `put` of zeros at version 0, so a first write is reverted only after the
switch. A replica that keeps a block by rule 2 stays unverified; beside a failed disk, its extent then
waits for the operator or for an overwrite.
