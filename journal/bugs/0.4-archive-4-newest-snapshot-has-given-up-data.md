# Mirrors and backups took the data that a revert or promotion had given up (archive-4, backup-19)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** After a revert from ransomware, `before-revert-TIME` was the newest snapshot, so the secondary and the daily backup got the encrypted data. After a killed `promote --force`, `diverged-TIME` did the same.

**Cause.** The newest snapshot stood for the volume's state. A promotion corrected that in a second request, and a revert not at all.

**Fix.** A snapshot can be marked as superseded. The commit that ends a revert or promotes a volume marks the later snapshots, and takes or requests `reverted-TIME` or `promoted-TIME`.

| Option | Verdict, by reasoning |
|---|---|
| Only a snapshot at the end | Insufficient. `before-revert` would be pulled during a long revert, and a volume can be unable to take another snapshot. |
| Only the mark | Insufficient. The secondary would have to go back, and existing backup jobs and secondaries of 0.4 take the newest snapshot. |
| Both | Chosen |

**Test.** `test_newest_snapshot_after_a_revert_has_the_reverted_contents`, `test_killed_promotion_has_a_newest_snapshot_with_its_contents`, `PullPlanTest.Superseded*`.

**Cost.** A revert leaves one more snapshot, which expires after a day. The secondary stores the reverted blocks again.
