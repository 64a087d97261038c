# Writes timed out in a burst on healthy hard disks (journal-7)

**Found by** the cluster simulation: a write exceeds an `io_timeout` of 0.3 s after the faults have ended.
That ended 17 of 100,000 seeds in release 0.2, and 4 of 6,000 once [writes waited for a commit](journal-11-damaged-write-reverts.md).

**Cause.** In every trace that was read, a burst kept the disks busy for the whole timeout. The write queued anew
for each of its requests and for each journal copy, and each copy yielded for seven service times. Sequential
readers of other volumes took every second turn meanwhile.

**Fix.** A write passes through the queue once, and an overdue write precedes commits and the reads of busy volumes.
The order of durability is unchanged.

**Test.** `WriteLatencyTest`: beside eight readers, the slowest write takes 12 service times instead of 20, and in
a burst of 24 writes 30 instead of 58. That held for half of the random sequences; in 25 rounds the slowest takes 37, which is an expected failure.

**Result (simulated).** Among seeds 1 to 100,000, those of one heavy class were run: at most five hard disks, at
least three clients with three workers each, four blocks and 15% writes. Before, 37 failed; afterwards 7.

**Cost (simulated).** A busy volume's read can wait about 24 service times for overdue writes. At 1.7 times the
reference load, the read / write p99 is 133 / 437 ms instead of 82 / 566. At the reference load it is 29 / 193 instead of 29 / 213.

## Options

Simulated on that class among seeds 1 to 16,000, with 40 bursts instead of 3; one run each. The count is of
periods of 1.5 s with a timeout. The last three rows had other histories, with 43 as their reference too.

| Step | Count |
|---|---|
| Before | 118 |
| One pass through the queue; the commit yields for 12 service times | 64 |
| An overdue write also precedes the reads of its own volume | 43 |
| It also precedes commits | 21 |
| It also precedes the reads of other busy volumes | 17 |
| **Only the last two, without a rule for its own volume** | 15 |

- One deadline for both journal copies, but none carried over from the write, gained nothing.
- With a handicap of 9, commits overloaded the disks of one busy volume during a drain: 20 times the read p99.
- A due commit that precedes everything gained nothing, and broke the read p99 beside copies.
- A cap on the interval between commits gained nothing. Among 48,000 seeds of a later source, the class had 62 failures
  without a cap, 52 with one of 6 service times, and 69 without any interval.
- The first version gave a yielding commit's turn to the overdue write, which thus overtook the reads of quiet volumes.

## What remains

The failure is rarer, not gone. A burst can ask a disk for more than 0.3 s of work. Writes could be served sooner
only at the expense of quiet volumes, or by starving reads.
One run of 1,000 seeds also had a read that exceeded the timeout; `simulate` does not excuse that.

Up to release 0.4, `simulate` repeated such a seed without long requests, and `--expect-timeout` listed the seeds whose repetition failed too: 766, then 17 and 129.
That list changed with every change of the simulated histories. In one later state, 4 of the first 2,000 seeds needed it.

## A second attempt at a bound

Simulated on seeds 1 to 400, all with hard disks and `io_timeout=0.3s`, no faults, and 30 bursts instead of 3.

| Variant | Writes that timed out | Reads |
|---|---|---|
| Unchanged | 68 | 0 |
| The commit yields for 4 service times instead of 12, and nothing yields for over 10 | 165 | 1 |
| The commit yields for 20 | 95 | 2 |
| It yields for 8; a write is overdue after 2, and others yield to it for 48 | 51 | 0 |
| Every write is overdue at once, and commits and the reads of busy volumes always yield to it | 37 | 0 |
| A client has at most 8 blocks of reads and 8 of writes in flight; the rest waits in its queue, where the timeout restarts | 93 | 8 |
| At most 4 | 46 | 7 |

None is kept. **What stands in the way:** at each of the 68 timeouts, a disk had been executing a request in all 60 samples of the last 0.3 s, with client requests queued. A disk completes 25 to 40 requests in that time,
and four clients with three workers for each volume ask for more. Another order only moves the timeout to other requests. Restarting the timeout while a *disk's* queue advances would end it, but would give up the promise that a request ends by then.

The requirement that every write ends within 0.3 s cannot be met, so the check now states when it applies. `SaturationMonitor` samples each hard disk every 5 ms, and a write's timeout is accepted only beside a saturated one ([later narrowed](../tests-changed-with-the-fixes-of-0.4.md#the-exemption-of-write-timeouts)).
With a write log, the busiest disk worked for at least 80% of the time at 287 timeouts, because a write also waits for its ring; the limit there is two thirds.

| | Before | Now |
|---|---|---|
| A write's timeout beside idle or hung disks | Accepted if the repetition passed | Fails |
| The recovery and final state of such a run | Checked only in the repetition, with lighter requests | Checked |
| A timeout beside a saturated disk without long requests | Needed a listed seed | Accepted |
| A read that has waited for such a write | Failed, unless the write had ended the run first | Accepted |
| Share of the seeds | At most three plus 1% | The same |

With a planted delay of 350 ms in 1% of a server's writes, 4 of the first 150 seeds fail, and 3 more have a timeout beside a saturated disk. Without it, 3 of CI's 1,420 seeds have such a timeout, and none fails.
