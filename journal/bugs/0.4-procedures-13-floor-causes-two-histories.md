# A version floor caused two histories

**Found by** an independent tester (a model), on real processes.

**Symptom.** No client opens a volume between a rebuild from outdated servers and the return of the others. Its extent still had two histories, and needed `accept-loss`.

**Cause.** The outdated copies had trim records, so their floor rose by itself. A floor outranks the missed writes, so it counts as a writer.

**Fix.** The controllers raise no fence in a volume that can still take in missed writes, by the rule that also refuses its snapshots.

**Test.** `InterruptedMergeTest.FloorOfTheOutdatedCopiesCausesNoSecondHistory`. It sends the request itself, because a first version with a real trim also passed without the fix.

**Cost.** The trim records stay until the disks are reconciled or removed, or the volume has had a writer.
