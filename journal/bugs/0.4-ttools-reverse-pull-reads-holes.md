# The pull of an earlier, larger snapshot read all its holes

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a failback, a locked snapshot of 1 TiB with 2 MiB of data kept the mirror busy for about three minutes.

**Cause.** The holes beyond the last snapshot's size were subtracted from the space that the pull needs, but copied as data.

**Fix.** They are listed as zeros, which the pull does not read.

**Test.** `PullPlanTest.HolesBeyondTheLaterSnapshotNeedNoSpace`.

**Cost.** None.
