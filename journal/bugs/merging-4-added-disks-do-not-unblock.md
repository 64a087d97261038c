# Added disks did not replace restarted full ones (merging-4)

- **Found by** an independent tester (a model) of the latest fixes.
- **Symptom.** Two full disks restarted after many refused writes. `disk add` on every server changed nothing: `min_copies`
  stayed 1, and reads of the refused blocks hung.
- **Cause.** Such a replica stays unverified until its missing blocks fit. Only a client's write had a full member replaced.
- **Fix.** The replica sends the same request itself, so role `storage` may now call `replace_replica`.
- **Tests.** `FullReplicaTest.RestartedFullDisksAreReplacedWithAddedOnes` fails without the fix;
  `test_added_disks_replace_restarted_full_ones` runs the tester's case.
- **A gap of the first fix** (copies-4, found by an independent tester (a model) of it). The controller replaced all full members or
  none, so space on two servers repaired nothing. It now replaces a degraded copy alone.
  `RestartedFullDiskIsReplacedBesideFullMemberWithoutReplacement` fails without that.
- **Cost.** Up to ten requests a second from each such disk while no other has space. No format changes.
