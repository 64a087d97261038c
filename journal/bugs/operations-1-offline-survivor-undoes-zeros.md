# An offline member undid the zeros that followed an accepted loss

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** A member's server was down, and the three disks of the write set died. After `volume accept-loss`, the
owner zeroed the range. When the server returned, 5 to 10 of 16 blocks had their former data.

**Cause.** The new entry had the offline member beside two empty disks. Those verified each other by the union rule.
Zeroing skips holes, so no version outranked the old blocks.

**Fix.** The command refuses while a member is offline, and after an incomplete rebuild also while an unreconciled disk
is. Such a disk would otherwise free its copy although nobody had confirmed its loss. A survivor can also stop just after
the command, so the entry is now a transition in which each survivor forms a copy set with two failed disks. Nothing is
served until every survivor has been copied.

**Tests.** `SkippedHoleTest.SurvivorOfAnAcceptedLossDoesNotUndoAcknowledgedZeros`, and
`MapRecoveryTest.AcceptedLossZeroesOnlyExtentsWithoutCopyInThatVolume`, which now expects a refusal before `disk fail`.
Both fail without the refusal. Neither fails without the transition, probably because the union rule now waits for an offline
member of `current` too.

**Cost.** The operator must start or fail the offline disks first. With survivors, the failed disks can be removed only
after that move. No format changes.
