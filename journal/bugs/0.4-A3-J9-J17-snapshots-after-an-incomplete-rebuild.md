# Snapshots could read wrong blocks after an incomplete rebuild

**Found by** an audit (a model) of the manual and the journal of release 0.4, as A3, J9 and J17. The cases below come from reading the code, and the tests show them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A snapshot reads the blocks of replaced disks. | Two holders confirmed an extent although they had been absent since before the snapshot, which another disk recorded. | They are no witnesses, so the extent is unconfirmed while three servers are absent. | `SnapshotEvidenceTest.HoldersThatMissed*` |
| A missed snapshot returns, and does the same. | Its record came back before the holders of its writes. | It is unproven until fewer than three servers are absent: its reads fail, and a diff from it lists every block. | `SnapshotEvidenceTest.MissedSnapshot*` |
| A snapshot whose deletion was missed reads reclaimed versions (J17). | A completion confirmed the extents before it committed the volume's record. | It commits a change of the layers first, and repeats. | `MissedSnapshotTest.MissedDeletionPrecedes*` |

The audit also proposed to make the next backup and pull full. That is not needed once each snapshot is either right or unreadable: an increment is the difference of two snapshots, and an
accepted loss already counts as a change of its extents.

**What no design avoids.** A new snapshot has what the volume reads. If the present disks know nothing of the absent ones, or the operator lets a writer use outdated extents, that is the older state.
The extent gets two histories when the others return, and its snapshots then fail.

**Cost.** With three absent servers, more extents of volumes with snapshots are unconfirmed. If three never return, a missed snapshot stays `damaged`.

**A late holder.** After the rebuild the holders store the rebuilt record, so their absence no longer showed, and a further outdated holder that returned confirmed the extent.
Counting no witness of such an extent closed that, but [lost intact snapshots](0.4-fixes2-1-2-3-regressions-of-unknown-limits.md), and was undone. Each disk now stores, with its mark of the unconfirmed extent, which layers its former record
had sealed (`LateHolderTest`). Snapshots since the rebuild do not count, because the extent has had no write.
