# A cancelled move freed the last intact copy

**Found by** a developer (a model), and reproduced in simulation and on real processes.

**Symptom.** Only the target had an intact copy of a block. `disk undrain` lost it.

**Cause.** A cancellation has no new member, so nothing was read before its cutover.

**Fix.** The members read back the blocks that the former targets store, or all blocks if one does not answer.

**Tests.** `CancelledMoveTest`; all three fail without the fix. On real processes, a block of a paused drain was
damaged on all three members before `disk undrain`. Its read failed before the fix, and succeeded in four of four runs with it.

**Cost.** Up to three reads of the extent for each cancellation (not measured). No format changes.
