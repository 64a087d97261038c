# `evac fsck` fails on a full cluster after refused writes (space-5, open)

**Found by** an independent tester (a model) of ownership, as a lead from a random load on a full cluster; traced by a developer (a model).

**Symptom.** `evac fsck` exits 1 with "has only 2 copies", while `evac status` reports `min_copies` 3.

**Cause.** Two members had stored a write that the third refused, and that disk's repair reserve was
[used up](requests-1-refused-writes-fill-reserve.md). In 14 runs of 60 s with kills, partitions, write errors and drains, the latest write to
every such block had failed. No read returned a wrong value. After a trim of half of the thin volume (10 runs) or three added disks (4 runs),
`health` was `ok` within 16 s. `fsck` was then clean, except in one run in which rebalancing had not ended.

**Not fixed.** Options, on paper:

| Option | Flaw |
|---|---|
| Pass a block that a verified member lacks, because it was never acknowledged | `fsck` would no longer detect a bug that acknowledges two copies |
| After a refusal, send new blocks to the full member first | Leaves the writes that were in flight at the first refusal, and adds a round trip to the overwrites of a full disk. It would only make this bug, [record-3](record-3-trim-gets-enospc-after-refused-write.md), requests-1 and [engine-8](engine-8-refused-writes-block-verification.md) rarer. |

**Test.** `FullReplicaTest.CheckPassesAfterRefusedWritesThatExceedTheReserve` expects the failure, and a clean check after a trim.
