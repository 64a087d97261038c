# An idle polled client lost its volume

**Found by** an independent tester (a model) of the library.

**Symptom.** After 62 s without a call, another host displaced the owner and overwrote its data.

**Cause.** Only periodic reports counted as a connection, and a polled client sends them only within its application's
calls.

**Fix.** Its report says that it is polled, and stays valid while the TCP connection is open. Opening and closing wait
for the report, so the last one is accurate.

**Test.** `OwnershipRetentionTest.IdlePolledOwnerIsDisplacedOnlyAfterItsProcessEnds`.

**Cost.** A polled owner whose host loses power is displaced only after TCP keepalive has ended its connections;
`volume fence` works at once. A client that stays idle while all controllers restart has no connection left, and can
be displaced. A reporting thread would close that gap.

**Rejected by reasoning.** The record could say that the owner is polled, and controllers that have never heard from it could refuse to
displace it. After a power loss of that host and of the controllers, the next host would then need `volume fence`. No controller can
tell these two cases apart.
