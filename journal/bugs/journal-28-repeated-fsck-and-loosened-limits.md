# Tests repeated fsck until it was clean, and limits followed the results

**Found by** a model that read the tests and their history.

## Repeated fsck

`evac fsck` starts repairs, so a repetition hides what the first run has found. The simulation and three integration tests
repeated it whatever it reported. They now repeat it only while every error names a disk that the test has damaged.

The first report was not clean in 79 of 1,000 seeds. In 76 of them the check had used the simulated operator's connections from before a
power loss; it now opens its own, as the command does. With that change, seeds 1 to 3,000 have no such failure.

## Loosened limits

Each original limit is back as `EXPECT_KNOWN_FAILURE`, beside the present one. Nothing was tuned. The figures are simulated.
The limits of the scheduling tests were loosened when [writes began to wait for a commit](journal-11-damaged-write-reverts.md).

| Figure | Original limit | Now |
|---|---|---|
| Device requests of 2,000 writes | 2,100 | 6,004 |
| Writes a second to a hot block | 50 | 36 |
| Copy rate in six storms (MB/s) | 15, 28, 7, 24, 3, 7 | 7.8, 27.3, 3.0, 16.8, 1.4, 2.8 |
| Critical copies: rate, longest request | 25 MB/s, 500 ms | 21.6 MB/s, 790 ms |
| One critical copy: rate, write p99 | 58 MB/s, 1.25 times | 53.1 MB/s, 1.62 times |
| Copy rate beside a saturating volume | 1.5 MB/s | 1.42, 1.49 MB/s |
| `OvertakingTest` at 40 MB/s, each of five runs | 1 s | 1.3 to 1.6 s |
| The same at 8 MB/s | 5 s | 4.1 to 7.8 s |
| Repair on full links | 4 s | 5.3 s |

`CopyWindowTest.RecoversFromLongerRoute` meets its original 90% of the link, which replaces 50%.
The stall bounds still exclude a client that saturates its thread.
