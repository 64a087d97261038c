# A write after `volume fence` got EIO instead of EPERM (fencing-4)

**Found by** an independent tester (a model) of fencing and write order.

**How it showed.** With a fence within 2 s of the owner's first write and a moved extent, in 7 of 12 trials.

**Cause.** The fence waited only for writers that a report had listed.

**Fix.** Reports carry the highest generation that a session knows, below which it starts no writer. The fence waits
until every writable session of a fenced client reports the fence's generation. Opening a shared volume now also
waits for its reports, and a controller keeps the report of a volume that its map does not have yet.

**Tests.** `GatewayChangeTest.FenceWaitsForAWriterThatNoReportHasListed`. The simulation now rejects an unknown outcome
of a write that starts after a fence has returned, or after its writer was refused.

**Cost.** One tagged wire field. Such a fence also waits for the next report, which is due within 2 s.

**Remaining.** A controller that has just restarted, or lost its connection to the gateway, has no report to wait for.
The simulation accepts an unknown outcome after such a fault; without that exception, 5 of 1,000 seeds failed.
