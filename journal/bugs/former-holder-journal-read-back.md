# A former holder freed its copy before any member had read its journal back

**Found by** a model that read the code, and reproduced by a developer (a model) on real processes.

**Symptom.** A returning disk restored a lost block, and freed its copy. All three members had silently lost their journal writes
meanwhile, so after their restart the block was lost for good. That exceeds the faults that the promises allow, but a
[cutover](journal-read-back.md) survives it.

**Cause.** The member that confirmed a block read only its slot.

**Fix.** That member first reads its journal back. If a page has no intact copy, it rewrites the journal and confirms nothing.

**Test.** `BlockedMoveTest.FormerHolderKeepsItsCopyWhileAllMembersLoseTheirJournalWrites` fails without the fix. On real processes,
with a script that undid the journal writes in the disk files, the block was lost before the fix and readable after it.

**Cost.** One tagged field in `FetchBlocksRequest`. A member that is being written makes up to one more read for each block that a former
holder compares (not measured).
