# A rollback beside an offline member

## Problem

Seed 37625 of `8c3ed1e`: a write that was never acknowledged reached A and B, and a read returned
it. A was rolled back. B was recorded offline for 2 s, during which A verified itself from C by the
union rule. The next read asked A and C and returned zeros.

## What is inherent

Compare that run with one in which the write reached only B and A merely restarted. A, C and the map
are in the same state in both. So a protocol cannot have all of these:

1. A read completes on two replicas, without a third witness.
2. After a restart beside a dead server, service resumes without an operator.
3. Every version that a read has returned survives a rollback beside an outage.

Acknowledged writes are not affected, because C has them.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Give up 1: return only versions that three replicas hold | A read of a block with a write in flight waits for the replacement of a dead server (300 ms and more, against a bound of 100 ms), or for the end of a controller outage. Replicas would have to learn which versions are saved, in a new message. | Rejected |
| Give up 2: skip only `failed` members | A rolling restart beside one dead server, or a power loss from which one server does not return, makes acknowledged data unavailable until `evac disk fail`. | Rejected: that is far more likely than a rollback |
| Wait for the grace period | The same outage for 10 minutes, so client requests fail | Rejected |
| Detect the rollback by a write counter in the heartbeats | Misses a rollback of less than a heartbeat interval, such as a lost write cache, and needs a new message | Rejected |
| Give up 3 only for outages longer than a timeout | Extents shared by a restarted and an offline server are unavailable for up to 10 s longer. They were unavailable during the restart anyway. | Chosen |

10 s is a third of the default `io_timeout`, and covers the restart of a process, a short partition
and servers that start at different times. It does not cover a reboot.

The history check of the simulation is unchanged and has no exception for this case. A simulated
outage lasts at most 5 s unless faults overlap, so random seeds say almost nothing about longer
ones. `synchronization_test.cc` has a test on each side of the timeout, and `spec/checks.txt` has
both the safe search (`LONG_OUTAGES=0`) and the counterexample.
