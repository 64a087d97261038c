# A delayed write changed a block that the reconnected owner had read (fencing-2)

**Found by** an independent tester (a model) of fencing and write order.

**How it showed.** A gateway was briefly cut off with a write in progress. The client closed, and read the block
through another gateway. The write then arrived, and the client's first write was still accepted (3 of 3 trials).

**Cause.** A read on which all members agreed was forgotten, although the present generation was not fenced.

**Fix.** Beside another writer of its client, a connection records the version and hash of every block that it reads,
and its first write compares them. A change refuses the write, unless the other writer was released cleanly, or its
gateway reports that it was superseded without a failed write or an unclean close.

**Failed attempt.** Refusing after every change broke the move between two healthy gateways
(`OwnershipTest.OwnerMovesToAnotherGatewayWithItsFirstWriteThere`); hence the report.

**Test.** `GatewayChangeTest.FirstWriteIsRefusedIfADelayedWriteHasChangedARead`.

**Cost** (not measured). One map entry and one hash for each such block, a read of the whole block, and a query at the first write.
After a change that write waits up to 4 s. If the other gateway has crashed, even an acknowledged change refuses it.

**Remaining.** Writes before a `DISC`, and those of a connection
whose close has not reached its gateway, count as the owner's own.
