# The owner's new connection was refused for another connection's read (fencing-5)

**Found by** an independent tester (a model) of fencing and write order.

**How it showed.** One connection read a block beside a paused server, and the owner then overwrote it through
another gateway. A connection that was opened afterwards got `EPERM` (10 of 10 trials).

**Cause.** Since the fix of history-7, a changed provisional read refused all connections of the session.

**Fix.** Connections are numbered, and a provisional read records the latest number. A change refuses only the
connections up to it. A new connection no longer discards the reads of its siblings either.

**Test.** `GatewayChangeTest.ChangedBlockRefusesOnlyConnectionsThatWereOpenAtItsRead`.

**Cost.** Eight bytes for each provisional read.
