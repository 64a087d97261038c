# One block's failed commit stopped the reads of its whole extent

**Found by** an independent tester (a model) of the fix of [requests-2](requests-2-failed-commit-takes-effect-later.md), which caused it.

**Symptom.** One member failed its writes and had queued a trim. After a takeover, reads of other blocks hung if a second member was
dead (commits-1), or had restarted and had to settle another block (commits-2).

**Cause.** The member refused reads and promises for the whole extent, although a queued record can change only its own block.

**Fix.** Both checks name the requested blocks. Tables are still refused, because their summary covers the extent.

**Test.** `FailedCommitTest.QueuedTrimDoesNotAffectOtherBlocks` fails without the fix.

**Cost.** A replica remembers one version for each block with a failed commit, until a later generation asks for it. No format changes.
