# A write that got `ENOSPC` was read before its undo (tcore-2)

**Found by** an independent tester (a model) of the [undo](0.4-drains-7-snapshots-7-refused-write-is-stored.md), on real processes.

**Symptom.** Two members stored a write that the third refused. A reader got its data, the write then got `ENOSPC`, and the next read returned the former contents, in 3 of 3 runs.

**Cause.** The refused version counts as saved once the full member has it by a write-back, or has the higher version of the undo. The writer did not know of that read.

**Fix.** A reader gets contents only from a holder, so each replica records the highest version that it has served. Before the undo, every disk that was sent the data must confirm that it has served
neither that version nor a later one, and has run since the first send. It then withholds the write from readers for 20 s, or until the next generation. Without that confirmation the write stays, and gets `EIO`.
The writer asks again after the undo, so `ENOSPC` always means that no read has returned the write.

| Option | Result |
|---|---|
| Ask only after the undo | Built first. The tester's write got `EIO`, but the reads still returned 7 and then 1. |
| `EIO` without any undo | Rejected by reasoning. It is exact, but every race for the last space would reach a guest's file system. |
| Undo on the holders first, or only there | Rejected by reasoning. A slow reader keeps the refused contents, and any later version on the full member makes them count as saved. |
| Withhold until the next generation | Rejected by reasoning. After the writer's crash, readers would wait until another writer opens the volume. |

**Tests.** `UndoneWriteTest.StaysOnceAHolderHasServedIt` and `FullReplicaTest.ReadDuringAnUndoReturnsTheFormerContents`. No Spin model covers the undo.

**Still open**, from reading the code. If the undo takes over 20 s, or a holder restarts or is copied from during it, a reader can get the write and later the former contents. The write then gets `EIO`.

**Cost.** Three more round trips in an undo, 48 bytes for each replica, and two tagged fields. The write also gets `EIO` if a later block of its extent was read or copied meanwhile, or if a holder runs 0.4.
