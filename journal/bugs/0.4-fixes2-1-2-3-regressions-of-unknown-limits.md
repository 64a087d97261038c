# Three regressions of the fixes for missed snapshots

**Found by** an independent tester (a model), on real processes, in the fixes of [snapshots-14](0.4-snapshots-14-incomplete-rebuild-drops-snapshot.md) and [A3](0.4-A3-J9-J17-snapshots-after-an-incomplete-rebuild.md). No release had them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A locked snapshot that two absent members stored was dropped after a repair or a growth. | New members stored the rebuilt record, which ended the unknown limits. | Such a rebuild marks the missing disks as unreconciled, also if they are in only two servers. | `MissedSnapshotTest.SnapshotOfTwoAbsentMembers*` |
| Beside three destroyed servers, an extent with three intact members needed `accept-loss`, which damaged its snapshots. | A once unconfirmed extent of a volume with snapshots had no witnesses. | That rule is undone. | `LateMemberTest` |
| An interrupted clone could not be repeated. | A raised head layer counted as a former snapshot. | The client looks at the snapshots themselves. | `MissedSnapshotTest.InterruptedClone*` |

**Cost.** Two disks that such a rebuild has missed keep the unknown limits until `map reconcile` or their removal. Undoing the second rule reopens a part of A3.
