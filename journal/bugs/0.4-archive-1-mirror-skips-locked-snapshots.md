# No locked snapshot reached the secondary (archive-1)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** With both policies of the backup guide, the secondary had 0 of 4 locked snapshots, and showed `idle`.

**Cause.** Both policies fire at one instant, and a pull took only the newest snapshot.

**Fix.** `plan_next_pull` selects the oldest missing snapshot that is locked or outlives a later one, and the next pull follows without a poll interval. The script now finds 4 of 4.

| Option | Verdict, by reasoning |
|---|---|
| Pull every snapshot | Rejected. A secondary that is behind would copy every intermediate state, and might never catch up. |
| Pull the newest first, and the locked ones afterwards | Rejected. The secondary would store the difference twice, once in each direction. |
| Also pull snapshots without an expiry | Rejected. Deletions do not reach the secondary, so it would keep them for ever. |
| Pull in order | Chosen |

Two cases would have broken the simple rule. A damaged locked snapshot can be neither read nor deleted, so it is skipped. A locked snapshot that is superseded, or of one member of a mirrored group,
must not be what a promotion returns to, so it is copied without becoming the last one.

**Test.** `test_every_locked_snapshot_reaches_the_secondary`, and `PullPlanTest` with 300 random histories.

**Cost.** A new mirror copies the source's locked and longer-lived history before its newest snapshot, and needs the space for it.

## A lock after a later pull

**Symptom.** `snapshot lock` had no effect on the secondary. A copy kept the lock that it had at its pull, and a skipped snapshot stayed missing.

**Cause.** Only a pull carried a lock, and the plan excluded every snapshot before the secondary's last one.

**Fix.** Each poll sends the locks that outlast those of the copies. A skipped one is copied like a superseded one, once no later snapshot is due, and the last snapshot is then restored.
The lock's calendar time identifies it: the two clusters' times drift apart, so a comparison of the remaining durations would commit at every poll.

**A regression (tfix-2).** An independent tester (a model) locked a snapshot that fitted on the secondary once, but not twice. The return to the last snapshot then failed, and with it every promotion.
The first version also took an earlier base, or none, and so rewrote the whole volume in each direction. Such a pull now has the last snapshot as its base, starts only from a complete secondary,
and is refused unless the disks have room for three times the difference. That is a check and no reservation, so other writers can still fill the cluster during the pull.

That change assumed that sizes ascend. After a failback the last snapshot can be the smaller one, and the same tester found zeros in the rest of the locked copy (tfix-7). The pull now reads that whole rest.

**Test.** `test_snapshots_that_are_locked_after_a_pull_reach_the_secondary`, `test_late_lock_that_does_not_fit_leaves_the_secondary_complete`, and `PullPlanTest`.

**Cost.** The secondary stores the difference to a skipped snapshot twice, and is partial during both copies. A controller of 0.4.0 ignores the locks until it is upgraded.
