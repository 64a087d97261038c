# A read times out on three saturated hard disks (open)

**Found by** seeds 375 and 564 of the cluster simulation. After the faults have ended, a read that waits for no write fails with `io_timeout=0.3s`.
All figures are simulated.

**Cause.** The other replicas cannot help, because a burst has saturated all three members. In the last second of seed 375, the queues of the three
disks reached 73 to 86 client requests, and the longest wait of a single device read on each was 1.0 to 1.3 s. In seed 564, those were 58 to 67 requests and 0.54 to 0.59 s.
Writes had already [timed out](journal-7-write-timeout-in-burst.md) in both runs, 9 and 12 times. In release 0.4, the first such timeout ended a run, which would have hidden these reads.

Three weaknesses of the client add to the wait:

- The hedge delay is four times the mean read latency, without a limit. It was 0.3 to 1.2 s, and so exceeded `io_timeout`. Neither read was tied to a second replica.
- Seed 375: the read had the data from two members, but the version was not known to be saved. `ReadAttempt::request_confirmations` does not ask a member for its version
  while a request for data is queued there, so the read lacked the third confirmation.
- Seed 564: after 0.8 s, the first member returned an outdated version. It had not been asked for its version separately, and the second request for data had queued only after 0.46 s.

No copy ran on the disks of seed 375. The changes since release 0.4 were not bisected.

## Options

| Variant | Seed 375 | Seed 564 | Seeds 1 to 1,000 |
|---|---|---|---|
| Unchanged | A read times out | A read times out | 2 fail |
| A doubtful read also asks for the version of a hard disk on which its request for data is queued | Over 32 write timeouts | Passes | 1 fails |
| The hedge delay is at most 150 ms | Over 32 write timeouts | Passes | Not run |
| Both | Over 32 write timeouts | Passes | Not run |

Each gives seed 564 another history, so its pass proves nothing, and none bounds the wait in three full queues.
A bound needs admission control, as for writes.

The first variant was kept later, for any kind of disk. In `SlowDoubtfulReadTest`, the hedge delay is 400 ms and the first member takes 1.5 s. The read takes 306 ms instead of 526,
because it needs no second attempt. Seed 564 already passed without the variant by then. With it, seed 375 still failed, and the other first 1,000 seeds passed.

**Test.** `BurstTest` in `saturated_disk_test.cc` is an expected failure that needs no particular seed. Twelve clients with the library's deadlines start 180 scattered reads of one extent, or 60 writes, at one instant.
With `io_timeout=0.3s`, 101 reads or all 60 writes time out. With the default none does, and the last one ends after 0.71 or 0.81 s, which is 12 or 13 ms for each request of a disk.
The disks of the test add 10 ms to a request on average, so no order of the requests could meet 0.3 s. The test shows the overload, not the three weaknesses above.

Both seeds were expected failures (`--expect-failure` in `tests/simulation/CMakeLists.txt`), until unrelated changes gave them histories that pass. The bug is not fixed,
so any change of the simulated histories can make a seed fail that then has to be listed.

**Tracing.** `--verbose` starts a timer for each hard disk (`time_logger_` in `block_store.cc`), with which seed 564 has another history and passes. Its trace was taken without that timer.
