# Overwrites returned extents to a drained disk (A25)

**Found by** seed 780008330 of the simulation.

**Symptom.** A drain never ended under load, because clients moved its extents back.

**Cause.** It was first taken for a lack of space, but the store refused nothing. The only target had twice the load of its peers and few free slots, so writes timed out on it.
The controller replaces a busy disk by one with a much shorter queue, and a drained disk is always idle.

**Fix.** A disk that is only busy is never replaced by a flagged one.

**Test.** `NearlyFullTargetTest`, which was an expected failure.
