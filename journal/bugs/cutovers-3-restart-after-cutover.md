# A restart just after a cutover, beside a dead server, stopped the extent

**Found by** an independent tester (a model) of cutovers.

**Symptom.** A new member was killed within a second of its cutover, and restarted while another member was dead. The extent served
nothing until that one returned.

**Cause.** A replica was continuous only if its stored entry had it in `current`, and a disk commits that entry up to a second late.

**Fix.** It is also continuous if the map has it in `current`. Between equal origins only a cutover adds a disk to `current`, after a
synchronization that has verified it, and the journal's position proves that it has lost nothing since. The target of an empty extent
had stored no entry at all, so it now commits that of the transition before it reports its synchronization.

Rejected on paper: committing the cutover's entry at once, which only shortens the interval.

**Tests.** `ContinuityTest.ServesAfterRestartAtCutover` and `ServesEmptyExtentAfterRestartAtCutover` fail without the fix.
`WaitsAfterRollbackToTheTransitionAndFurtherRestart` checks that a rollback still waits. The tester's script was lost. A new one,
on real processes, fails before the fix and passes after it, with and without data.

**Cost.** One more journal commit in the move of an empty extent (not measured). No format changes.
