# A rebuild merged outdated copies, and both histories of a rolled-back map

**Found by** a developer (a model) from reading. Scripted simulations then showed both, and real processes the second.

**How it showed.** A failed disk took part in a rebuild while the two other members of its entry were missing or outdated,
and its abandoned write replaced zeros. Separately, three outdated servers ran on a rolled-back map and took writes, and the
next rebuild merged them with the true history by version. That needs `evac disk fail` in both histories.

**Cause.** A rollback does not change the range of epochs, so a lower epoch counted as an earlier state of one history. A copy
that nothing proved to be superseded became a member.

**Fix.** Three rules, in docs/reference/map-format.md:

- A copy is also superseded if the join epochs show that a disk of its write set took part in a later cutover.
- Any other copy that the latest entry excludes, and whose write set has no disk in common with it, leaves the extent
  unconfirmed. Both sides keep their data.
- A write set that still stores its entry on all three disks is never superseded by a mere member of `current`. That freed the
  writes of a history whose move had not ended.

A completion no longer makes an absent holder a member of the entry that it confirms, which would merge it after all.

**Test.** `FormerMemberIsNotMergedWhileBothOthersAreMissing`, `FormerMemberLeavesAMovedExtentUnconfirmedUntilAnotherReturns`,
`TwoFormerMembersLeaveAnExtentUnconfirmedUntilTheyAreStopped`, `WriteSetOfAnUnfinishedMoveKeepsItsCopiesAgainstAnotherHistory`,
`WritesOfBothHistoriesAreKeptUntilTheOperatorSelectsOne`, and `test_rebuild_keeps_writes_of_both_histories_of_a_rolled_back_map`.

**Cost.** An extent that has left all three disks of an outdated copy returns errors until a missing member is back or the
outdated disks are stopped, even if a merge would have been harmless.

An independent tester (a model) of the runbook found the same merge after a loss that release 0.2 had accepted, where it undid
zeros. That extent is now unconfirmed too, and the loss has to be accepted again.

## A history that the rebuild missed

If the map was rebuilt from the outdated servers alone, the returning disks freed the true history, because their epoch did not
exceed the origin's. Their entry now counts as another history if it lacks a disk that the map records as a member at that epoch.
`HistoryThatARebuildHasMissedIsNotFreed` shows it. That evidence ends once those members have left the extent; a complete fix needs a
timeline in each entry, which a [later fix](recovery-28-missed-history-after-second-move.md) added.
