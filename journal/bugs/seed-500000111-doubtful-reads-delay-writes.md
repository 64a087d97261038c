# Doubtful reads delayed writes for seconds (seed 500000111)

**Found by** the cluster simulation: a write exceeded an `io_timeout` of 2 s after the faults had ended. The seed was first
excused as an overload. A trace of every device request showed that its busiest disks were only 70% to 80% busy, and two causes.

| Cause | Fix |
|---|---|
| The resolution of a doubtful read fetched its block at the priority of a critical copy. A copy is charged only for its transfers, so single blocks, each after a seek, never used up that share. They took 15% to 20% of four disks, and kept writes waiting for 0.6 s. | The fetch has the priority of a client, and is charged to its volume. |
| A read's write-back repeats a version that the disk has logged. Unless all its blocks were the latest frames, it became a direct write behind a barrier, which forced a round of destaging for one or two frames. | Blocks that a marked frame holds are left out of the write. |

**Tests.** `DoubtfulReadBurstTest`: beside 32 concurrent resolutions, the longest write of another volume takes 109 ms instead of 685 (simulated).
`WriteLogTest.RepetitionOfALoggedVersionNeedsNoDestaging`.

**Each fix alone** (simulated). Seeds 510,000,000 to 510,000,015 with the heaviest workload, and requests that start after the recovery; one run each.
Any change gives other histories, so these figures are rough. The seed itself passes with either fix, which may be chance for the same reason.

| | Read p99; maximum (s) | Write p99; maximum (s) |
|---|---|---|
| Before | 0.96; 2.63 | 0.98; 1.66 |
| The fetch as a client | 0.36; 0.84 | 0.76; 1.24 |
| No repeated frames | 0.41; 0.58 | 0.52; 0.76 |
| Before, without a write log | 0.45; 0.82 | 0.49; 0.78 |

**Wrong guess.** The scrubber, which runs every 10 s in half of the seeds, took at most 3% of a disk.
