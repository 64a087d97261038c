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

**Cost.** A new mirror copies the source's locked and longer-lived history before its newest snapshot, and needs the space for it. Snapshots that 0.4 has skipped are not fetched afterwards, nor is one that is locked after a later one was pulled.
