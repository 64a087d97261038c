# A closed connection's delayed write still changed a block that had been read

**Found by** an independent tester (a model) of the takeover fixes.

**Symptom.** It went unnoticed if a sibling connection then closed cleanly, or if the owner reconnected to the same
gateway.

**Cause.** The clean close released the writer as finished. On one gateway, reads do not wait for a closed connection's
queued writes, and its writer is shared without a comparison.

**Fix.** A writer that has had an unclean close is released as unfinished. On one gateway, a read waits for those writes
to its blocks that were in progress at an unclean close, or when its own connection was opened. The latter covers a close
that has not arrived. It also waits for a closed connection that still has a write to its range before a `DISC`.

**Rejected.** Waiting for every write of another connection would stop more reads in an outage that stops only writes.

**Test.** `GatewayChangeTest.CleanCloseOfASiblingExcusesNoDelayedWrite`, `DelayedWriteTest` and
`ConnectionOrderTest.ReadsWaitForOverlappingWritesOfAClosedConnection`.

**Cost.** Such a release leaves the volume unsettled, so the next owner compares its digests. Such a read waits for as long
as writes do. Each read scans the writes of its sibling connections; CPU not measured.

**Remaining.** See [closes-2](closes-2-unanswered-write-counts-as-completed.md).
