# Errors during an outage of etcd flagged no disk

**Found by** an independent tester (a model) of the platform.

**Symptom.** 693 errors in 8 s counted as one interval, so the disk was never flagged. A pushed list whose only row was
a removed disk failed.

**Cause.** Intervals were counted by the leader's commits. A list of one score was taken for `disk set-risk`.

**Fix.** The server keeps its last four intervals with errors and reports them, and the leader replays those that the
map lacks. A request says whether it is a list.

**Test.** `DyingDiskTest.ErrorsWhileTheControllersAreDownFlagTheDisk` and `test_suspicion_outlasts_removal_and_restart`.

**Cost.** Tagged fields; up to four small records in each report of a disk that has had errors. CPU not measured.
