# A rebuild spread a write that a takeover had discarded

**Found by** an independent tester (a model) of the fixes of map recovery.

**How it showed.** A replaced server took part in a rebuild after the other members had been drained, or
returned after two rebuilds. Its abandoned write replaced 4 of 4 zeroed and 4 of 4 read blocks.

**Cause.** An outdated copy counted as superseded only if another of its members still held the extent. A
second rebuild also dropped the origins that an absent disk needs if the map lists it as empty.

**Fix.** A member that has left the extent also proves that the entry was replaced. Origins stay while any
disk is absent.

**Test.** `FormerMemberIsNotMergedAfterAllOthersWereReplaced`,
`FormerMemberIsNotMergedAfterMissingTwoRebuilds` in tests/simulation/incomplete_map_test.cc. Without the fix,
they fail.

**Cost and limits.** Entries gain an origin with each rebuild while a disk is absent. The copy is still merged
if both other members are missing and hold other extents, because it can then be the last copy of a history
that a rolled-back map has overtaken.

**Failed attempt.** The first version trusted one empty member even if the other two still held the extent. A
rolled-back map can list an absent disk as empty, so that could drop the true copies; `ExtentEvidenceTest` shows
it. Two outdated members that return together are therefore still merged.

A [later fix](recovery-26-unrelated-copies.md) ends both merges.
