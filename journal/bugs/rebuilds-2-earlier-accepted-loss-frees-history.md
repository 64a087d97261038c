# An earlier accepted loss made returning disks free later writes

**Found by** an independent tester (a model) of map rebuilds.

**How it showed.** The [missed history](recovery-28-missed-history-after-second-move.md) of an extent was freed if that extent had once
had `evac volume accept-loss`.

**Cause.** The epoch of an accepted loss was that of an origin, which the next rebuild raised to the highest epoch that it found.

**Fix.** The origin stores the epoch of the loss in its own field.

**Test.** `MovedAfterRollbackTest.LossThatWasAcceptedBeforeBothHistoriesFreesNeither`, which failed without the fix.

**Cost.** One tagged field, which replaces the holder 0 of the unreleased format 3.
