# Operations before a late replay (J15)

**Found by** reading the journal: this path had [lost writes twice](write-log-late-replay.md), and no random test covered it.

**Tried.** `WriteLogCrashTest.LateReplayRestoresEveryUncancelledVersionAndNoDroppedOne` crashes three hard disks under writes, trims, floors, drops and changes of version,
runs them without one host through further crashes, and then returns it. Its rings have over 96 frames, so batches and waiting writers are enabled. 300 seeds passed (simulated).
It has no reversion, and no protocol above the disks. `write_log.pml` has the late ring with floors, reversions and drops.

The suspicion that `adopt_floor` cancels frames while all three members miss their rings does not hold, by the code: without a witness, the synchronization ends before that step.

**Symptom** of the one fault found, by reading. A reversion cancels the extent's frames in a missing ring before the replica has copied them from its peers. If the peers then died and the ring
returned, `accept-salvage` took the replay for complete: it waited for no offline member, and marked no snapshot as damaged.

**Cause.** The salvage mark still said that a replay would restore everything.

**Fix.** A cancellation other than a drop changes the mark to that of a lost ring.

**Test.** `LogReplayTest.LateReplayAfterCancellationDoesNotCountAsComplete`.

**Cost.** The mark covers the whole disk, so such an acceptance also marks the snapshots of its other unverified extents as damaged.
