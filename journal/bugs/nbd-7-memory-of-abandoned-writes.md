# Abandoned writes escaped the gateway's memory limit (nbd-7)

**Found by** an independent tester (a model) of NBD.

**How it showed.** During an outage, a client sent 48 MiB, gave up and reconnected, 30 times. The
gateway then had 1,473 MiB resident.

**Cause.** A write that has begun continues in the volume's writer, but its memory was returned to
the budget with its connection.

**Fix.** The payload owns the permit, until the write completes or the payload is freed. The same
case measured 587 MiB.

**Test.** `ConnectionOrderTest.PayloadOfCancelledWriteCountsUntilItIsFreed`.

**Cost.** One allocation for each write. A closed connection counts like an open one until its writes
end, so it still keeps its own 4 MiB for that long.
