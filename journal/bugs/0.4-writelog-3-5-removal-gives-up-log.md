# A removal without --force gave up a write log (writelog-3, writelog-5)

**Found by** an independent tester (a model) of the write log.

**Symptom.** After a crash of all servers, `flash remove` took a missing device while its disks were still waiting for it, as `status` advised.
A drained hard disk or flash device was safe to pull, and was removed, while its ring had the writes of an absent disk. 64 of 64 and 8 of 8
acknowledged overwrites were lost.

**Cause.** The guards knew only what open disks had reported. They took `failed` for destroyed, although a missing path is `failed` at once, and ignored the rings of hard disks.

**Fix.** `LogDependents` has one rule for both kinds of host, which `--safe-to-pull` and the removal share: a disk that holds copies counts as bound
until it, or the ring, reports otherwise. A flagged host reports the disks that its ring lists, by the 32 bits of their UUID that each stream id has.
That also covers a device that has moved to another server. `disk remove` has gained `--force`.

| Option | Result |
|---|---|
| Refuse while the host reports `has_frames_of_closed_disk` | The server does not learn that a disk is repaired or removed, so a dead disk would block its neighbors until a restart. Not built. |
| Report only the disks with frames in the ring | The first version. It lost nothing, but removed a ring with an empty stream, whose disk then needed `accept-salvage --force`. |
| Treat every failed hard disk as a possible host | It refused the removal of a disk that is too small for a ring. A host whose last report showed no ring is exempt. |
| Keep a hard disk `draining` until its ring is released | A drain would not end beside a hung disk. The removal waits instead. Not built. |

The new field of the report was positional at first, so a controller of release 0.4 refused the heartbeats of an upgraded server. A trial of the upgrade showed that; `LogReportTest` guards it.

**Test.** `LogDependentsTest`, and `test_log_hosts.py` for a missing and a running host.

**Cost.** Removing a failed hard disk or flash device needs `--force` while another disk of its server is stopped and holds copies.
A controller that has restarted does not know that a stopped disk, which has moved to another server, missed a ring in its former one.
