# An accepted salvage undid trims in snapshots

**Found by** a fault test on real processes.

**Symptom.** All three members of an extent lost their journals. After `evac disk accept-salvage`, a snapshot read data that had been trimmed before its
creation, and stayed `ready`. As the base of a backup or a mirror, it hid that change.

**Cause.** A trim exists only in the journal. A salvage can also miss a block with a damaged slot header, and find a write that a takeover has discarded.
The command went to one disk's server, which did not know which extents it decided.

| Option | Result |
|---|---|
| Mark all extents of the disk as lost | Rejected. The command also follows moved disks and late flash devices, which lose nothing, and most extents of a salvaged disk have intact peers. |
| A mark that only forbids the use as a base | Rejected. A direct read of the snapshot would still change silently. |
| Compare with a digest of each snapshot's extent | Rejected by reasoning. It would have to be stored outside the three journals, and a creation would have to visit every extent. |
| Fail only the doubtful blocks | No block is beyond doubt: any data can have been trimmed, and any hole can have had a header. |
| Mark the extents that the command decides, unless the disk can have lost nothing | Chosen |

**Fix.** The server runs a synchronization of each unverified extent with snapshots, so an early command damages nothing that the peers can confirm. The rest, and its
copies of unconfirmed extents, go to a controller, which records them like [accepted losses](../snapshot-design.md#an-accepted-loss). The salvage record's value says if a missing
ring was the only cause, so a disk that has replayed it marks nothing. A reconciliation also merges the marks that only returning disks have,
and marks an extent whose copies all lack an entry, because their salvage can have been accepted while the map lacked the volume.

**Tests.** `SnapshotLossTest.*Salvage*`, `test_snapshot_losses.py`, and the two tests of lost and late flash devices in `test_write_log.py`. The planted bug `salvage_keeps_snapshots` removes the fix.

**Cost.** Such an extent is unreadable in the earlier snapshots, although most of its blocks are probably right. The live volume and later snapshots read it.
With snapshots, the command needs a controller, and waits for the synchronizations that can succeed.
