# A merge of missed writes changed a snapshot

**Found by** an independent tester (a model), on real processes.

**Symptom.** The map is rebuilt from outdated servers with `--allow-incomplete`, and a policy takes a snapshot. The current servers return, and `map reconcile` takes their writes in,
because the volume has had no writer. The snapshot stayed `ready` and read those writes. The next incremental backup omitted them, and passed `backup verify`. A locked snapshot that the rebuild had missed did not return.

**Cause.** The merged writes are in layers below the new snapshot's limit, and only a writer counted as a second history.

| Option | Result |
|---|---|
| Delete or damage the new snapshot, and take the missed ones back | Rejected by reasoning. Under the new snapshot's view, replicas can have reclaimed versions that only a missed one reads. |
| Only count the snapshot as a second history | Correct, but a policy alone would then force `accept-loss`, which damages every snapshot. |
| Only refuse the snapshot | The map does not list disks that were added after its sources became outdated. |
| Both | Chosen. A volume that has had a writer has a second history anyway, and gets its snapshots. |

The same reasoning showed that the extents of a missed growth return with blocks in those layers, so a changed-block list omitted them. It now includes all data beyond the size of a base from a rebuilt map.

**Tests.** `IncompleteMapTest.Snapshot*` and `MissedGrowthIsAChangeSinceASnapshotWithoutIt`.

**Cost.** After a rebuild without three servers, an unwritten volume gets no snapshot, and so no backup or revert with one, until they have returned or their disks are removed.
