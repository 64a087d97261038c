# Writes took effect despite `ENOSPC` (drains-7, snapshots-7, J49)

**Found by** two independent testers (models), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a snapshot, 16 of 16 refused overwrites of a reserved volume were read afterwards. | The lease came from the extent's hold, which the write could not use. | A retained version leases space outside the hold. | `FullReplicaTest.ReservationLeasesNoSpace*` |
| Six clients filled a cluster, and up to 629 refused blocks were read afterwards. | The margin covers the requests of one client, and those in flight have no lease. | A disk charges a client's run as a whole. The client then restores the former contents from a member that has refused, or reports `EIO`. | `FullReplicaTest.RunThatTwoMembers*`, `BlockThatOneMember*`, `SharedWrite*` |

With the fix, the second script had 187 to 192 refused writes of 1 MiB in five runs, and no stored block. The four runs that counted other errors had none. Both scripts were removed.

| Rejected by reasoning | Why |
|---|---|
| A margin for each client | 10,000 clients would put a third of a 1 TB disk under leases, and a new client's first burst has none. |
| Completing the write in the reserve for repairs | The reserve of a small disk is smaller than one client's queue. |
| `EIO` for every such write | qemu pauses a guest at `ENOSPC`, but passes `EIO` on to it. |
| Restoring the contents of a shared volume | It could replace another client's acknowledged write. |

**Cost.** Only refused writes pay: one read, and one write for each block. Shared volumes, and overwrites after a snapshot, get `EIO` in that race.

**Not covered.** A write that fails after 30 s because a `failed` disk has no replacement still gets `ENOSPC`, as promised, although its first attempt can be on the other two members.
