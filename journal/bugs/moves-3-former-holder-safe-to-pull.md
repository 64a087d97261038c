# A failed former holder was safe to pull

**Found by** a developer (a model), and reproduced in simulation and on real processes.

**Symptom.** `--safe-to-pull` listed, and `disk remove` accepted, a failed disk with the last copy of a lost block.

**Cause.** Both counted only the extents of which the disk is a member.

**Fix.** Both refuse a former holder while its extent has fewer than three intact copies. The check `former_holders` names it.

**Test.** `BlockedMoveTest.FailedFormerHolderIsNotSafeToPullUntilLostBlockIsRewritten` fails without the fix.
The rule depends on the members' heartbeats. Two scripts that removed the disk at the moment of the cutover were both refused.

**Cost.** Such a disk can be removed only after the lost blocks are rewritten. One tagged field in the disk list.
