# Writes timed out in a burst on healthy hard disks (journal-7)

**Found by** the cluster simulation: a write exceeds an `io_timeout` of 0.3 s after the faults have ended.
That ended 17 of 100,000 seeds in release 0.2, and 4 of 6,000 once [writes waited for a commit](journal-11-damaged-write-reverts.md).

**Cause.** In every trace that was read, a burst kept the disks busy for the whole timeout. The write queued anew
for each of its requests and for each journal copy, and each copy yielded for seven service times. Sequential
readers of other volumes took every second turn meanwhile.

**Fix.** A write passes through the queue once, and an overdue write precedes commits and the reads of busy volumes.
The order of durability is unchanged.

**Test.** `WriteLatencyTest`: beside eight readers, the slowest write takes 12 service times instead of 20, and in
a burst of 24 writes at most 30 instead of 58.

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
With long requests a write's timeout is an expected failure. `--expect-timeout` marks a seed that shows it without them.

Which seeds show it changes with every change of the simulated histories. With the fixes of release 0.4's losses, seed 766 passes, and seeds 17 and 129 show it without long requests,
so CI now expects those two. The trace of seed 129 has the usual burst on busy hard disks, and no fault; that of seed 17 was not read. Among seeds 1 to 1,000, the timeout
occurs with long requests in 5 runs, against 4 with release 0.4.
