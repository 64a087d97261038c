# A write that got `ENOSPC` was read before its undo (tcore-2)

**Found by** an independent tester (a model) of the [undo](0.4-drains-7-snapshots-7-refused-write-is-stored.md), on real processes.

**Symptom.** Two members stored a write that the third refused. A reader got its data, the write then got `ENOSPC`, and the next read returned the former contents, in 3 of 3 runs.

**Cause.** The refused version counts as saved once the full member has it by a write-back, or has the higher version of the undo. The writer did not know of that read.

**First fix.** A reader gets contents only from a holder, so each replica records the highest version that it has served. Before the undo, every disk that was sent the data must confirm that it has served
neither that version nor a later one, and has run since the first send. It then withholds the write from readers for 20 s, or until the next generation. Without that confirmation the write stays, and gets `EIO`.
The writer asks again after the undo, so `ENOSPC` always means that no read has returned the write.

| Option | Result |
|---|---|
| Ask only after the undo | Built first. The tester's write got `EIO`, but the reads still returned 7 and then 1. |
| `EIO` without any undo | Rejected by reasoning. It is exact, but every race for the last space would reach a guest's file system. |
| Undo on the holders first, or only there | Rejected by reasoning. A slow reader keeps the refused contents, and any later version on the full member makes them count as saved. |
| Withhold until the next generation | Rejected by reasoning. After the writer's crash, readers would wait until another writer opens the volume. |

## An interrupted undo

**Found by** reading the first fix, and then forced in a simulation. The former contents reached only the full member, and the writer was cut off for 25 s. A reader got the write, and after the writer's return the former contents.
A variant that restarted both holders instead did not fail, because they synchronized first. A copy during the undo was not forced.

**Cause.** The former contents were an ordinary write. Once one member had them, they could spread at any later time, but the holders withheld the refused write only in memory, and for 20 s.

**Fix.** The writer commits a barrier, and asks for a ballot that proposes the version of the full member. Paxos already decides a fenced block once, whatever is interrupted. The only new rule is which version a ballot may propose:
one from a verified member of `current` that is in every saving set. The records of served versions, the withholding and the write of former contents are deleted.

| Rejected by reasoning | Why |
|---|---|
| A durable withholding without an expiry | A dead or hostile writer would block reads and repairs until the next open. |
| A holder takes the former contents only if it has not served the write | It is atomic for one holder. With two, one can take them while the other serves the write. |
| Readers recognize the version of an undo | A move can leave its only holder out of a read, and copy that version later. |
| A holder lowers its version again | Every response with a version would have to be recorded, and each undo would need a new incarnation. |
| Every ballot discards what a full member lacks | It needs no request from the writer. But the sweep would then drop an acknowledged write on the word of one member, where the read floor needs two. |

The sweep starts within 500 ms of a barrier, and completes a write that two members hold. The writer's other refused writes are still being retried then, so they would get `EIO` and fill the reserve.
The sweep therefore waits 3 s beside a nearly full member. That time affects only which error a write gets.

**Measured** on real processes, one run of each build and disk model. Six gateways each sent 32 writes of 1 MiB while they were cut off from one server, whose disk then filled. All 192 writes got `ENOSPC` in every run.

| Build | Writes that were read nevertheless | From the end of the partition to the last read, without and with the model of a hard disk |
|---|---|---|
| Release 0.4 | 24 | 3.5 and 86.5 s |
| The first fix | 0 | 3.7 and 3.7 s |
| Ballots | 0 | 3.3 and 3.9 s |

**Tests.** `FullReplicaTest.InterruptedUndoLetsNoRead*`, `RefusedWriteStaysOnceAReadHasReturnedIt`, `SweepKeepsNoRefusedWrite*` and `UndoneWriteTest`. All 56 searches of `visibility.pml` hold with the lower proposal,
two of them as counterexamples for its two conditions.

**Cost.** An undo needs a controller and one commit, unsettles the volume, and makes its other writes in progress start again. One tagged field. A member of release 0.4 ignores that field, so a write on two members gets `EIO` if such a member resolves it.
In return, an overwrite after a snapshot gets `ENOSPC` instead of `EIO`, and so does a write beside a read of a later block.

**Open (tfixa-1).** An independent tester (a model) stopped all controllers. In two runs, 6 and 3 of 24 writes had no reply after 40 s, where the first fix gave `ENOSPC` within 6 s. No answer was wrong.
Only a controller can raise the generation, and the undo without that is the bug above. An `EIO` at once would reach the guest's file system, and its next read of the block would wait for the same barrier.
So the write waits. `FullReplicaTest.UndoEndsWithoutControllers` has the expected failure, and checks the `ENOSPC` after the controllers' return.
