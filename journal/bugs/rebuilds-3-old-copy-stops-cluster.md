# A copy that was older than eight timelines stopped the cluster

**Found by** an independent tester (a model) of map rebuilds.

**How it showed.** A server was absent while its former extent moved in eight timelines, and during an ordinary rebuild. Its return
made the map `map_recovering`, and the extent unconfirmed.

**Cause.** The entry had dropped the copy's member change, and the missing proof counted as evidence of another history.

**Fix.** If the list is full and all of it is later than the copy, the [rule for entries without member
changes](rebuilds-7-missed-history-without-member-changes.md) applies.

**Test.** `RollbackTest.CopyThatPrecedesAllMemberChangesIsNoRollback`, which failed without the fix.

**Cost and limits.** No cost. The refusal remains after a rebuild that missed three servers, where the copy can be another history.
