# Writes took effect despite `ENOSPC` (drains-7, snapshots-7, J49)

**Found by** two independent testers (models), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a snapshot, 16 of 16 refused overwrites of a reserved volume were read afterwards. | The lease came from the extent's hold, which the write could not use. | A retained version leases space outside the hold. | `FullReplicaTest.ReservationLeasesNoSpace*` |
| Six clients filled a cluster, and up to 629 refused blocks were read afterwards. | The margin covers the requests of one client, and those in flight have no lease. | A disk charges a client's run as a whole. The client then restores the former contents from a member that has refused, or reports `EIO`. | `FullReplicaTest.RunThatTwoMembers*`, `UndoneWriteTest`, `SharedWrite*` |
| A member failed, and its only substitute was full or absent. The next write got `ENOSPC` after 30 s, and was read after the repair (a third tester, 5 of 5 runs). | The first attempt had reached the other two members, and the second fix applied only if a full member blocked the last attempt. | Any `ENOSPC` of data that a member can have accepted is undone or becomes `EIO`. A failed member would block the undo too, so none is tried. | `NewBlockTest.WriteBesideAFailedMember*` |

With the fix, the second script had 187 to 192 refused writes of 1 MiB in five runs, and no stored block. The four runs that counted other errors had none. Both scripts were removed.

| Rejected by reasoning | Why |
|---|---|
| A margin for each client | 10,000 clients would put a third of a 1 TB disk under leases, and a new client's first burst has none. |
| Completing the write in the reserve for repairs | The reserve of a small disk is smaller than one client's queue. |
| `EIO` for every such write | qemu pauses a guest at `ENOSPC`, but passes `EIO` on to it. |
| Restoring the contents of a shared volume | It could replace another client's acknowledged write. |

**Cost.** Only refused writes pay: one read, and one write for each block. Shared volumes get `EIO` in that race. [Ballots have since replaced that write](0.4-tcore-2-undone-write-is-read.md#an-interrupted-undo).

Beside a `failed` disk without a substitute, the writes that were sent before the client knew of the failure get `EIO`, and the later ones `ENOSPC`.

## Four further cases

A developer and a tester (models) found these by reading the code.

| Case | Fix | Test |
|---|---|---|
| The rule saw one version. A write that was repeated above a fence got `ENOSPC` for its second version while a member held its first. | The batch remembers whether any of its versions can have been accepted, and the undo covers them all. A version that all members refuse as a conflict needs none. | `FullReplicaTest.RefusalAboveAFenceUndoesTheVersionBelowIt` |
| The probe of an unavailable member carried the data, and counted as not stored if it failed. Its connection can break after the member has stored it. | A probe is a lease request. | `FullReplicaTest.ProbeOfAMemberThatWasUnavailableCarriesNoData` |
| The blocks of a run that overlapped another write were written separately, and only some got `ENOSPC`. | That write gets `EIO`. | `FullReplicaTest.RunWhoseBlocksAreWrittenSeparatelyIsRefusedOnlyAsAWhole` |
| A fence saved a part of a shared volume's run, and the repetition of the rest got `ENOSPC`. | That write gets `EIO`. | None; it needs a fence between the blocks of one run. |

Counting every failed probe as possibly stored was rejected by reasoning: each write beside a `failed` disk would get `EIO` instead of `ENOSPC`.
