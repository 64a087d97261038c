# A full record space lost and damaged snapshots

**Found by** an independent tester (a model), on real processes.

**Symptom.** The records of 16 volumes with 110 snapshots each fill the record space of disks of 128 MiB. `snapshot create --lock` and `snapshot delete` still exit 0. After a loss of etcd, the locked
snapshots were gone, the deleted one was listed, and all others were `damaged`. A current `map backup` changed nothing.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| `MapMirror` dropped the failure, and the controller counted the disk. It also counted a disk that keeps a record with a missed change. | The heartbeat lists the records that the disk does not store. |
| Nothing limited the records. | `snapshot create` is refused once volume records take three quarters of the space, and under 1 MiB is free. |
| The rebuild took data without an entry for a salvage, but the full disks had evicted their entries. | Only holders that also lack the volume's record count as salvaged. That needs no mark, so it also applies to disks that release 0.4 has filled. |
| A backup supplied only missing records. | If a disk is low on record space, a later record of the same history wins. |

The tester proposed to report the oldest unstored revision. One unstored volume would then fail every command, including the deletions that make room, so the report names volumes.

**Tests.** `RecordSpaceTest`.

**Cost.** A disk of 128 MiB holds fewer snapshots than before. The snapshots of a volume whose record a disk cannot store are not deleted until other volumes have made room.
Release 0.4 can have left all volumes of a very small cluster in that state, which then takes larger disks or a purge.
